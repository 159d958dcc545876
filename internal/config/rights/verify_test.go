package rights

import (
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/config/rights/rightstest"
)

var feeder = Role{Name: "feeder", Match: "rtu-*", Authorities: []string{Own, Outside}, Grant: Grant{Read: []string{"setpoints/"}, Write: []string{"feeder/{name}/"}}}

// utility is a group that trusts a corporation's root, and has the role feeder.
type utility struct {
	testing.TB
	own, corp rightstest.Holder
	list      *Revocations
	now       time.Time
}

func newUtility(t testing.TB) *utility {
	u := &utility{t, rightstest.NewRoot("group"), rightstest.NewRoot("corp"), new(Revocations), time.Now()}
	u.set(true, NewRoot(Outside, u.corp.Chain[0]).Line, feeder.Line())
	return u
}

func (u *utility) set(on bool, switches ...string) {
	lines, key := Union(u.list.Below), rightstest.NewKey()
	for _, line := range switches {
		lines[line] = u.list.Switch(line, on, u.now)
	}
	signed, err := SignRevocations(lines, key)
	if err == nil {
		u.list, err = OpenRevocations(signed.Signed, &key.PublicKey)
	}
	if err != nil {
		u.Fatal(err)
	}
}

func (u *utility) admit(chain ...*x509.Certificate) (Identity, error) {
	own := x509.NewCertPool()
	own.AddCert(u.own.Chain[0])
	credential, err := u.list.Verify(chain, own, u.now)
	if err != nil {
		return Identity{}, err
	}
	return u.list.IdentityOf(credential)
}

func (u *utility) want(wanted error, holders ...rightstest.Holder) {
	u.Helper()
	for i, holder := range holders {
		if _, err := u.admit(holder.Chain...); !errors.Is(err, wanted) {
			u.Errorf("%d, %q, gets %v and not %v", i, holder.Chain[0].Subject.CommonName, err, wanted)
		}
	}
}

func claiming(id Identity) func(*x509.Certificate) {
	return func(c *x509.Certificate) { c.URIs = []*url.URL{id.URI()} }
}

func TestOnlyTheGroupsOwnCertificatesCarryRightsOrBareNames(t *testing.T) {
	u := newUtility(t)
	namesake := rightstest.NewRoot("group")
	u.set(true, NewRoot(Outside, namesake.Chain[0]).Line)
	greedy, modest := Identity{All: true, Generation: 9, Write: []string{""}}, Identity{Name: "rtu-7", Read: []string{"a/"}}
	byRole := func(name string) Identity {
		return Identity{Name: name, Read: []string{"setpoints/"}, Write: []string{"feeder/rtu-7/"}}
	}
	for i, c := range []struct {
		rightstest.Holder
		want Identity
	}{
		{u.corp.Issue("rtu-7", claiming(greedy)), byRole("rtu-7@outside")},
		{namesake.Issue("rtu-7", claiming(greedy)), byRole("rtu-7@outside")},
		{u.corp.Issue("group", rightstest.AsAuthority).Issue("rtu-7", claiming(greedy)), byRole("rtu-7@outside")},
		{u.own.Issue("rtu-7"), byRole("rtu-7")},
		{u.own.Issue("rtu-7", claiming(modest)), modest},
		{u.own.Issue("rtu-7" + PeerSuffix), Identity{Name: "rtu-7" + PeerSuffix}},
	} {
		if got, err := u.admit(c.Chain...); err != nil || !reflect.DeepEqual(got, c.want) {
			t.Errorf("%d gets %+v, %v", i, got, err)
		}
	}
}

func TestAnOddNameGetsNoRole(t *testing.T) {
	u, anybody := newUtility(t), feeder
	u.want(ErrNoRole, u.corp.Issue("laptop-3"), u.corp.Issue("RTU-7"))
	anybody.Match = "*"
	u.set(true, anybody.Line())
	u.want(nil, u.corp.Issue("laptop-3"), u.corp.Issue("rtu-7.grid.example"))
	for _, name := range []string{"", "..", "rtu-7/x", "rtu-7\n", "rtu-7\x00", "rtu-7 ", "rtu-7@own", "rtu-{name}", "rtu-７", "r1 peer", "the authority", strings.Repeat("r", 65)} {
		odd := u.corp.Issue(name)
		u.want(ErrNoRole, odd)
		// A client that is revoked is let in to be told so, and its name would then reach the operator's terminal.
		u.set(true, SerialLine(nil, odd.Chain[0].SerialNumber))
		u.want(ErrNoRole, odd)
	}
}

func TestAPrefixMustCloseItsName(t *testing.T) {
	for prefix, good := range map[string]bool{
		"f/{name}/": true, "f/{name}:{name}/": true, "f/": true, "f/{name}": false, "f/{name}.": false, "f/{name}-a/": false, "f/{name}{name}/": false, "f/{id}/": false,
	} {
		if err := (Grant{Read: []string{prefix}}).Check(); (err == nil) != good {
			t.Errorf("%q: %v", prefix, err)
		}
	}
}

