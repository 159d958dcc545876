//go:build controllers

package controllers

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"
)

// fillLink ends the client's connections. From then on the first reply of each, which is TLS's own, comes late, and so do
// the others if there is a delay for them. It returns a count of the connections whose client has finished its handshake.
func (s *scene) fillLink(c *driver, delay time.Duration) (handshakes func() int) {
	if s.language == "go" || s.language == "c-armhf" {
		s.Skip("Go copies calls, and has its own tests of that. The emulator's handshakes vary too much")
	}
	for range 5 { // One of these handshakes is quick, even on a busy machine.
		s.network.mend()
		c.comesTo("get k", "missing")
	}
	s.network.mend()
	greeted, finished, waited := map[int]bool{}, map[int]bool{}, map[int]bool{}
	s.network.passOnly(func(p packet) bool {
		var late time.Duration
		switch id := p.connection; {
		case !p.isReply && bytes.Contains(p.bytes, []byte("\x17\x03\x03")) && greeted[id]: // an encrypted record
			finished[id] = true
		case p.isReply && !greeted[id]:
			greeted[id], late = true, 750*time.Millisecond
		case p.isReply && finished[id] && !waited[id]:
			waited[id], late = true, delay
		}
		s.network.mutex.Unlock()
		time.Sleep(late)
		s.network.mutex.Lock()
		return true
	})
	return func() int {
		s.network.mutex.Lock()
		defer s.network.mutex.Unlock()
		return len(finished)
	}
}

func TestASlowHandshakeIsNotThrownAway(t *testing.T) {
	for _, command := range []string{"get k", "watch k"} {
		t.Run(command[:len(command)-2], func(t *testing.T) {
			playWithTLS(t, func(s *scene, c *driver) {
				handshakes := s.fillLink(c, 3*time.Second)
				needed := 1
				if c.want(command, "missing", "ok"); command == "watch k" {
					if c.hears("snapshot"); s.language != "python" {
						needed++ // C's driver reads in each callback.
					}
				}
				if made := handshakes(); made > needed {
					s.Errorf("it has made %d handshakes", made)
				}
			})
		})
	}
}

// The handshake has earned more grace than the call has time.
func TestACallLeavesAReplicaThatHangsAfterASlowHandshake(t *testing.T) {
	playWithTLS(t, func(s *scene, _ *driver) {
		c := s.connect("client", 10*time.Second)
		s.fillLink(c, 0)
		c.comesTo("get k", "missing")
		old := s.network.accepted()
		s.network.passOnly(func(p packet) bool { return p.connection > old })
		c.want("get k", "missing")
	})
}

// The first read takes 3 s, and no later one is answered.
func TestAFollowerKeepsItsSlowReadOpen(t *testing.T) {
	play(t, func(s *scene, c *driver) {
		if s.language == "go" {
			s.Skip("Go copies calls, and has its own tests of that")
		}
		s.put("k", "1")
		var asked atomic.Bool
		s.network.passOnly(func(p packet) bool {
			if p.isReply || !bytes.Contains(p.bytes, []byte(`"key":"k"`)) || bytes.Contains(p.bytes, []byte("heartbeat_ms")) {
				return true
			}
			if asked.Swap(true) {
				return false
			}
			s.network.mutex.Unlock()
			time.Sleep(3 * time.Second)
			s.network.mutex.Lock()
			return true
		})
		c.want("follow k file", "ok")
		if c.hears("value 1"); !asked.Load() {
			s.Error("no read was held up")
		}
	})
}
