package sim

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// counting has the clients that each add 1 to a counter of their own. They send each addition, often in several
// copies at once, until it is answered. A producer's name or a session must make it apply once.
type counting struct {
	counters  []*counter
	additions []addition
}

type counter struct {
	key      []byte
	owner    kvapi.Owner
	producer bool
	// session is nil while a client that needs one has none.
	session *pb.Session
	// pending is the addition that is under way, and sequence its number. It was last sent at sentAt.
	pending  *pb.Request
	sequence uint64
	sentAt   time.Duration
	// doubts counts the additions whose outcome it will never know.
	doubts int
}

// addition is one that was answered.
type addition struct {
	*counter
	epoch, number uint64
	doubtsBefore  int
	value         int64
}

func (m *mix) addCounters() {
	for i := range 5 {
		m.counters = append(m.counters, &counter{key: fmt.Appendf(nil, "c/%d", i), owner: m.anyOwner(), producer: i < 2})
	}
}

func (m *mix) count() {
	c := pick(m.Group, m.counters...)
	switch {
	case !c.producer && c.session == nil:
		m.ask(c.owner, &pb.Request{Op: &pb.Request_SessionOpen{SessionOpen: new(pb.SessionOpenRequest)}}, func(e *exchange) {
			if e.ok() && c.session == nil {
				c.session = &pb.Session{Id: e.response.GetSessionOpen().GetId(), Epoch: e.epoch()}
			}
		})
		return
	case c.pending == nil:
		c.pending = m.nextAddition(c)
	case m.now-c.sentAt < 50*time.Millisecond:
		return
	}
	request, number, doubts := c.pending, c.sequence, c.doubts
	c.sentAt = m.now
	for range pick(m.Group, 1, 2, 3) {
		m.ask(c.owner, request, func(e *exchange) { m.onAddition(e, addition{counter: c, number: number, doubtsBefore: doubts}) })
	}
}

func (m *mix) nextAddition(c *counter) *pb.Request {
	add := &pb.AddRequest{Key: c.key, Delta: 1}
	request := &pb.Request{Op: &pb.Request_Add{Add: add}}
	if m.chance(0.3) {
		request = txnRequest(&pb.TxnRequest{Success: []*pb.Op{{Op: &pb.Op_Add{Add: add}}, putOp(&pb.PutRequest{Key: m.anyKey(), Value: m.newValue()})}})
	}
	if c.sequence++; c.producer {
		request.Producer = &pb.Producer{Name: c.key, Sequence: c.sequence, Fenced: request.GetTxn() != nil && m.chance(0.5)}
	} else {
		// Numbers may be skipped, and so soon fill several buckets. The floor moves only now and then.
		if c.session.Sequence += 1 + m.random.Uint64N(12); m.chance(0.2) {
			c.session.AnsweredBelow = c.session.Sequence
		}
		request.Session = proto.CloneOf(c.session)
	}
	return request
}

func (m *mix) onAddition(e *exchange, a addition) {
	c, current := a.counter, a.pending == e.request
	switch code := e.response.Error; {
	case code == pb.Error_ERROR_NONE:
		result := e.response.GetAdd()
		if txn := e.response.GetTxn(); txn != nil {
			result = txn.Results[0].GetAdd()
		}
		if a.epoch, a.value = e.epoch(), result.GetValue(); m.counts(e) && m.firstHeader(e) != nil {
			m.additions = append(m.additions, a)
		}
	case !current || code == pb.Error_ERROR_BUSY && c.producer:
		return
	default:
		c.session = nil
		c.doubts++
	}
	if current {
		c.pending = nil
	}
}

// firstHeader returns the header that goes with an answer's result. It is nil for a write of an earlier epoch
// that is sent again, which that epoch's clients need not have seen.
func (m *mix) firstHeader(e *exchange) *pb.Header {
	switch first := e.response.FirstHeader; {
	case !e.response.Duplicate:
		return e.response.Header
	case first.GetEpoch() == e.epoch():
		return first
	}
	return nil
}

// tidy lets go of responses, of a session or of a producer.
func (m *mix) tidy() {
	switch c := pick(m.Group, m.counters...); {
	case c.producer:
		name := []byte("passing")
		m.ask(c.owner, pick(m.Group,
			&pb.Request{Op: &pb.Request_ProducerRetire{ProducerRetire: &pb.ProducerRetireRequest{Name: name}}},
			&pb.Request{Op: &pb.Request_DeleteRange{DeleteRange: m.anyDeletion()}, Producer: &pb.Producer{Name: name, Sequence: 1 + m.random.Uint64N(3), Follows: m.random.Uint64N(2)}},
		), nil)
	case c.session != nil:
		r := &pb.SessionCloseRequest{Id: c.session.Id, Epoch: c.session.Epoch}
		if m.chance(0.7) {
			r.AnsweredBelow, r.Answered = max(c.session.AnsweredBelow, 1), []byte{byte(m.random.Uint32()), byte(m.random.Uint32())}
		}
		m.ask(c.owner, &pb.Request{Op: &pb.Request_SessionClose{SessionClose: r}}, nil)
	}
}

// judgeCounters demands that within an epoch a counter rises by one for each addition, and at most one for each doubt.
func (m *mix) judgeCounters() {
	type run struct {
		*counter
		epoch uint64
	}
	last := map[run]addition{}
	for _, a := range m.additions {
		r := run{a.counter, m.checker.judged(a.epoch)}
		before, seen := last[r]
		if last[r] = a; !seen {
			continue
		}
		if a.number < before.number {
			a, before = before, a
		}
		most := int64(a.number - before.number)
		if rise := a.value - before.value; rise > most || rise < most-int64(a.doubtsBefore-before.doubtsBefore) {
			m.fail("an addition does not apply once: in epoch %d, addition %d brings %s to %d, and addition %d to %d",
				a.epoch, before.number, a.key, before.value, a.number, a.value)
		}
	}
}
