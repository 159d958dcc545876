package access

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// The reasons for which a badge's life ends. After all but the first, the client should connect again.
var (
	ErrRevoked  = backend.Refuse(backend.ErrCertificate, rights.ErrRevoked)
	errExpired  = backend.Refuse(backend.ErrCertificate, rights.ErrExpired)
	errNarrowed = backend.Refuse(backend.ErrCertificate, errors.New("the client's rights have changed"))
)

// badge is the identity and the rights that the list gives to a verified certificate.
type badge struct {
	rights.Identity
	owner kvapi.Owner
	// expires is in seconds since 1970.
	expires  int64
	checksum uint64
	*admission
}

// admission is what a caller's badges share, since wider rights take a new one.
type admission struct {
	credential *rights.Credential
	// life ends when the certificate is revoked, expires or loses a right.
	life context.Context
	end  context.CancelCauseFunc
	// warned is set once a review has seen that. Only review uses it.
	warned bool
}

func (a *admission) badgeFor(id rights.Identity) *badge {
	b := &badge{Identity: id, owner: kvapi.OwnerOf(id.Name), expires: a.credential.Expires.Unix(), admission: a}
	if b.All {
		b.owner = b.owner.WithAllRights()
	}
	b.checksum = b.sum()
	return b
}

func (b *badge) sum() uint64 { return checksum.OfNumbers(b.Sum(), uint64(b.owner), uint64(b.expires)) }

// sound is true of no badge, too.
func (b *badge) sound() bool { return b == nil || b.sum() == b.checksum }

// Verify checks the certificates that a client has sent, by the group's clock.
func (ctl *Controller) Verify(sent []*x509.Certificate, own *x509.CertPool) (*rights.Credential, error) {
	return ctl.Revocations().Verify(sent, own, ctl.config.Now())
}

// Identify gives the caller the rights of a credential whose key it has shown. It returns why it has none.
func (c *Caller) Identify(credential *rights.Credential) error {
	a := &admission{credential: credential}
	a.life, a.end = context.WithCancelCause(context.Background())
	c.controller.mutex.Lock()
	c.join(credential.Name)
	c.controller.mutex.Unlock()
	// Store the badge before reading the list. adopt stores a new list before it reads the badges,
	// so no revocation is missed.
	c.badge.Store(a.badgeFor(credential.Identity))
	return c.obey()
}

// obey makes the caller's rights those of the present list. A watch is judged only when it
// begins, so a caller that loses any right loses its connection.
func (c *Caller) obey() error {
	c.obeying.Lock()
	defer c.obeying.Unlock()
	b := c.badge.Load()
	if b == nil {
		return nil
	}
	id, err := c.controller.Revocations().IdentityOf(b.credential)
	switch gateway := c.controller.config.Gateway; {
	case err == rights.ErrRevoked:
		b.end(ErrRevoked)
	case err == nil && gateway != nil && !gateway.SpeaksFor(b.Name):
		err = fmt.Errorf("%w: %s may speak for %q, and not for %s", ErrOtherGateway, gateway.Name, gateway.For, b.Name)
		b.end(err)
	case err != nil || !id.Includes(&b.Identity):
		b.end(errNarrowed)
	case !b.Includes(&id):
		c.badge.Store(b.badgeFor(id))
	}
	c.controller.pressIfEnding(b, c.controller.config.Now())
	return err
}

// pressIfEnding has the next review made on time, if it may have to close the badge's connection.
func (ctl *Controller) pressIfEnding(b *badge, now time.Time) {
	if b != nil && (b.life.Err() != nil || b.expires-now.Unix() <= expiresSoon) {
		ctl.rounds.pressing.Store(true)
	}
}

// outlived reports whether the badge's connection is to be closed. That waits for one more review, so that the client receives the error.
func (b *badge) outlived(now time.Time) bool {
	if b == nil {
		return false
	}
	if now.Unix() > b.expires {
		b.end(errExpired)
	}
	warned := b.warned
	b.warned = b.life.Err() != nil
	return warned && b.warned
}

// OnRevoked arranges for a long-lived call to be cancelled when the badge's life ends, and for the same cause.
func (c *Caller) OnRevoked(cancel context.CancelCauseFunc) (detach func() bool) {
	b := c.badge.Load()
	if b == nil {
		return func() bool { return false }
	}
	return context.AfterFunc(b.life, func() { cancel(context.Cause(b.life)) })
}

// Ended returns nil, or why the caller's badge will never serve again.
func (c *Caller) Ended() error {
	if b := c.badge.Load(); b != nil {
		return context.Cause(b.life)
	}
	return nil
}

// Certificates describes the certificate of each connection.
func (ctl *Controller) Certificates() (all []rights.Listing) {
	list, now := ctl.Revocations(), ctl.config.Now()
	for _, c := range ctl.list() {
		if b := c.badge.Load(); b != nil {
			all = append(all, list.Describe(b.credential, now))
		}
	}
	return all
}

// Expiring counts the connections whose certificates should have been renewed.
func (ctl *Controller) Expiring() (count int) {
	now := ctl.config.Now()
	for _, c := range ctl.list() {
		if b := c.badge.Load(); b != nil && now.After(b.credential.Due) {
			count++
		}
	}
	return count
}
