package sim

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

func TestMajorityWithTheSameFlipHeedsADissenter(t *testing.T) {
	for _, size := range []int{3, 9} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			variants(t, Options{Replicas: size}, map[string]bool{"idle": false, "busy": true}, func(g *stage, busy bool) {
				g.AllowResets()
				puts, forged := g.Fill(), g.some(g.majority())
				g.ForgeState(forged, func(_ int, s *merkle.Store) { s.Delete([]byte("k" + puts[0].key)) })
				if g.put(forged[0], "breaker/7"); busy {
					g.KeepWriting()
				}
				g.Run(3 * time.Second)
				g.ConvergesWithin(bound)
				g.checker.judgeFrom = g.now
				g.Reads(puts...)
				g.ResetOnce()
			})
		})
	}
}

func TestGroupOfOneFindsAFlipWhileItAppliesAnEntry(t *testing.T) {
	inRun := func(run int) func(*stage, func(*merkle.Store)) {
		return func(g *stage, flip func(*merkle.Store)) {
			owner, runs := g.nodes[0].stateMachine(), 0
			find[kv.Machine](owner).OnWrite = func(bool) {
				if runs++; runs == run {
					flip(find[merkle.Store](owner))
				}
			}
		}
	}
	variants(t, Options{Replicas: 1}, map[string]func(*stage, func(*merkle.Store)){
		"as it begins": func(g *stage, flip func(*merkle.Store)) {
			g.ForgeState(g.nodes, func(_ int, s *merkle.Store) { flip(s) })
		},
		"in the first run":  inRun(1),
		"in the second run": inRun(2),
	}, func(g *stage, aim func(*stage, func(*merkle.Store))) {
		g.AllowResets()
		puts, flipped := g.Fill(), false
		aim(g, func(s *merkle.Store) {
			if !flipped {
				s.Delete([]byte("k" + puts[0].key))
			}
			flipped = true
		})
		g.put(g.nodes[0], "breaker/7")
		g.Run(time.Second)
		g.ConvergesWithin(bound)
		g.Demand(flipped, "nothing flipped")
		g.Reads(puts...)
		g.KeptItsEpoch()
	})
}

// An undo takes back only what was written, so the second run meets this flip too.
func TestGroupOfOneFindsAFlipBesideWhatItsFirstRunWrites(t *testing.T) {
	tell(t, Options{Replicas: 1}, func(g *stage) {
		g.AllowResets()
		puts, flipped, owner := g.Fill(), false, g.nodes[0].stateMachine()
		find[kv.Machine](owner).OnWrite = func(bool) {
			if s, key := find[merkle.Store](owner), "k"+puts[0].key; !flipped {
				s.Put([]byte(key+"\x00"), nil)
				value, _ := s.Get([]byte(key))
				value[len(value)-1] ^= 1
				s.Delete([]byte(key + "\x00"))
			}
			flipped = true
		}
		g.put(g.nodes[0], "breaker/7")
		g.Run(time.Second)
		g.ConvergesWithin(bound)
		g.Demand(flipped, "nothing flipped")
		g.Reads(puts...)
		g.KeptItsEpoch()
	})
}

// The replay runs on a few entries before it is stopped, and one of those orders a checkpoint. A load from that would never meet the seal again.
func TestAReplayThatASealRefutesMakesNoBase(t *testing.T) {
	// The next replay races that checkpoint, so the story is told at several moments.
	moments := map[string]int{"0s": 0, "0.1s": 1, "0.2s": 2, "0.3s": 3, "0.4s": 4, "0.5s": 5}
	variants(t, Options{Replicas: 3}, moments, func(g *stage, tenths int) {
		g.Run(time.Duration(tenths) * 100 * time.Millisecond)
		puts, cast := g.Fill(), g.Cast()
		g.AllowResets()
		forged, leader := cast[:2], cast[0]
		g.CutOff(cast[2])
		g.ForgeAway(forged, puts[0])
		g.Run(time.Second)
		for _, n := range forged {
			n.toil.apply = time.Hour
		}
		for ordered := g.Mark(leader).Head.Saving; g.Mark(leader).Head.Saving == ordered; g.Run(50 * time.Millisecond) {
			g.Demand(g.now < time.Minute, "no checkpoint is ordered")
			large := &pb.PutRequest{Key: []byte("large"), Value: make([]byte, 12<<10)}
			g.begin(leader, &operation{key: "large", value: "large"}, &pb.Request{Op: &pb.Request_Put{Put: large}})
		}
		g.Run(200 * time.Millisecond)
		for _, n := range forged {
			n.toil, n.scheduled = toil{}, [replica.Actors]bool{}
		}
		restartProcesses(forged...)
		g.Heal()
		g.Run(3 * time.Second)
		g.ConvergesWithin(bound)
		g.checker.judgeFrom = g.now
		g.Demand(!g.Has(puts[0]) || len(g.Resets()) > 0, "a key that clients saw missing is back within the epoch")
	})
}
