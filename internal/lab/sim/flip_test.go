package sim

import (
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// A storm hides what one flip does: the others outvote its replica, and soon all is
// well. Here there is nobody to spare. The disks are sound, so whatever happens to one
// replica's memory must cost nothing but time.
func TestOneFlipInABareMajorityCostsOnlyTime(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, c := range map[string]struct {
		replicas int
		actors   []string
		filled   bool
	}{
		"two of three":  {3, []string{"node", "logWriter", "stateMachine", "checkpointer"}, false},
		"alone":         {1, []string{"node", "logWriter", "stateMachine"}, false},
		"a lone keeper": {1, []string{"checkpointer"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, Options{Replicas: c.replicas}, func(g *stage) {
				var puts []*operation
				if c.filled {
					puts = g.Fill()
				}
				cast := g.Cast()
				present := cast[:g.majority()]
				victim := pick(g.Group, present...)
				g.CutOff(cast[g.majority():]...)
				for _, n := range cast[g.majority():] {
					n.kill()
				}
				g.checker.hurt = seatsOf(victim)
				for range 30 {
					g.load(pick(g.Group, 2*time.Millisecond, busy))
					// Some fields matter only at a start, or in an election.
					if n := pick(g.Group, present...); g.chance(0.2) {
						n.kill()
						n.start()
						g.Run(g.between(0, 1500*time.Millisecond))
					}
					g.Run(g.between(0, 2*protocol.TickInterval))
					if victim.up() {
						g.donors.keep(g.Group, victim.replica)
					}
					g.flip(victim, c.actors)
					g.Run(100 * time.Millisecond)
					g.load(0)
					g.ConvergesWithin(bound)
				}
				_, inDoubt := g.converge()
				g.Demand(!inDoubt, "doubt")
				g.KeptItsEpoch()
				g.Reads(puts...)
			})
		})
	}
}

// flip changes one number, hash or length in a replica's memory, mostly by one bit. Each
// field is as likely as any other, however many of it there are.
func (g *stage) flip(n *node, actors []string) {
	if !n.up() {
		return
	}
	places := map[string][]reflect.Value{}
	for _, actor := range actors {
		placesIn(field(n.replica, actor), actor, places, map[any]bool{})
	}
	name := pick(g.Group, slices.Sorted(maps.Keys(places))...)
	v := pick(g.Group, places[name]...)
	g.tell("fault", "%v has a flip in %s", n, name)
	n.scrambled = true
	switch {
	case g.chance(0.3) && g.damage(v): // zeros, edges, and values that were once right
	case v.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.CanUint():
		v.SetUint(v.Uint() ^ 1<<g.random.IntN(pick(g.Group, 4, v.Type().Bits())))
	case v.CanInt():
		v.SetInt(v.Int() ^ 1<<g.random.IntN(pick(g.Group, 4, v.Type().Bits())))
	case v.Kind() == reflect.Array || isBytes(v) && g.chance(0.8):
		v.Bytes()[g.random.IntN(v.Len())] ^= 1 << g.random.IntN(8)
	default:
		v.SetLen(v.Len() & (v.Len() - 1))
	}
}

// placesIn lists what can be flipped, by the way to it.
func placesIn(v reflect.Value, name string, places map[string][]reflect.Value, seen map[any]bool) {
	switch kind := v.Kind(); {
	case spared(v.Type()) || kind == reflect.Map || kind == reflect.Interface:
	case kind == reflect.Pointer:
		if !v.IsNil() && !seen[v.Interface()] {
			seen[v.Interface()] = true
			placesIn(v.Elem(), name, places, seen)
		}
	case kind == reflect.Struct:
		field := 0
		parts(v, nil, func(part reflect.Value) {
			placesIn(part, name+"."+v.Type().Field(field).Name, places, seen)
			field++
		})
	case kind == reflect.Slice || kind == reflect.Array:
		if v.Len() > 0 && (kind == reflect.Slice || isBytes(v)) {
			places[name] = append(places[name], v)
		}
		for i := 0; i < v.Len() && !isBytes(v); i++ {
			placesIn(v.Index(i), name+"[]", places, seen)
		}
	case kind <= reflect.Uint64:
		places[name] = append(places[name], v)
	}
}
