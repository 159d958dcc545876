package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// BenchmarkRounds reports waits in simulated time, at the replica, and how often a follower sends. Sending and
// receiving take no time here, so it shows what the protocol and the pacing cost, and not what the processors do.
func BenchmarkRounds(b *testing.B) {
	const ms, length = time.Millisecond, 4 * time.Second
	for _, c := range []struct{ hop, write, apply time.Duration }{
		{ms / 10, ms, ms / 4}, {5 * ms, 2 * ms, ms}, {5 * ms, 5 * ms, 4 * ms}, {20 * ms, 2 * ms, ms},
	} {
		b.Run(fmt.Sprintf("hop=%v/write=%v/apply=%v", c.hop, c.write, c.apply), func(b *testing.B) {
			for b.Loop() {
				g := NewGroup(Options{Seed: 1, Replicas: 9})
				g.network.latency = ms / 10
				g.reconfigure(func(n *node) {
					n.config.Consensus, n.config.WAL.LargestMark, n.toil = protocol.DefaultLimits, 4*roomyMark, toil{write: c.write, apply: c.apply}
					n.restore(emptyDisks())
					n.format()
					for to := range g.nodes {
						g.network.lag[n.seat][to] = c.hop - g.network.latency
					}
				})
				g.RunUntil(5*time.Second, g.agrees)
				var operations [2][]*operation
				offer := func(d time.Duration) {
					for operations = [2][]*operation{}; d > 0; d -= ms / 2 {
						operations[0], operations[1] = append(operations[0], g.put(g.anyNode(), "a")), append(operations[1], g.get(g.anyNode(), "a"))
						g.Run(ms / 2)
					}
				}
				offer(length / 2)
				leader, frames := g.leader(), map[time.Duration]bool{}
				first := leader.view().Tip
				g.onMail = func(n *node, mail any) {
					if replica.AddressOf(mail) == replica.Network && n == g.nodes[(leader.seat+1)%9] {
						frames[g.now] = true
					}
				}
				offer(length)
				b.ReportMetric(float64(leader.view().Tip-first)/length.Seconds(), "entries/s")
				b.ReportMetric(float64(len(frames))/length.Seconds(), "frames/s")
				if g.Run(time.Second); g.failure != nil {
					b.Fatal(g.failure)
				}
				for i, kind := range []string{"write", "read"} {
					waits := sortedWaits(operations[i])
					b.ReportMetric(waits[len(waits)/2].Seconds()*1000, kind+"-p50-ms")
					b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, kind+"-p99-ms")
				}
			}
		})
	}
}

// sortedWaits counts a request that has failed as the slowest.
func sortedWaits(operations []*operation) (waits []time.Duration) {
	for _, o := range operations {
		if o.outcome == answered {
			waits = append(waits, o.ended-o.began)
		} else {
			waits = append(waits, never)
		}
	}
	slices.Sort(waits)
	return waits
}
