package sim

import (
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// FirstMixed is the first mixed seed. The clients of a lower seed only put and get. From this one on, others
// send every kind of request beside them, and further checks judge the answers.
const FirstMixed uint64 = 1e15

// mix is those other clients. They keep to keys of their own, and send nothing while the plain clients rest.
type mix struct {
	*Group
	// configure gives a node the limits of this seed.
	configure func(*node)
	// habits are what this seed's clients do. As with faults, each seed draws its own.
	habits  []func(*mix)
	waiting map[protocol.Nonce]*exchange
	// unlabelled are the writes that must be sent again with a label.
	unlabelled     []*exchange
	sent, answered int
	// latest is the header of the last answer.
	latest *pb.Header

	leasing
	counting
	copying
	sightings
}

// exchange is a request, and its answer once that has come.
type exchange struct {
	owner    kvapi.Owner
	request  *pb.Request
	wrapped  []byte
	began    time.Duration
	response *pb.Response
	// then, if set, takes the answer. It may not send, since the clients may be resting.
	then func(*exchange)
}

func (e *exchange) ok() bool      { return e.response.Error == pb.Error_ERROR_NONE }
func (e *exchange) epoch() uint64 { return e.response.Header.GetEpoch() }
func (e *exchange) index() int64  { return int64(e.response.Header.GetIndex()) }

// mixStep is how often the clients that keep time look at it.
const mixStep = 10 * time.Millisecond

// owners has a client without a name, one with all rights, and two with limited rights.
var owners = []kvapi.Owner{0, 0, kvapi.OwnerOf("operator").WithAllRights(), kvapi.OwnerOf("north"), kvapi.OwnerOf("south")}

// addMix gives a new group limits that a few dozen keys reach, and starts the clients.
func (g *Group) addMix() {
	limits := kv.Limits{
		HistoryBytes: pick[int64](g, 2<<10, 16<<10, 64<<10), SliceBytes: pick[int64](g, 1<<10, 2<<10, 8<<10),
		Sessions: pick[int64](g, 2, 64), SessionBytes: pick[int64](g, 4<<10, 1<<20),
		ResponseBytes: pick[int64](g, 8<<10, 64<<10), ShareWork: pick[int64](g, 0, 0, 1<<10),
	}
	settings := kv.Settings{QuotaBytes: pick[int64](g, 0, 1<<30)}
	g.tell("run", "mixed, with %+v", limits)
	m := &mix{Group: g, waiting: map[protocol.Nonce]*exchange{}, sightings: newSightings()}
	m.configure = func(n *node) { n.config.KV, n.config.Settings, n.config.Time = limits, settings, g.label }
	g.reconfigure(m.configure)
	for _, h := range habits {
		for range h.weight * pick(g, 0, 1, 1, 1, 3) {
			m.habits = append(m.habits, h.do)
		}
	}
	m.habits = append(m.habits, (*mix).putMany, (*mix).readKeys)
	m.addCounters()
	g.mix = m
	m.step()
}

func (g *Group) label() *pb.AuditLabel {
	return &pb.AuditLabel{Millis: int64(dawn/1000) + g.now.Milliseconds()}
}

func (m *mix) step() {
	m.after(mixStep, m.step)
	if m.timeLeases(); m.clients.interval == 0 {
		return
	}
	for _, e := range m.unlabelled {
		m.transmit(e, true)
	}
	m.unlabelled = nil
	if epoch := m.latest.GetEpoch(); epoch > 1 && m.records[epoch] == nil && m.chance(0.1) {
		m.readEpochs()
		m.ask(0, &pb.Request{Op: &pb.Request_Range{Range: &pb.RangeRequest{Key: []byte(mixedPrefix), RangeEnd: []byte(mixedEnd)}}}, nil)
	}
	m.tendLeases()
	m.tendCopies()
	if m.chance(float64(mixStep) / float64(min(m.clients.interval, 4*busy))) {
		pick(m.Group, m.habits...)(m)
	}
}

func (m *mix) anyOwner() kvapi.Owner { return pick(m.Group, owners...) }

// ask sends a request once, through any replica.
func (m *mix) ask(owner kvapi.Owner, request *pb.Request, then func(*exchange)) {
	m.transmit(&exchange{owner: owner, request: request, wrapped: pb.WrapRequest(request), began: m.now, then: then}, m.chance(0.5))
}

func (m *mix) transmit(e *exchange, labelled bool) {
	data, readOnly := e.wrapped, kvapi.ReadOnly(e.request)
	if e.owner.Limited() != 0 && e.request.GetLeaseRevoke() != nil {
		data = kvapi.WithWritable(data, []string{mixedPrefix})
	}
	if labelled && !readOnly {
		data = kvapi.WithLabel(data, m.label())
	}
	ticket := protocol.Nonce(m.random.Uint64() | 1)
	if m.anyNode().deliver(replica.Consensus, protocol.Submit{Ticket: ticket, ReadOnly: readOnly, Data: e.owner.AppendRequest(nil, data)}) {
		m.waiting[ticket] = e
		m.sent++
	}
}

func (m *mix) onAnswer(answer *protocol.Answer) {
	if m == nil {
		return
	}
	e := m.waiting[answer.Ticket]
	if delete(m.waiting, answer.Ticket); e == nil || len(answer.Replies) != 1 {
		return
	}
	response, err := pb.UnwrapResponse(answer.Replies[0], e.wrapped)
	if err != nil || response.Error == pb.Error_ERROR_CHECKSUM {
		return // the request was corrupted before it was in a batch
	}
	m.clients.keepSeal(&answer.Seal)
	if e.response, m.latest = response, response.Header; response.Error == pb.Error_ERROR_UNLABELLED {
		m.unlabelled = append(m.unlabelled, e)
		return
	}
	m.tell("client", "%v, from %.4fs, gets %v", e.request, e.began.Seconds(), response)
	if m.counts(e) {
		m.answered++
		m.learn(e)
	}
	if e.then != nil {
		e.then(e)
	}
}

// counts reports whether an answer is to be judged.
func (m *mix) counts(e *exchange) bool { return e.began >= m.checker.judgeFrom }

// judge checks all that these clients have seen.
func (m *mix) judge() {
	if m == nil {
		return
	}
	m.judgeLeases()
	m.judgeCounters()
	m.judgeLosses()
	m.learnRestored()
	m.judgeKeys()
}

func (m *mix) forget() {
	if m != nil {
		m.sightings, m.leaseNews, m.additions = newSightings(), nil, nil
	}
}
