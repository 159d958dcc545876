package consensus

import (
	"math/rand/v2"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

var testSecret = []byte("test")

const rigSeats = 3

// rig is a node with a disk, a checkpointer and a state machine that do at once, and
// perfectly, as they are told. The real ones are tested with it in package sim.
type rig struct {
	*Node
	mark     Mark
	progress Progress
	sent     []Send
	answers  int
}

func newRig(secret []byte, seat Seat) *rig {
	limits := Limits{
		Pipeline: 4, EntryBytes: 512, Window: 8, Confirmations: 16, Log: 64, FewUnlinked: 256, ManyUnlinked: 256,
		SaveBytes: 4 << 10, Unwritten: 64 << 10,
	}
	config := Config{Signer: NewSigner(secret, rigSeats, seat), Random: rand.New(rand.NewPCG(1, uint64(seat))).Uint64, Limits: limits}
	return &rig{Node: New(config), mark: FirstMark(secret, rigSeats, seat)}
}

// step goes on until the node has nothing more to ask for.
func (r *rig) step(t testing.TB, events ...Event) {
	for steps := 0; len(events) > 0; steps++ {
		if steps > 1000 {
			t.Fatalf("the core does not come to rest: %+v", events)
		}
		effects := r.Step(nil, events...)
		events = nil
		for _, effect := range effects {
			if event := r.do(effect); event != nil {
				events = append(events, event)
			}
		}
	}
}

func (r *rig) do(effect Effect) Event {
	switch effect := effect.(type) {
	case Send:
		r.sent = append(r.sent, effect)
	case ReadRecords:
		r.sent = append(r.sent, Send{To: 1 << effect.To, Message: &effect.Fetched})
	case Answer:
		r.answers++
	case Recover:
		return Recovered{Entries: []Entry{r.mark.Head}, Mark: r.mark, InMemory: r.mark}
	case Write:
		r.mark = effect.Mark
		return Written{Write: effect}
	case Keep:
		return Kept{Ceiling: effect.Landmark.Ceiling()}
	case RetainCheckpoints:
		return CheckpointReport{Order: effect.Order, Held: effect.Keep}
	case Load:
		origin := effect.Checkpoint
		r.progress = Progress{LoadID: effect.LoadID, Origin: origin, Loaded: true}
		r.progress.State = AppliedState{Point: Point{Position: origin.Position, Hash: origin.Entry}, Epoch: 1, Root: origin.Root}
		return r.progress
	case Apply:
		r.progress.Before = r.progress.State.Root
		r.progress.State = AppliedState{Point: effect.Point(), Epoch: effect.Epoch, Index: effect.Position, Root: checksum.Of(effect.Hash[:])}
		progress := r.progress
		for _, body := range effect.Bodies {
			progress.Results = append(progress.Results, NewResult(body.Ticket, progress.State, nil))
		}
		return progress
	}
	return nil
}

func (r *rig) tick(t testing.TB, count int) {
	for range count {
		r.step(t, Tick{Clock: Built}, CheckpointReport{Order: r.checkpoints.order, Held: r.checkpoints.listed}, r.progress)
	}
}

// conversation returns what three nodes say while they elect a leader and commit
// a write, one of each shape. It is signed with keys that no other rig knows.
func conversation(t testing.TB) (said [][]byte) {
	var rigs [rigSeats]*rig
	for seat := range rigs {
		rigs[seat] = newRig([]byte("strangers"), Seat(seat))
	}
	lengths := map[int]bool{}
	for tick := range 40 {
		for from, r := range rigs {
			if r.tick(t, 1); tick == 30 {
				r.step(t, Submit{Ticket: 1, Data: []byte("request")})
			}
			sent := r.sent
			r.sent = nil
			for _, send := range sent {
				if encoded := Encode(nil, send.Message); !lengths[len(encoded)] {
					said, lengths[len(encoded)] = append(said, encoded), true
				}
				for to := range r.env.others(send.To) {
					rigs[to].step(t, Received{From: Seat(from), Message: send.Message})
				}
			}
		}
	}
	if rigs[0].answers == 0 {
		t.Fatal("three cores commit nothing, so the fuzzer would start from nothing")
	}
	first := Record{Entry: rigs[0].mark.Head}
	return append(said, Encode(nil, &Fetch{Position: 1, Count: 8}), Encode(nil, &Fetched{Records: []Record{first}}),
		Encode(nil, &FetchPart{Fetch: Fetch{Position: 1, Count: 8}, Omit: 2}), Encode(nil, &FetchedPart{Fetched: Fetched{Records: []Record{first}}}))
}

// vouch signs all that a message says, with everybody's keys, and has its
// entries follow the tip, so that it gets past the checks to the rules behind.
func (r *rig) vouch(from Seat, message Message) {
	signer := func(seat Seat) *Signer { return NewSigner(testSecret, rigSeats, seat%rigSeats) }
	everybody := func(sign func(*Signer)) {
		for seat := range Seat(rigSeats) {
			sign(signer(seat))
		}
	}
	entry := func(e *Entry) {
		if l := r.log.at(e.Position - 1); l != nil {
			e.Prev = l.Hash
		}
		everybody(func(n *Signer) { n.AddPreVote(&e.Certificate) })
		signer(e.Certificate.Ballot.Seat).SignEntry(e)
	}
	point := func(p *Point) {
		if l := r.log.at(p.Position); l != nil && l.Certificate.Ballot == p.Ballot {
			p.Hash = l.Hash
		}
	}
	switch m := message.(type) {
	case *Batch:
		m.SetHash()
	case *Entry:
		entry(m)
	case *Fetched:
		for i := range m.Records {
			record := &m.Records[i]
			record.Batches = nil
			for j := range record.Bodies {
				r.vouch(from, &record.Bodies[j])
				record.Batches = append(record.Batches, record.Bodies[j].BatchName)
			}
			entry(&record.Entry)
		}
	case *Heartbeat:
		if s := m.Status; s != nil {
			entry(&s.Tip)
			entry(&s.Best)
			point(&s.Seal.Point)
			everybody(func(n *Signer) { n.AddPreVote(&s.Promise); n.Confirm(&s.Seal); n.Confirm(&s.Ahead) })
			s.Holding = signer(from).SignHolding(s.Saved)
		}
		for i := range m.Confirmations {
			c := &m.Confirmations[i]
			point(&c.Point)
			*c = signer(from).NewConfirmation(c.AppliedState)
		}
		point(&m.Vote.Head)
		signer(from).SignVote(&m.Vote)
		m.PreVote = signer(from).PreVote(r.leadership.request.Ballot)
	}
}

// FuzzStep has both its peers tell a node three things, again and again. Signed
// or not, they must not crash or hang it. Unsigned, they must move nothing.
func FuzzStep(f *testing.F) {
	said := conversation(f)
	for i := range said {
		for _, signed := range []bool{false, true} {
			f.Add(signed, said[i], said[(i+1)%len(said)], said[(i+2)%len(said)])
		}
	}
	f.Fuzz(func(t *testing.T, signed bool, first, second, third []byte) {
		r := newRig(testSecret, 0)
		founded := r.mark
		for round := range 6 {
			r.tick(t, 1+round)
			r.step(t, Submit{Ticket: Nonce(round + 1), ReadOnly: round%2 == 0})
			for _, data := range [][]byte{first, second, third} {
				for from := range r.env.others(r.env.all()) {
					message, err := DecodeMessage(data)
					if err != nil {
						continue
					}
					if heartbeat, ok := message.(*Heartbeat); ok {
						heartbeat.Echo = r.env.beat
					}
					if signed {
						r.vouch(from, message)
					}
					r.step(t, Received{From: from, Message: message})
				}
			}
		}
		r.View()
		if !signed && (r.mark.Signature != founded.Signature || r.answers > 0 || r.log.committed() != Point{}) {
			t.Fatalf("without evidence it gave %d answers, and its mark is now %+v", r.answers, r.mark)
		}
	})
}
