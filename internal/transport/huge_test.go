package transport

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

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
