package remote

import (
	"bytes"
	"cmp"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// A group that has gone back unawares, as when its machines are restored with their memory, is found out by a client that
// connects again and shows its seals. A gateway's clients do not connect again. So the gateway shows the latest seals that
// it has passed on, and each new link serves only after a replica has judged them.

// seen is the latest that clients have been told.
//
// Invariant: none is needed.
// Restored: a damaged seal counts for nothing, and then the one before it does. Later replies replace both.
type seen struct {
	// seals are the newest first. That one came at noted.
	seals [2][]byte
	noted time.Time
	// reply answered request. Its index lets a replica count a write that a roll call has lost.
	reply, request []byte
}

// keptReplyBytes is more than the reply to most writes takes.
const keptReplyBytes = 1 << 10

// noteSeal keeps the newest, since a slow reply, or a link that was left, may bring an old one. But the seal of a call that was sent
// after the newest had come is no older, whatever they say. So a damaged one does not stay. If there was no call, sent is zero.
func (s *seen) noteSeal(seal []byte, sent, now time.Time) {
	if len(seal) > 0 && !bytes.Equal(seal, s.seals[0]) && (sent.After(s.noted) || !older(seal, s.seals[0])) {
		s.seals, s.noted = [2][]byte{seal, s.seals[0]}, now
	}
}

func older(seal, than []byte) bool {
	var a, b protocol.Seal
	return protocol.Decode(seal, &a) == nil && protocol.Decode(than, &b) == nil && cmp.Or(cmp.Compare(a.Epoch, b.Epoch), a.Compare(b.Point)) < 0
}

func (s *seen) noteReply(reply, request []byte) {
	if len(reply)+len(request) <= keptReplyBytes {
		s.reply, s.request = reply, request
	}
}

// shown returns nil if there is nothing to judge.
func (s *seen) shown() *pb.JudgeRequest {
	if s.seals[0] == nil {
		return nil
	}
	response, _ := pb.UnwrapResponse(s.reply, s.request) // without it there is no index
	shown := &pb.JudgeRequest{Presented: [][]byte{s.seals[0]}, SeenIndex: int64(response.GetHeader().GetIndex())}
	if s.seals[1] != nil {
		shown.Presented = append(shown.Presented, s.seals[1])
	}
	return shown
}
