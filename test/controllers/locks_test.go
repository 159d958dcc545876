//go:build controllers

package controllers

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
)

// After a loss, a replica answers a waiter at once, however long it was asked to wait.
func TestALockIsNotGivenUpBeforeItsWaitIsOver(t *testing.T) {
	t.Parallel()
	const ok = `200 "epoch":"2","index":"9"`
	scripted(t, map[string][]string{
		"grant": {ok + `,"lease":"7","ttl":"600"`}, "renew": {ok + `,"ttl":"600"`}, "revoke": {ok}, "lock": {ok + `,"held":false`},
	}, func(c *driver) {
		for range 2 { // the first also waits for the program to start
			began := time.Now()
			if c.want("lock switch 600 450", "refused locked"); time.Since(began) < 440*time.Millisecond {
				c.t.Error("it gave up after", time.Since(began))
			}
		}
	})
}

func TestAHolderNeedsNoRenewalToLearnThatItsKeyIsGone(t *testing.T) {
	play(t, func(s *scene, c *driver) {
		for _, held := range []time.Duration{0, time.Second} {
			c.number(c.ask("lock switch 600 try"))
			time.Sleep(held)
			s.do(client.DeleteAll(client.Prefix("switch/")))
			c.hears("lost")
			c.want("remaining", "0")
		}
	})
}
