//go:build controllers

package controllers

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestAnIdleWatchIsSilentAndLeavesWithTheCalls(t *testing.T) {
	play(t, func(s *scene, _ *driver) {
		c := s.drive(append(s.environment("client", s.network.endpoints), "HEARTBEAT_MS=60000"), patience)
		var home, last atomic.Int64
		s.network.passOnly(func(p packet) bool {
			home.Store(int64(p.endpoint))
			last.Store(time.Now().UnixNano())
			return true
		})
		c.want("watch k", "ok")
		c.hears("snapshot")
		s.put("k", "1")
		c.hears("change k=1")
		await(s.T, "a silence", func() bool { return time.Since(time.Unix(0, last.Load())) > 6*time.Second })

		hung, began := int(home.Load()), time.Now()
		s.network.passOnly(func(p packet) bool { return p.endpoint != hung })
		s.put("k", "2")
		c.want("get k", "2")
		if c.hears("change k=2"); time.Since(began) > 45*time.Second {
			s.Error("the watch waited for its heartbeat")
		}
	})
}
