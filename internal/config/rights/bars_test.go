package rights

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/config/rights/rightstest"
)

func newUtilityOf(t *testing.T, authorities ...string) *utility {
	u, role := newUtility(t), feeder
	role.Authorities = authorities
	u.set(true, role.Line())
	return u
}

func (u *utility) bar(client, authority string, on bool) {
	u.list = &Revocations{Below: Union(u.list.Below, u.list.Bar(client, authority, on))}
	u.set(true)
}

func (u *utility) rename(root rightstest.Holder, from, to string) {
	u.now = u.now.Add(time.Minute)
	u.set(false, NewRoot(from, root.Chain[0]).Line)
	u.set(true, NewRoot(to, root.Chain[0]).Line)
}

func TestARevokedNameOutlivesTheRenamingOfItsAuthority(t *testing.T) {
	u, next := newUtilityOf(t, "corp", "grid"), rightstest.NewRoot("next")
	stolen, later := u.corp.Issue("rtu-7"), next.Issue("rtu-7")
	u.bar("rtu-7", Outside, true)
	u.rename(u.corp, Outside, "corp")
	u.want(ErrRevoked, stolen)
	u.want(nil, u.corp.Issue("rtu-8"))

	u.set(true, NewRoot("corp", next.Chain[0]).Line)
	u.now = u.now.Add(time.Minute)
	u.set(false, NewRoot("corp", u.corp.Chain[0]).Line)
	u.rename(next, "corp", "grid")
	u.want(ErrRevoked, later)
	u.bar("rtu-7", "grid", false)
	u.want(nil, later)
	u.rename(next, "grid", "corp")
	u.bar("rtu-7", "corp", true)
	u.rename(next, "corp", "grid")
	u.want(ErrRevoked, later)
}

func TestAnIntermediateThatGetsItsOwnNameKeepsItsRevokedNamesAndNoLaterOnes(t *testing.T) {
	u := newUtilityOf(t, "vendor")
	vendor := u.corp.Issue("vendor", rightstest.AsAuthority)
	u.bar("rtu-7", Outside, true)
	u.set(true, NewRoot("vendor", vendor.Chain[0]).Line)
	u.want(ErrRevoked, vendor.Issue("rtu-7"))

	u.bar("rtu-7", Outside, false)
	u.bar("rtu-8", Outside, true)
	u.bar("rtu-9", "vendor", true)
	u.want(ErrRevoked, vendor.Issue("rtu-7"), u.corp.Issue("rtu-8"), vendor.Issue("rtu-9"))
	u.want(nil, u.corp.Issue("rtu-7"), vendor.Issue("rtu-8"), u.corp.Issue("rtu-9"))

	// A copy of the directory that has not heard of the vendor revokes and readmits a namesake.
	u.list.Below[BarLine("rtu-9@outside")] = 2
	u.want(ErrRevoked, vendor.Issue("rtu-9"))
}
