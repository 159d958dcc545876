package rpc

import (
	"testing"
	"testing/synctest"
	"time"
)

// crowded is a scene whose client has a quiet stream, and so many idle neighbours that looks pass over it.
func crowded(t *testing.T, plot func(s *scene, own func(change func(*conn)))) {
	play(t, func(s *scene) {
		for range restingCrowd {
			defer s.Conn.Close()
			s.Client = nil
			s.connect()
		}
		s.Open(1, each)
		time.Sleep(LookInterval * 3 / 2)
		plot(s, func(change func(*conn)) {
			s.inside(func(c *conn) {
				if c.calls[1] != nil {
					change(c)
				}
			})
		})
	})
}

func TestAQuietConnectionInACrowdIsLookedAtSeldomButSoonEnough(t *testing.T) {
	for _, rests := range []uint{restingLooks, 1 << 31} {
		crowded(t, func(s *scene, own func(func(*conn))) {
			own(func(c *conn) { c.window.number, c.rests = 0, rests })
			time.Sleep(restingLooks * LookInterval)
			if synctest.Wait(); s.hung.Load() != 0 {
				t.Error("no look passed over it")
			}
			time.Sleep(LookInterval)
			if synctest.Wait(); s.hung.Load() != 1 {
				t.Error("its damage went unnoticed")
			}
		})
	}
}

func TestACallHangsForNoLongerInACrowdThatIsQuiet(t *testing.T) {
	crowded(t, func(s *scene, _ func(func(*conn))) {
		s.call(3, hang, small)
		began := time.Now()
		if s.expect(3, "closed"); time.Since(began) > (HungLooks+1)*LookInterval {
			t.Error("it took", time.Since(began))
		}
	})
}
