package transport

import (
	"bytes"
	"io"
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

func TestHugeFramesFillAPathButNotItsQueue(t *testing.T) {
	for _, rate := range []int{1500, 12_500} { // an eighth of 100 Mbit/s, and all of it
		synctest.Test(t, func(t *testing.T) {
			const size = 4 << 20
			model, began := &modelPath{rate: rate}, time.Now()
			socket := &corkable{paced: paced{Conn: model, measure: model.measure, window: math.MinInt}}
			socket.cork(true)
			socket.Write(make([]byte, size))
			least := time.Duration(size/rate) * time.Millisecond
			if took := model.drained.Sub(began); took < least || took > least*5/4 || model.longest > 2*longestQueue {
				t.Errorf("what needs %v takes %v, with a queue of %v", least, took, model.longest)
			}
		})
	}
}

func TestHugeFrameIsArrivingUntilItStallsOrEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &Network{links: [][lanes]*link{{Data: newLink(0, Data)}}}
		in, out := io.Pipe()
		defer out.Close()
		frame := bytes.Repeat([]byte("huge."), hugeFrame)
		var got []byte
		go readFrames(in, &n.links[0][Data].inflow, func(frame []byte) { got = frame })
		stream := encode(frame)
		for i, step := range []struct {
			bytes    int
			pause    time.Duration
			arriving bool
		}{{hugeFrame, 0, true}, {0, longestGap, false}, {hugeFrame, 0, true}, {len(stream) - 2*hugeFrame, 0, false}} {
			out.Write(stream[:step.bytes])
			stream = stream[step.bytes:]
			time.Sleep(step.pause)
			if synctest.Wait(); n.Arriving(0, Data) != step.arriving {
				t.Errorf("step %d: it should be %v", i, step.arriving)
			}
		}
		if !bytes.Equal(got, frame) {
			t.Error("it does not arrive whole")
		}
	})
}