func TestRootsAndRolesBelongToAnAuthority(t *testing.T) {
	u, next, vendor := newUtility(t), rightstest.NewRoot("corp"), rightstest.NewRoot("vendor")
	old, renewed, foreign := u.corp.Issue("rtu-7"), next.Issue("rtu-7"), vendor.Issue("rtu-7")
	u.want(ErrUntrusted, renewed, foreign)
	u.set(true, NewRoot(Outside, next.Chain[0]).Line, NewRoot("vendor", vendor.Chain[0]).Line)
	u.want(nil, old, renewed)
	u.want(ErrNoRole, foreign)

	earlier := u.list
	u.set(false, NewRoot(Outside, u.corp.Chain[0]).Line)
	u.list, _ = earlier.Merge(u.list)
	u.want(ErrUntrusted, old)
	u.want(nil, renewed)
	u.set(true, NewRoot(Outside, u.corp.Chain[0]).Line)
	u.want(nil, old)
}

func TestIntermediates(t *testing.T) {
	u := newUtility(t)
	issuing := u.corp.Issue("policy", rightstest.AsAuthority).Issue("issuing", rightstest.AsAuthority)
	chain := issuing.Issue("rtu-7").Chain
	for _, sent := range [][]*x509.Certificate{chain, chain[:3], {chain[0], chain[3], chain[2], chain[1]}} {
		u.want(nil, rightstest.Holder{Chain: sent})
	}
	bare := rightstest.Holder{Chain: chain[:1]}
	forged := rightstest.NewRoot("corp").Issue("issuing", rightstest.AsAuthority).Issue("rtu-7")
	u.want(ErrUntrusted, bare, u.corp.Issue("rtu-7").Issue("rtu-8"), forged, rightstest.Holder{Chain: slices.Concat(forged.Chain[:1], chain)})
	if vouched := u.list.vouchedFor(forged.Chain); len(vouched) > 0 {
		t.Error("it would compute with a stranger's key")
	}
	u.set(true, NewRoot(Outside, issuing.Chain[0]).Line)
	u.want(nil, bare)
	web := u.corp.Issue("rtu-7", func(c *x509.Certificate) { c.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth} })
	if _, err := u.admit(web.Chain...); err == nil {
		t.Error("a server's certificate is taken for a client's")
	}
}

func TestRevokingAnIntermediateReachesATrustedOneBelowIt(t *testing.T) {
	u := newUtility(t)
	policy := u.corp.Issue("policy", rightstest.AsAuthority)
	issuing := policy.Issue("issuing", rightstest.AsAuthority)
	device := issuing.Issue("rtu-7")
	u.set(true, NewRoot(Outside, issuing.Chain[0]).Line)
	u.want(nil, device)
	u.set(true, SerialLine(policy.Chain[0].RawIssuer, policy.Chain[0].SerialNumber))
	u.want(ErrRevoked, device)
	for _, trusted := range []bool{true, false} {
		u.set(trusted, NewRoot(Outside, policy.Chain[0]).Line)
		u.want(ErrRevoked, device, rightstest.Holder{Chain: device.Chain[:1]})
	}
	u.want(nil, u.corp.Issue("rtu-8"))
}

func TestKnownBugARevokedIntermediateThatWasNeverTrustedCanBeLeftOut(t *testing.T) {
	u := newUtility(t)
	policy := u.corp.Issue("policy", rightstest.AsAuthority)
	issuing := policy.Issue("issuing", rightstest.AsAuthority)
	u.set(true, NewRoot(Outside, issuing.Chain[0]).Line, SerialLine(policy.Chain[0].RawIssuer, policy.Chain[0].SerialNumber))
	var wrong error
	if _, err := u.admit(issuing.Issue("rtu-7").Chain[0]); err == nil {
		wrong = errors.New("a device that descends from a revoked intermediate is served")
	}
	knownbug.Shows(t, wrong)
}

func TestARemovedAuthorityDoesNotPassForTheOneAboveIt(t *testing.T) {
	for authority, want := range map[string]error{"vendor": ErrUntrusted, Outside: nil} {
		u := newUtility(t)
		issuing := u.corp.Issue("issuing", rightstest.AsAuthority)
		u.set(true, NewRoot(authority, issuing.Chain[0]).Line)
		u.set(false, NewRoot(authority, issuing.Chain[0]).Line)
		u.want(want, issuing.Issue("rtu-7"))
	}
}

func TestARenewedIntermediateStaysItsAuthoritys(t *testing.T) {
	u := newUtility(t)
	issuing := u.corp.Issue("issuing", rightstest.AsAuthority)
	renewed := rightstest.Holder{Chain: []*x509.Certificate{issuing.Issue("rtu-7").Chain[0], u.corp.Renew(issuing).Chain[0]}}
	u.set(true, NewRoot("vendor", issuing.Chain[0]).Line)
	u.want(ErrNoRole, renewed)
	u.set(true, BarLine("rtu-7@vendor"))
	u.want(ErrRevoked, renewed)
	u.set(false, NewRoot("vendor", issuing.Chain[0]).Line)
	u.want(ErrUntrusted, renewed)
	u.want(nil, u.corp.Issue("rtu-7"), u.corp.Issue("issuing", rightstest.AsAuthority).Issue("rtu-7"))
}

