// Package lane carries whatever is long over the link between a gateway and a replica. Each end has a [Lane].
//
// A parcel is a request, a reply or some changes. It crosses in slices, and only as many are on their way as the link
// carries in a moment (window.go). So the link's other messages never wait for long, however thin it is. Clients take turns,
// and so do the parcels of one client. The package has no clock, goroutine or socket.
package lane

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

const (
	// Long is the size above which a request or a reply is always a parcel.
	Long = 1 << 10
	// Changes is the id of a parcel of changes, and Marks that of a new link's marks. Any other has the id of its call.
	Changes, Marks = 1, 2
	// MaxRequestBytes is more than any API makes of a client's request.
	MaxRequestBytes = 8 << 20
	// WidestWindow is the most that is ever on its way. The transport must allow more.
	WidestWindow = 3 << 20
	// A parcel of which nothing has crossed for stalledAfter is not crossing.
	stalledAfter = 30 * time.Second
	// parcelBytes is about what a parcel takes in memory, and callBytes what a call takes on the link, apart from their bytes.
	parcelBytes, callBytes = 128, 64
	// While the link is full, each client's short calls may pass the parcels with about Long bytes in each sparedFor.
	sparedFor = time.Second
)

var errMalformed = errors.New("a slice is malformed")

// padding is the rest of a parcel that never began, so the other end skips it.
var padding = parcel{bytes: make([]byte, Long), size: 2 * Long}

// A Lane is one end. Its zero value is ready. It is not safe for concurrent use.
//
// Invariant: every parcel that is being sent is in a flow of its client, and every flow has a turn.
// Restored: the gateway drops a parcel that has stalled, and a new link inherits nothing. Parcels have checksums of their own.
type Lane struct {
	window window
	late   lateness
	// probes counts the flights that have yet to leave, to time the link: an empty one, and then one of padding.
	probes int

	sending map[uint64]*parcel
	flows   map[flowName]*flow
	turns   []*flow
	// unannounced and dropped have the ids that the other end has yet to be told of.
	unannounced, dropped []uint64

	// passed is the bytes of short calls that are in no flight yet. spared has each client's since sparedAt, while the link was full.
	passed   int
	spared   map[string]int
	sparedAt time.Time

	receiving map[uint64]*parcel
	held      int
	// taken is the number of the latest slices, which came at takenAt. owed is set until the other end has been told.
	taken   uint64
	takenAt time.Duration
	owed    bool
}

// A client has two flows, so that its short calls do not wait for a whole round of its long ones.
type flowName struct {
	client string
	long   bool
}

// A flow is some parcels of one client, in the order of their turns.
type flow struct {
	name    flowName
	parcels []*parcel
}

type parcel struct {
	id   uint64
	flow *flow
	// bytes are those that have yet to be sent, or those that have come. The whole has size.
	bytes []byte
	size  int
	moved time.Time
}

// Probe has the link's length and width timed while it is still empty.
func (l *Lane) Probe() { l.probes = 2 }

// Passes reports whether a request or a reply may go with the next Cut as it is, and if so counts it. Otherwise it must be a parcel.
// So a flood of short calls takes its turns too.
func (l *Lane) Passes(client string, size int, now time.Time) bool {
	if size > Long || l.flows[flowName{client, false}] != nil { // so that its short calls keep their order
		return false
	}
	if len(l.turns) > 0 || l.window.free(now) <= l.passed {
		if l.spared == nil || now.Sub(l.sparedAt).Abs() > sparedFor {
			l.spared, l.sparedAt = map[string]int{}, now
		}
		if l.spared[client] >= Long {
			return false
		}
		l.spared[client] += callBytes + size
	}
	l.passed = max(l.passed, 0) + callBytes + size
	return true
}

// Send queues a parcel, whose bytes nobody may change. The other end learns of it with the next Cut, even if it has to wait.
func (l *Lane) Send(id uint64, client string, bytes []byte, now time.Time) {
	if l.sending == nil {
		l.sending, l.flows = map[uint64]*parcel{}, map[flowName]*flow{}
	}
	l.withdraw(id)
	name := flowName{client, len(bytes) > Long}
	f := l.flows[name]
	if f == nil {
		f = &flow{name: name}
		l.flows[name], l.turns = f, append(l.turns, f)
	}
	p := &parcel{id: id, flow: f, bytes: bytes, size: len(bytes), moved: now}
	l.sending[id], f.parcels, l.unannounced = p, append(f.parcels, p), append(l.unannounced, id)
}

// Drop gives up a parcel at both ends, whichever way it goes.
func (l *Lane) Drop(id uint64) {
	l.withdraw(id)
	l.release(id)
	l.dropped = append(l.dropped, id)
}

func (l *Lane) withdraw(id uint64) {
	p := l.sending[id]
	if p == nil {
		return
	}
	delete(l.sending, id)
	if f := p.flow; len(f.parcels) > 1 {
		f.parcels = slices.DeleteFunc(f.parcels, func(other *parcel) bool { return other == p })
	} else {
		delete(l.flows, f.name)
		l.turns = slices.DeleteFunc(l.turns, func(other *flow) bool { return other == f })
	}
}

func (l *Lane) release(id uint64) {
	if p := l.receiving[id]; p != nil {
		delete(l.receiving, id)
		l.held -= parcelBytes + cap(p.bytes)
	}
}

