package nativeapi

import (
	"context"
	"errors"
	"math"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

const (
	// judgeTimeout bounds how long replies wait for the verdict on a seal.
	judgeTimeout = 3 * time.Second
	judgePause   = 20 * time.Millisecond
)

var (
	errWentBack = errors.New("the group may have gone back from a state that this client has seen")
	errUnjudged = errors.New("the client's seal could not be checked in time")

	// emptyRead is allowed to every client, and at a reserve that awaits its restore. Only its seal is used.
	emptyRead = pb.WrapRequest(&pb.Request{ForReserve: new(pb.ForReserve), Op: &pb.Request_Epochs{Epochs: &pb.EpochsRequest{After: math.MaxUint64}}})
)

// Judge presents a client's seals, the newest first, and fails if replies that came with a later seal must not be sent.
// A group that went back unawares soon passes the client's index again, so the client cannot tell by itself.
func (s *Service) Judge(ctx context.Context, presented [][]byte, seenIndex int64, later []byte) error {
	if remote, ok := s.backend.(backend.Remote); ok {
		return remote.Judge(ctx, presented, seenIndex, later)
	}
	for _, shown := range presented {
		s.backend.Present(shown)
	}
	for _, shown := range presented {
		switch s.backend.Compare(shown, later) {
		case backend.Unrelated:
		case backend.Follows:
			return nil
		case backend.WentBack:
			return errWentBack
		case backend.LogDecides:
			return s.askLog(ctx, shown)
		}
	}
	s.broker.Named(ctx, 0, seenIndex) // they are of an earlier epoch
	return nil
}

// JudgeAhead is Judge for replies that have yet to be asked for.
func (s *Service) JudgeAhead(ctx context.Context, presented [][]byte, seenIndex int64) error {
	later, err := s.readBehind(ctx, nil)
	if err != nil {
		return err
	}
	return s.Judge(ctx, presented, seenIndex, later)
}

// askLog has a read answered after a seal, in the seal's epoch. A replica whose log lacks the sealed entry does not do that.
func (s *Service) askLog(ctx context.Context, shown []byte) error {
	seal, err := s.readBehind(ctx, shown)
	if err == nil && s.backend.Compare(shown, seal) != backend.LogDecides {
		return errWentBack
	}
	return err
}

// readBehind returns the seal of a read that follows a proof, if there is one.
// It tries again if refused, since a client that had to connect again would only add to an overload.
func (s *Service) readBehind(ctx context.Context, proof []byte) (seal []byte, _ error) {
	ctx, cancel := context.WithTimeoutCause(ctx, judgeTimeout, errUnjudged)
	defer cancel()
	sealed, request := make(chan []byte, 1), backend.Request{Wrapped: emptyRead, ReadOnly: true, Proof: proof}
	for ; ctx.Err() == nil; time.Sleep(judgePause) {
		access.From(ctx).Submit(s.backend, request, func(reply backend.Reply, _ error) { sealed <- reply.Seal })
		select {
		case <-ctx.Done():
		case seal := <-sealed:
			if seal != nil {
				return seal, nil
			}
		}
	}
	return nil, context.Cause(ctx)
}
