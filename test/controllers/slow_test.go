//go:build controllers

package controllers

import (
	"bytes"
	"sync/atomic"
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

// The client has learnt to wait for 8 s, which is all that the call has, and more than a renewal has.
func TestACallLeavesAReplicaThatSlowsDownAndThenHangs(t *testing.T) {
	play(t, func(s *scene, _ *driver) {
		c := s.connect("client", 8*time.Second)
		home := s.slowSpell(c, replies)
		s.network.passOnly(func(p packet) bool { return p.endpoint != home })
		c.want("get k", "missing")
	})
}

func TestAQuietWatchForgetsASlowSpell(t *testing.T) {
	play(t, func(s *scene, c *driver) {
		if s.language != "go" {
			c = s.drive(append(s.environment("client", s.network.endpoints), "HEARTBEAT_MS=500"), patience)
		}
		c.want("watch k", "ok")
		c.hears("snapshot")
		s.slowSpell(c, func(p packet) bool { return bytes.Contains(p.bytes, []byte(`"found"`)) })
		var home, heard atomic.Int64
		var moved, silent atomic.Bool
		s.network.delay(7*time.Second, func(p packet) bool {
			if bytes.Contains(p.bytes, []byte("/v1/watch")) {
				moved.Store(true)
			}
			if heard.Add(1); !silent.Load() {
				home.Store(int64(p.endpoint))
			}
			return silent.Load() && int64(p.endpoint) == home.Load()
		})
		await(s.T, "a quiet spell", func() bool { return heard.Load() > 8 })
		silent.Store(true)
		s.put("k", "1")
		if c.hears("change k=1"); !moved.Load() {
			s.Error("it stayed with a silent replica")
		}
	})
}

// slowSpell teaches a client that answers take 2.5 s, and returns the endpoint that gave the last.
func (s *scene) slowSpell(c *driver, slow func(packet) bool) int {
	if s.language == "go" {
		s.Skip("Go copies calls, and has its own tests of that")
	}
	var home atomic.Int64
	s.network.delay(2500*time.Millisecond, func(p packet) bool {
		if !p.isReply {
			home.Store(int64(p.endpoint))
		}
		return slow(p)
	})
	for range 2 {
		c.comesTo("get k", "missing")
	}
	return int(home.Load())
}

// A new connection would need more time than a renewal has.
func TestALeaseOutlastsAPathThatSlowsDown(t *testing.T) {
	playWithTLS(t, func(s *scene, c *driver) {
		c.want("lease 10", "ok")
		s.network.delay(800*time.Millisecond, func(packet) bool { return true })
		time.Sleep(20 * time.Second)
		if c.number(c.ask("remaining")) == 0 {
			s.Error("the lease is lost")
		}
	})
}
