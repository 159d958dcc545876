package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// SetAside reports whether a replica has kept a put that an epoch superseded.
func (g *stage) SetAside(n *node, put *operation, by uint64) bool {
	all, err := replica.ReadSuperseded(n.config.Superseded)
	g.Demand(err == nil, "%v", err)
	for _, history := range all {
		for _, record := range history.Records {
			for _, batch := range record.Bodies {
				for request := range kv.Writes(batch.Data) {
					if history.By == by && !history.Damaged && string(request.GetPut().GetValue()) == put.value {
						return true
					}
				}
			}
		}
	}
	return false
}

func TestHoldersSetAsideAWriteThatWasGivenUp(t *testing.T) {
	variants(t, Options{Replicas: 9, GiveUpAfter: time.Second}, map[string]func(*stage, []*node){
		"they return at once": func(*stage, []*node) {},
		"they return after a power cut": func(_ *stage, holders []*node) {
			for _, n := range holders {
				n.cutPower()
				n.start()
			}
		},
		"they return to later checkpoints": func(g *stage, _ []*node) {
			for range 200 {
				g.Put("filler")
			}
		},
	}, func(g *stage, meanwhile func(*stage, []*node)) {
		g.AllowResets()
		g.Fill()
		put, holders, rest := g.WriteOnFive(g.wipe)
		g.Run(3 * time.Second)
		g.ConvergesWithin(bound)
		record := g.ResetOnce()
		meanwhile(g, holders)
		g.Heal()
		g.ConvergesWithin(bound)
		g.Lost(record, put)
		for _, n := range holders {
			g.Demand(g.SetAside(n, put, record.Epoch), "%v has not kept %v", n, put)
		}
		for _, n := range rest {
			g.Demand(!g.SetAside(n, put, record.Epoch), "%v never had %v", n, put)
		}
	})
}

func TestWritesPastALostPieceAreSetAside(t *testing.T) {
	tell(t, nine, func(g *stage) {
		saved := g.Fill()
		applied, stopped, later := g.Put("breaker/1"), g.Put(saved[18].key), g.Put("breaker/2")
		g.ConvergesWithin(time.Second)
		g.AllowResets()
		for _, n := range g.nodes {
			g.Rot(n, saved[18])
		}
		g.ConvergesWithin(bound)
		record := g.ResetOnce()
		g.Lost(record, later)
		g.Reads(applied)
		for _, n := range g.nodes {
			g.Demand(g.SetAside(n, stopped, record.Epoch) && g.SetAside(n, later, record.Epoch), "%v has not kept what it did not replay", n)
			g.Demand(!g.SetAside(n, applied, record.Epoch), "%v has set aside what was not lost", n)
		}
	})
}
