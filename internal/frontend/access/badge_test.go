package access

import (
	"context"
	"crypto/x509"
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/config/rights/rightstest"
)

// watching returns a caller with a certificate that has no rights of its own, and the context of one of its watches.
func watching(ctl *Controller, edits ...func(*x509.Certificate)) (*visitor, context.Context) {
	device := enter(ctl, 1)
	device.Identify(rights.OwnCredential(rightstest.NewRoot("group").Issue("rtu-7", edits...).Chain[0]))
	watch, cancel := context.WithCancelCause(context.Background())
	device.OnRevoked(cancel)
	return device, watch
}

func TestWiderRightsKeepAConnectionAndNarrowerOnesEndIt(t *testing.T) {
	withRevoker(t, func(r revoker) {
		told, other := r.replica(Config{}, r.group), r.replica(Config{}, r.group)
		device, watch := watching(other)
		if device.MayWatch([]byte("f/rtu-7/a"), nil) == nil {
			t.Error("it has rights without a role")
		}
		role := rights.Role{Match: "rtu-*", Authorities: []string{rights.Own}, Grant: rights.Grant{Read: []string{"f/{name}/"}}}
		r.revoke(told, map[string]uint64{role.Line(): 1})
		time.Sleep(time.Minute)
		if err := errors.Join(device.MayWatch([]byte("f/rtu-7/a"), nil), watch.Err()); err != nil || device.MayWatch([]byte("f/rtu-70/a"), nil) == nil {
			t.Error("with the role it may not read its own keys, or may read another's: ", err)
		}
		r.revoke(told, map[string]uint64{role.Line(): 2})
		if time.Sleep(2 * lookInterval); context.Cause(watch) != errNarrowed {
			t.Error("without the role its watch has ", context.Cause(watch))
		}
		if time.Sleep(2 * reviewInterval); !device.Closed() {
			t.Error("it is not made to connect again")
		}
	})
}

// The group's clock is a year behind this machine's.
func TestAConnectionEndsWithItsCertificate(t *testing.T) {
	withRevoker(t, func(r revoker) {
		now := func() time.Time { return time.Now().AddDate(-1, 0, 0) }
		ctl := r.replica(Config{Now: now}, r.group)
		device, watch := watching(ctl, func(c *x509.Certificate) { c.NotBefore, c.NotAfter = now(), now().Add(100*time.Second) })
		if time.Sleep(75 * time.Second); ctl.Expiring() != 0 {
			t.Error("it counts as expiring with a quarter of its life left")
		}
		if time.Sleep(20 * time.Second); ctl.Expiring() != 1 || device.Err() != nil {
			t.Error("near its end: ", ctl.Expiring(), device.Err())
		}
		if time.Sleep(7 * time.Second); context.Cause(watch) != errExpired || !device.Closed() {
			t.Error("after its end: ", context.Cause(watch), device.Closed())
		}
	})
}

func TestRotInAnExpiryKeepsNoConnection(t *testing.T) {
	withRevoker(t, func(r revoker) {
		device, _ := watching(r.replica(Config{}, r.group), func(c *x509.Certificate) { c.NotAfter = time.Now().Add(time.Second) })
		device.controller.mutex.Lock()
		device.badge.Load().credential.Expires = time.Now().AddDate(1, 0, 0)
		device.controller.mutex.Unlock()
		if time.Sleep(3 * time.Second); !device.Closed() {
			t.Error("it has outlived its certificate")
		}
	})
}