// Cut returns what the next message should carry, or nil, and the parcels whose last slices are in it.
func (l *Lane) Cut(now time.Time) (_ *pb.Slices, sent []uint64) {
	var body []byte
	for room := l.window.slice(l.passed, now); len(body) < room && len(l.turns) > 0; {
		f := l.turns[0]
		p := f.parcels[0]
		size := min(len(p.bytes), max(room-len(body), Long))
		if body != nil && size > room-len(body) {
			break
		}
		body = p.appendSlice(body, size)
		p.bytes, p.moved = p.bytes[size:], now
		if f.parcels[0], f.parcels = nil, f.parcels[1:]; len(p.bytes) > 0 {
			f.parcels = append(f.parcels, p)
		} else {
			delete(l.sending, p.id)
			sent, l.passed = append(sent, p.id), l.passed+callBytes
		}
		if l.turns[0], l.turns = nil, l.turns[1:]; len(f.parcels) > 0 {
			l.turns = append(l.turns, f)
		} else {
			delete(l.flows, f.name)
		}
	}
	for _, id := range l.unannounced {
		if p := l.sending[id]; p != nil && len(p.bytes) == p.size {
			body = p.appendSlice(body, 0)
		}
	}
	probes := l.probes > 0 && len(l.window.flights) == 0
	gauges := probes && l.probes == 1 && body == nil
	if gauges {
		body = padding.appendSlice(nil, Long)
	}
	flies := body != nil || probes || l.passed > 2*Long // A quiet link is spared the acknowledgements.
	if l.unannounced = nil; !flies && l.dropped == nil && !l.owed {
		return nil, nil
	}
	out := &pb.Slices{Body: body, Dropped: l.dropped, Taken: l.taken, TakenAt: l.takenAt.Microseconds(), Late: uint32(l.late.recent(now).Milliseconds())}
	if probes {
		l.probes = min(l.probes-1, 1)
	}
	if l.dropped, l.owed = nil, false; flies {
		out.Number, l.passed = l.window.send(len(body)+min(max(l.passed, 0), WidestWindow), gauges, now), 0
	}
	return out, sent
}

func (p *parcel) appendSlice(body []byte, size int) []byte {
	for _, number := range [...]uint64{p.id, uint64(p.size), uint64(p.size - len(p.bytes))} {
		body = binary.AppendUvarint(body, number)
	}
	return kvapi.AppendBytes(body, p.bytes[:size])
}

// Take is given what a message has carried, and keeps its bytes. It returns the parcels that have begun to come.
func (l *Lane) Take(in *pb.Slices, now time.Time) (begun []uint64, _ error) {
	for _, id := range in.Dropped {
		l.withdraw(id)
		l.release(id)
	}
	late := l.late.recent(now) + min(time.Duration(in.Late)*time.Millisecond, longestLateness)
	if l.window.acknowledge(in.Taken, time.Duration(in.TakenAt)*time.Microsecond, late, len(l.turns) > 0, now); in.Number != 0 {
		l.taken, l.takenAt, l.owed = in.Number, l.window.clock(now), true
	}
	for body := (kvapi.Reader{Rest: in.Body}); body.More(); {
		id, size, offset, bytes := uint64(body.Number()), uint64(body.Number()), uint64(body.Number()), body.Bytes()
		if body.Broken || size > 1<<31-1 || offset > size || uint64(len(bytes)) > size-offset {
			return nil, errMalformed
		}
		p := l.receiving[id]
		switch {
		case p == nil && offset > 0: // It has been dropped here.
			continue
		case p == nil:
			if l.receiving == nil {
				l.receiving = map[uint64]*parcel{}
			}
			p = &parcel{size: int(size)}
			l.receiving[id], l.held, begun = p, l.held+parcelBytes, append(begun, id)
		case uint64(len(p.bytes)) != offset || uint64(p.size) != size:
			return nil, errMalformed
		}
		l.held += p.extend(bytes)
		p.moved = now
	}
	return begun, nil
}

// extend returns how much more memory the parcel takes. That is at most four times what has come, since a size costs its sender nothing.
func (p *parcel) extend(bytes []byte) (grown int) {
	before := cap(p.bytes)
	if size := len(p.bytes) + len(bytes); size > before {
		p.bytes = append(make([]byte, 0, min(4*size, p.size)), p.bytes...)
	}
	p.bytes = append(p.bytes, bytes...)
	return cap(p.bytes) - before
}

// Claim hands over a parcel if all of it has come.
func (l *Lane) Claim(id uint64) (_ []byte, whole bool) {
	p := l.receiving[id]
	if p == nil || len(p.bytes) != p.size {
		return nil, false
	}
	l.release(id)
	return p.bytes, true
}

// Held is the memory of the parcels that are coming, or have yet to be claimed.
func (l *Lane) Held() int { return l.held }

// Unsent is how many bytes of a parcel have yet to be cut.
func (l *Lane) Unsent(id uint64) int {
	if p := l.sending[id]; p != nil {
		return len(p.bytes)
	}
	return 0
}

// Serves reports whether a client has a long parcel that is being sent.
func (l *Lane) Serves(client string) bool { return l.flows[flowName{client, true}] != nil }

// Crossing reports whether a parcel is on its way, in either direction, and has not stalled.
func (l *Lane) Crossing(id uint64, now time.Time) bool {
	p := l.sending[id]
	if p == nil {
		p = l.receiving[id]
	}
	return p != nil && now.Sub(p.moved).Abs() < stalledAfter
}

// RoundTrip is the link's with no queue, or zero until slices have been acknowledged.
func (l *Lane) RoundTrip() time.Duration { return l.window.roundTrip }
