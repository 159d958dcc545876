package torture

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/lab/inject"
)

// memoryInjections hits a minority at a time, and waits for it to be whole again.
func memoryInjections(r *run) {
	r.record.Expect.NewEpochs = new(0)
	outcomes, stuck := map[string]int{}, 0
	for left := cmp.Or(r.Count, 100); left > 0 && r.ctx.Err() == nil && stuck == 0; {
		seats := r.random.Perm(len(r.Endpoints))[:min(max(r.minority(), 1), left)]
		left -= len(seats)
		order := inject.Order{Fault: "memory", In: []string{"", inject.Small}[r.random.IntN(2)], Count: []int{1, 100, 10000}[r.random.IntN(3)], Bytes: 8, Seed: r.random.Uint64()}
		atOnce(seats, func(seat int) {
			outcome := r.outcomeOf(order, seat)
			r.locked(func() {
				outcomes[fmt.Sprintf("%5d × 8 bytes in %-6s %s", order.Count, cmp.Or(order.In, "all")+":", outcome)]++
				if outcome == "stuck" {
					stuck++
				}
			})
		})
	}
	for _, outcome := range slices.Sorted(maps.Keys(outcomes)) {
		r.record.Notes = append(r.record.Notes, fmt.Sprintf("%-46s %4d", outcome, outcomes[outcome]))
	}
	r.find("no-hang", "a replica serves again within 30 s of an injection", stuck == 0, "%d did not", stuck)
}

// outcomeOf watches a replica until it has served for a few seconds on end.
// Damage that shows later than that is put down to the next injection.
func (r *run) outcomeOf(order inject.Order, seat int) string {
	const quiet, hang = 3 * time.Second, time.Second
	_, worker := r.group.Replica(seat).Processes()
	before := damageEvents(r.Endpoints[seat])
	r.corrupt(order, seat)
	outcome, healthy, heard := "no effect seen", r.now(), r.now()
	if !await(r.ctx, Patience+quiet, func() bool {
		status := cluster.ReadStatus(r.Endpoints[seat])
		if _, now := r.group.Replica(seat).Processes(); worker != 0 && now != worker {
			if outcome, worker = "ended, restarted", 0; r.now()-heard > hang {
				outcome = "hung, restarted"
			}
		} else if worker != 0 && status.State != cluster.Silent {
			if heard = r.now(); status.State != cluster.Serving {
				outcome = "repaired in place"
			}
		}
		if status.State != cluster.Serving {
			healthy = r.now()
		}
		return r.now()-healthy > quiet
	}) {
		return "stuck"
	}
	if worker != 0 && damageEvents(r.Endpoints[seat]) != before {
		return "repaired in place"
	}
	return outcome
}

// damageEvents leaves out elections, which another replica's injection may cause.
func damageEvents(endpoint string) string {
	return strings.Join(slices.DeleteFunc(cluster.ReadEvents(endpoint), func(line string) bool {
		return strings.Contains(line, string(protocol.NoticeElected)) || strings.Contains(line, string(protocol.NoticeSteppedDown))
	}), "")
}