// Authorities that count their serial numbers give the same ones.
func TestASerialNumberRevokesNoMoreThanIsMeant(t *testing.T) {
	u, serial := newUtility(t), big.NewInt(0x1000)
	first := func(c *x509.Certificate) { c.SerialNumber = serial }
	north, south := u.corp.Issue("north", rightstest.AsAuthority, first), u.corp.Issue("south", rightstest.AsAuthority)
	stolen, sibling, cousin := north.Issue("rtu-1", first), north.Issue("rtu-2"), south.Issue("rtu-3", first)
	u.set(true, SerialLine(north.Chain[0].RawSubject, serial))
	u.want(ErrRevoked, stolen)
	u.want(nil, sibling, cousin)
	u.set(true, SerialLine(nil, serial))
	u.want(ErrRevoked, cousin)
	u.want(nil, sibling)
	u.set(true, SerialLine(u.corp.Chain[0].RawSubject, serial))
	u.want(ErrRevoked, sibling)
	u.set(true, SerialLine(nil, south.Chain[0].SerialNumber)) // which is random
	u.want(ErrRevoked, south.Issue("rtu-4"))
}

func TestDates(t *testing.T) {
	u := newUtility(t)
	later := func(c *x509.Certificate) { c.NotBefore = time.Now().AddDate(0, 0, 1) }
	ended := func(c *x509.Certificate) { c.NotAfter = time.Now().Add(-time.Minute) }
	u.want(ErrExpired, u.corp.Issue("rtu-7", later), u.corp.Issue("rtu-7", ended), u.own.Issue("rtu-7", ended), u.corp.Issue("old", rightstest.AsAuthority, ended).Issue("rtu-7"))
	u.want(nil, u.own.Issue("rtu-7", later))

	good := []rightstest.Holder{u.own.Issue("rtu-7"), u.corp.Issue("issuing", rightstest.AsAuthority).Issue("rtu-7")}
	u.now = time.Now().AddDate(10, 0, 0)
	u.want(ErrExpired, good...)
	for _, u.now = range []time.Time{time.Unix(0, 0), time.Now().AddDate(0, -1, 0), time.Now()} {
		u.want(nil, good...)
	}
}

func TestRotInARoleOrACredentialGivesNoRights(t *testing.T) {
	u := newUtility(t)
	device := u.own.Issue("rtu-7")
	credential := OwnCredential(device.Chain[0])
	credential.Name = "rtu-6"
	if id, err := u.list.IdentityOf(credential); err == nil {
		t.Errorf("a rotten credential gets %+v", id)
	}
	u.list.policy.Roles[0].Write[0] = "f"
	u.want(errCorrupt, device)
	u.list, _ = u.list.Reread()
	u.want(nil, device)
}

func TestTheListHoldsAWholeFleet(t *testing.T) {
	for kind, revoke := range map[string]func(string, int) map[string]uint64{
		"own names": func(name string, _ int) map[string]uint64 {
			return new(Revocations).All(&Identity{Name: name, Generation: 1 << 40}, true)
		},
		"outside names": func(name string, _ int) map[string]uint64 { return map[string]uint64{BarLine(name): 1} },
		"serials": func(_ string, i int) map[string]uint64 {
			return map[string]uint64{SerialLine(nil, big.NewInt(int64(i))): 1}
		},
	} {
		lines := map[string]uint64{}
		for i := range 150_000 {
			maps.Copy(lines, revoke(fmt.Sprintf("%064d", i), i))
		}
		if list, err := SignRevocations(lines, rightstest.NewKey()); err != nil || len(lines) != 150_000 || !list.HasRoom() {
			t.Errorf("%d %s: %v", len(lines), kind, err)
		}
	}
}

func BenchmarkAdmit(b *testing.B) {
	u, own := newUtility(b), x509.NewCertPool()
	own.AddCert(u.own.Chain[0])
	for name, holder := range map[string]rightstest.Holder{
		"own":          u.own.Issue("rtu-7", claiming(Identity{Write: []string{"a/"}})),
		"own by role":  u.own.Issue("rtu-7"),
		"outside":      u.corp.Issue("rtu-7"),
		"intermediate": u.corp.Issue("issuing", rightstest.AsAuthority).Issue("rtu-7"),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				u.list.Issuers(own)
				credential, _ := u.list.Verify(holder.Chain, own, u.now)
				u.list.IdentityOf(credential)
			}
		})
	}
	b.Run("only the signature", func(b *testing.B) {
		for leaf := u.own.Issue("rtu-7").Chain[0]; b.Loop(); {
			leaf.Verify(forClient(own, nil, u.now))
		}
	})
}
