package transport

import (
	"maps"
	"math"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// modelPath carries so many bytes a millisecond, with a round trip of 10 ms and a queue without end.
type modelPath struct {
	net.Conn
	rate int
	// drained is when all that was written will have left the queue.
	drained time.Time
	longest time.Duration
}

const roundTrip = 10 * time.Millisecond

func (m *modelPath) Write(data []byte) (int, error) {
	m.drained = time.Now().Add(max(time.Until(m.drained), 0) + time.Duration(len(data))*time.Millisecond/time.Duration(m.rate))
	m.longest = max(m.longest, time.Until(m.drained))
	return len(data), nil
}

func (m *modelPath) measure(net.Conn) (path, bool) {
	wait := time.Until(m.drained)
	return path{unacknowledged: int(max(wait+roundTrip, 0) * time.Duration(m.rate) / time.Millisecond), segment: 1448, queue: wait}, true
}

func TestHugeFramesFillAPathButNotItsQueue(t *testing.T) { fillsPath(t, Data, 4<<20, 2*longestQueue) }

func TestRepairsFillAPathAndHardlyDelayIt(t *testing.T) { fillsPath(t, Repair, 16<<20, 2*roundTrip) }

// The clients alone keep the queue long, so each repair is at its least.
func TestRepairsOfSeveralPeersShareWhatTheyTakeOfAFullLink(t *testing.T) {
	n := &Network{links: make([][lanes]*link, 4)}
	least := func(peers int) int {
		for seat := range peers {
			n.links[seat][Repair] = &link{lane: Repair, writing: 1 << 20}
		}
		full := func(net.Conn) (path, bool) { return path{segment: 1448, queue: longestQueue}, true }
		return (&paced{measure: full, pace: n.paceFor(n.links[0][Repair], nil)}).awaitRoom()
	}
	if alone, each := least(1), least(4); 4*each > alone {
		t.Errorf("one repair has %d bytes in flight, and each of four has %d", alone, each)
	}
}

func TestOnlyAResetsRepairsGrowThroughADelayThatNoRestHasShown(t *testing.T) {
	for _, resetting := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			n, looks := new(Network), 0
			n.Resetting.Store(resetting)
			p := &paced{pace: n.paceFor(&link{lane: Repair}, nil), measure: func(net.Conn) (path, bool) {
				looks++
				return path{unacknowledged: looks % 2 * 2 * LargestFrame, queue: longestQueue / 2}, true
			}}
			for range 20 {
				p.awaitRoom()
			}
			if p.window > 100<<10 != resetting {
				t.Errorf("resetting is %v, and the window %d", resetting, p.window)
			}
		})
	}
}

// busyPath is a modelPath whose machines add a delay to every round trip but the shortest.
type busyPath struct {
	modelPath
	delay time.Duration
	// flying has the size of each write, by the time at which it is acknowledged.
	flying map[time.Time]int
}

func (b *busyPath) Write(data []byte) (int, error) {
	b.modelPath.Write(data)
	b.flying[b.drained.Add(roundTrip+b.delay)] += len(data)
	return len(data), nil
}

func (b *busyPath) measure(net.Conn) (path, bool) {
	p := path{segment: 1448, least: roundTrip, queue: max(time.Until(b.drained), 0) + b.delay}
	maps.DeleteFunc(b.flying, func(at time.Time, _ int) bool { return time.Now().After(at) })
	for _, size := range b.flying {
		p.unacknowledged += size
	}
	return p, true
}

func TestRepairsFillThePathOfABusyMachineAndGiveWayWhenItIsCalm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate = 4000
		model := &busyPath{modelPath: modelPath{rate: rate}, flying: map[time.Time]int{}}
		p := &paced{Conn: model, measure: model.measure, pace: repairPace(1), usual: math.MaxInt64}
		frame := make([]byte, rate*restPeriod/time.Millisecond)
		for _, model.delay = range []time.Duration{0, 2 * roundTrip, 0} {
			p.Write(frame) // which lasts until a rest has passed
			p.Write(frame)
			model.longest = 0
			began := time.Now()
			p.Write(frame)
			if took := time.Since(began); took > restPeriod*5/4 || model.longest > 2*roundTrip {
				t.Errorf("with delays of %v, what needs %v takes %v, with a queue of %v", model.delay, restPeriod, took, model.longest)
			}
		}
	})
}

func fillsPath(t *testing.T, lane Lane, size int, longest time.Duration) {
	for _, rate := range []int{1500, 12_500} { // an eighth of 100 Mbit/s, and all of it
		synctest.Test(t, func(t *testing.T) {
			model, began := &modelPath{rate: rate}, time.Now()
			socket := &corkable{paced: paced{Conn: model, measure: model.measure, window: math.MinInt}}
			frame := make([]byte, size)
			socket.cork(new(Network).paceFor(newLink(0, lane), []summed{{frame: frame}}))
			socket.Write(frame)
			least := time.Duration(size/rate) * time.Millisecond
			if took := model.drained.Sub(began); took < least || took > least*5/4 || model.longest > longest {
				t.Errorf("what needs %v takes %v, with a queue of %v", least, took, model.longest)
			}
		})
	}
}
