//go:build controllers

package controllers

import (
	"testing"

	"github.com/keelhaul/keelhaul/client"
)

func TestOneClientSpeaksForSeveralProducers(t *testing.T) {
	play(t, func(s *scene, c *driver) {
		c.want("add n 1 70", "1")
		c.want("as meter-1", "ok")
		c.want("add n 10 5", "11")
		c.want("as meter-2", "ok")
		c.want("sequence", "0")
		c.want("add n 100 1", "111")
		c.want("as meter-1", "ok")
		c.want("add n 10 5", "11 duplicate")

		s.do(client.RetireProducer("meter-1")) // as if an epoch had lost it
		c.want("add n 10 6", "refused sequence_lost")
		c.want("as meter-2", "ok")
		c.want("add n 100 2", "211")
		c.want("as rtu", "ok")
		c.want("sequence", "70")
	})
}
