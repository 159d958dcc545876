package config

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/config/rights"
)

func TestAFailedRevocationStaysMarkedUntilTheGroupHasIt(t *testing.T) {
	dir, _ := mustInit(t, Plan{Replicas: 1})
	a, err := OpenAuthority(dir)
	check(t, err)
	stolen, err := a.Issue(rights.Identity{Name: "meter"})
	check(t, err)
	check(t, a.MarkUnsent("meter"))
	own, err := a.Revoke(new(rights.Revocations).All(&stolen, false))
	check(t, err)
	for name, theirs := range map[string]*rights.Revocations{"none": {}, "one that spares it": {Below: rights.AllBut(&stolen)}} {
		check(t, a.Settle(theirs))
		list, err := a.Revocations()
		if check(t, err); !a.Unsent("meter") || !list.Revokes(&stolen) {
			t.Errorf("the group has %s, and the revocation is unmarked or dropped", name)
		}
	}
	if check(t, a.Settle(own)); a.Unsent("meter") {
		t.Error("the group has the revocation, and it is still marked")
	}
}
