//go:build controllers

package controllers

import (
	"testing"
	"time"
)

func replies(p packet) bool { return p.isReply }

func TestAWaiterForALockIsServedOverASlowPath(t *testing.T) {
	play(t, func(s *scene, holder *driver) {
		holder.number(holder.ask("lock switch 600 try"))
		s.network = startRelays(s.T, s.Endpoints()[0], 9)
		s.network.delay(600*time.Millisecond, replies)
		c := s.connect("client", 8*time.Second)
		c.begin("lock switch 60 wait")
		s.awaitQueue(2)
		time.Sleep(12 * time.Second)
		holder.want("release", "ok")
		c.number(c.next("= "))
	})
}

func TestAClientLearnsThatItsPathHasBecomeSlow(t *testing.T) {
	play(t, func(s *scene, _ *driver) {
		s.network = startRelays(s.T, s.Endpoints()[0], 9)
		c := s.connect("client", 9*time.Second)
		c.comesTo("get k", "missing")
		s.network.delay(1200*time.Millisecond, replies)
		c.comesTo("get k", "missing")
		before := s.network.accepted()
		for range 3 {
			c.want("get k", "missing")
		}
		if made := s.network.accepted() - before; made > 0 && s.language != "go" { // Go copies calls, and has its own tests of that.
			s.Errorf("it has made %d more connections", made)
		}
	})
}
