package rpc

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

type stepper func()

func (stepper) Receive(Message) bool { return true }
func (s stepper) Step()              { s() }

func TestAReplyPassesABroadcastAndALook(t *testing.T) {
	for name, visit := range map[string]func(*scene, []*Call){
		"a broadcast": func(s *scene, crowd []*Call) {
			s.server.loops[0].post(func() {
				for _, call := range crowd {
					call.WakeLater()
				}
			})
		},
		"a look": func(*scene, []*Call) { time.Sleep(LookInterval) },
	} {
		play(t, func(s *scene) {
			const size = 3 * sliceCalls
			for range size {
				s.Open(1, quick)
				defer s.Conn.Close()
				s.Client = nil
				s.connect()
			}
			var crowd []*Call
			var steps []*Call
			s.inside(func(c *conn) {
				if call := c.calls[1]; call != nil {
					crowd, call.handler = append(crowd, call), stepper(func() {
						// The first step brings a reply for the same call.
						if steps = append(steps, call); len(steps) == 1 {
							call.Wake()
						} else if call.Closed() {
							call.Finish(nil)
						}
					})
				}
			})
			visit(s, crowd)
			if synctest.Wait(); len(steps) != size+1 {
				t.Fatalf("%s made %d steps", name, len(steps))
			} else if passed := slices.Index(steps[1:], steps[0]); passed > 2*sliceCalls {
				t.Errorf("a reply waited for %d steps of %s", passed, name)
			}
		})
	}
}
