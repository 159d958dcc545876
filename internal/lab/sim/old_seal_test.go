package sim

import (
	"testing"
	"time"
)

// Its seal is of an earlier epoch, at a position that the log no longer has.
func TestDiskFromBeforeTheLastBlackoutLeavesARollCallItsHistory(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Put("before")
		g.ConvergesWithin(time.Second)
		g.Run(time.Second)
		late := g.nodes[2]
		g.Blackout()
		old := late.clone()
		g.Start(g.nodes...)
		g.ConvergesWithin(bound)
		g.Churn()
		put := g.Put("after")
		g.Run(time.Second)
		g.Put("last")
		g.Run(time.Second)

		g.Blackout()
		late.restore(old)
		g.Start(g.nodes...)
		g.ConvergesWithin(bound)
		g.Reads(put)
		record := g.CalledTheRoll(2)
		g.Demand(record.PreviousEpoch == put.stamp.epoch && record.PreviousIndex >= put.stamp.index, "%v does not vouch for %v", record, put)
	})
}
