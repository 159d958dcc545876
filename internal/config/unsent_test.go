package config

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/config/rights"
)

func TestAFailedRevocationIsDroppedOnlyForOneThatDoesItsJob(t *testing.T) {
	dir, _ := mustInit(t, Plan{Replicas: 1})
	a, err := OpenAuthority(dir)
	check(t, err)
	// Each revocation spares one of three certificates, of which the last is another copy's, or else none.
	const first, latest, theirs, none = 0, 1, 2, 3
	for name, c := range map[string]struct {
		failed, stored int
		dropped        bool
	}{
		"both-outright":            {none, none, true},
		"both-old":                 {latest, theirs, true},
		"old-then-outright":        {latest, none, true},
		"the-stolen-one-is-spared": {none, latest, false},
		"a-later-one-is-spared":    {none, theirs, false},
		"the-old-one-is-spared":    {latest, first, false},
	} {
		var ids [3]rights.Identity
		for i := range 2 {
			ids[i], err = a.Issue(rights.Identity{Name: name})
			check(t, err)
		}
		ids[theirs] = rights.Identity{Name: name, Generation: ids[latest].Generation + 1}
		lines := func(spared int, current bool) map[string]uint64 {
			if spared == none {
				return new(rights.Revocations).All(&ids[latest], current)
			}
			return rights.AllBut(&ids[spared])
		}
		check(t, a.MarkUnsent(name))
		_, err = a.Revoke(lines(c.failed, false))
		check(t, err)
		dropped, err := a.Settle(&rights.Revocations{Below: lines(c.stored, true)})
		check(t, err)
		if (len(dropped) == 1) != c.dropped || a.Unsent(name) == c.dropped {
			t.Errorf("%s: it dropped %v", name, dropped)
		}
	}
}
