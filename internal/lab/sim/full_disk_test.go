package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
)

func TestReplicaWithAFullDiskForgetsWhatItsPeersHaveTrimmed(t *testing.T) {
	slow.Test(t)
	g := busyGroup(t, 3, time.Second)
	full := g.nodes[2]
	for _, d := range full.all() {
		d.SetCapacity(1)
	}
	g.load(busy)
	var own, others int
	for range 300 {
		g.Run(100 * time.Millisecond)
		own, others = max(own, full.replica.View().Log), max(others, g.nodes[0].replica.View().Log)
	}
	// It also keeps the log that it had, and what waits for its disk.
	if own > 4*others {
		t.Errorf("it keeps up to %d entries, and a healthy replica %d", own, others)
	}
	g.load(0)
	for _, d := range full.all() {
		d.SetCapacity(0)
	}
	mustAgree(t, g, bound)
}
