package rights

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// Three copies of the authority, with any clocks, issue and revoke, and now and then learn the group's list.
func TestRevocationsCoverEveryCopyAndAreNeverUndone(t *testing.T) {
	type directory struct {
		list   Revocations
		latest Identity
	}
	add := func(to *Revocations, lines map[string]uint64) {
		for name, generation := range lines {
			to.Below[name] = max(to.Below[name], generation)
		}
	}
	for seed := range uint64(400) {
		random, name := rand.New(rand.NewPCG(seed, 0)), []string{"feeder", "r1" + PeerSuffix}[seed%2]
		group := &Revocations{Below: map[string]uint64{}}
		var copies [3]directory
		for i := range copies {
			copies[i] = directory{Revocations{Below: map[string]uint64{}}, Identity{Name: name}}
		}
		var issued, revoked []Identity
		for step := range 30 {
			c, act := &copies[random.IntN(len(copies))], random.IntN(6)
			if act > 1 {
				c.list.Below = maps.Clone(group.Below)
			}
			switch {
			case act < 4:
				c.latest.Generation = c.list.Next(&c.latest, time.UnixMicro(random.Int64N(1<<52)))
				if issued = append(issued, c.latest); c.list.Revokes(&c.latest) {
					t.Fatalf("seed %d, step %d: it is issued revoked", seed, step)
				}
			case act == 4:
				add(group, c.list.All(&c.latest, true))
				revoked = slices.Clone(issued)
			case group.Covers(&Revocations{Below: AllBut(&c.latest)}): // To run it again changes nothing.
			case c.latest.Generation > 0 && !c.list.Revokes(&c.latest):
				add(group, AllBut(&c.latest))
				revoked = slices.DeleteFunc(slices.Clone(issued), func(id Identity) bool { return id.Generation == c.latest.Generation })
				if group.Revokes(&c.latest) {
					t.Fatalf("seed %d, step %d: the latest was not spared", seed, step)
				}
			case c.latest.Generation > 0: // as a copy does that cannot reach the group
				add(group, AllBut(&c.latest))
			}
			if slices.ContainsFunc(revoked, func(id Identity) bool { return !group.Revokes(&id) }) {
				t.Fatalf("seed %d, step %d: a certificate is good that was to be revoked", seed, step)
			}
		}
	}
}
