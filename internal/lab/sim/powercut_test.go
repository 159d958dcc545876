package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Each round lets every disk get one step further with its savepoints, checkpoints, map and cleaning.
func TestPowerFailsEverywhereAtEachStepOfSaving(t *testing.T) {
	slow.Test(t)
	failAtEachStepOfSaving(t, 0)
}

// The cursor then has old chunks written again, and their files are written over.
func TestPowerFailsEverywhereAtEachStepOnceTheFilesHaveAged(t *testing.T) {
	slow.Test(t)
	failAtEachStepOfSaving(t, 1500)
}

func failAtEachStepOfSaving(t *testing.T, earlierPuts int) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		const steps = 48
		puts := g.Fill()
		var earlier []*operation
		for i := range earlierPuts {
			if i%10 == 0 {
				earlier = append(earlier, g.Put(fmt.Sprintf("breaker/%04d", i*37%earlierPuts)))
			} else {
				g.Put(fmt.Sprintf("meter/%02d", i%30))
			}
		}
		for step := range steps {
			boots := make([]any, len(g.nodes))
			for i, n := range g.nodes {
				n.checkpoints.CutPowerAt(1 + step)
				boots[i] = n.config.WAL.Boot
			}
			cut := func() bool {
				return slices.ContainsFunc(g.nodes, func(n *node) bool { return boots[n.seat] != n.config.WAL.Boot })
			}
			for i := 0; !cut(); i++ {
				put := g.put(g.anyServing(), fmt.Sprintf("feeder/%02d", (7*step+i)%len(puts)))
				g.RunUntil(time.Second, func() bool { return cut() || put.outcome == answered })
				puts[(7*step+i)%len(puts)] = put
			}
			reboot(g.nodes...)
			g.ConvergesWithin(5 * time.Second)
			g.Reads(slices.DeleteFunc(slices.Clone(puts), func(put *operation) bool { return put.outcome != answered })...)
		}
		g.Reads(earlier...)
		g.Demand(g.checker.notices[noticeResumed] >= 3*steps*9/10, "only %d starts were cold", g.checker.notices[noticeResumed])
		g.forbid(protocol.NoticeStateDamaged, protocol.NoticeAnchorDamaged, protocol.NoticeOutvoted, protocol.NoticeSplit)
		g.CalledTheRoll(steps)
	})
}

// Each of a minority has another file damaged, be that of whole chunks or of patches.
func TestBlackoutDamagesFilesOfPieces(t *testing.T) {
	slow.Test(t)
	type damage func(g *stage, d, old *disk.Memory, name string)
	variants(t, nine, map[string]damage{
		"missing": func(_ *stage, d, _ *disk.Memory, name string) { d.Delete(name) },
		"old":     func(_ *stage, d, old *disk.Memory, name string) { d.Overwrite(name, old.Bytes(name)) },
		"torn": func(g *stage, d, _ *disk.Memory, name string) {
			clear(d.Bytes(name)[g.random.IntN(len(d.Bytes(name))+1):])
		},
		"garbled": func(g *stage, d, _ *disk.Memory, name string) {
			for i := range d.Bytes(name) {
				d.Bytes(name)[i] = byte(g.random.Uint32())
			}
		},
	}, func(g *stage, hurt damage) {
		g.Fill()
		victims, old := g.Cast()[:4], map[*node]*disk.Memory{}
		for _, n := range victims {
			old[n] = n.checkpoints.Clone()
		}
		puts := g.PassTheAnchors()
		g.checker.hurt = seatsOf(victims...)
		g.blackoutWith(func(n *node) {
			if i := slices.Index(victims, n); i >= 0 {
				names := namesIn(n.checkpoints, "pieces-")
				hurt(g, n.checkpoints, old[n], names[len(names)-1-i%len(names)])
			}
		})
		g.ConvergesWithin(bound)
		g.Reads(puts...)
		g.Run(5 * time.Second)
		g.ConvergesWithin(bound)
		g.Demand(g.cold() == 0, "%d stay cold", g.cold())
		g.CalledTheRoll(1)
	})
}
