package access

import (
	"bytes"
	"context"
	"crypto/elliptic"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/corrupt"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// A replica enforces every revocation list that it has seen, whether in the group's state, among
// its credentials, on its own disks, or submitted by an operator. The replicated state only
// distributes the list.
//
// Invariant: the state's list covers every replica's.
// Restored: each replica looks every lookInterval, and replaces a list that does not cover
// its own or is not signed. So a reset that loses a revocation undoes it only if
// every replica has lost its memory and its disks too, and none has the list installed.
// A merged list that is too large to store waits for the authority, which reads it and signs all of it as one.
const (
	lookInterval = 125 * time.Millisecond
	// One look in so many reads everything again.
	looksPerRefresh = 15
	// keepInterval is how often the copies on disk are checked.
	keepInterval = 2 * time.Second
)

// storedList is what the group's state held at the last look.
type storedList struct {
	version []byte
	list    *rights.Revocations
}

// Ready returns nil, or why every client would be refused.
func (ctl *Controller) Ready() error {
	switch {
	case ctl == nil:
	case !ctl.informed.Load():
		return errUninformed
	case !ctl.lookedWithin(lookTrusted + longestHold):
		return backend.ErrOutOfTouch
	}
	return nil
}

// followRevocations begins each look whether or not the last has ended. A look then takes the way
// that clients' requests take at that moment, as when a replica that is behind forwards them.
func (ctl *Controller) followRevocations(ctx context.Context, group backend.Backend) {
	var running sync.WaitGroup
	ctl.ReadKept()
	running.Go(func() { ctl.keepRevocations(ctx) })
	var seen atomic.Uint64 // the progress before the last good look
	for pause := time.Duration(0); sleep(ctx, pause); pause = lookInterval {
		progress := ctl.progress()
		if progress != 0 && progress == seen.Load() && ctl.skipLook() {
			continue
		}
		running.Go(func() {
			if ctl.look(group) != nil {
				return
			}
			if seen.Store(progress); ctl.spreading.TryLock() {
				defer ctl.spreading.Unlock()
				_ = ctl.spread(group) // The next look tries again.
			}
		})
		ctl.held.refuse(longestHold, backend.ErrOutOfTouch)
	}
	ctl.held.close()
	running.Wait()
}

func (ctl *Controller) progress() uint64 {
	if ctl.config.Progress == nil {
		return 0
	}
	return ctl.config.Progress()
}

// skipLook counts a look as made, unless requests would then be held, or it is the one that reads everything.
// Only an entry can change the group's list, and each look costs an idle group two frames on every link.
func (ctl *Controller) skipLook() bool {
	skip := ctl.lookedWithin(lookTrusted-lookInterval*3/2) && ctl.looks.Load()%looksPerRefresh != 0
	if skip {
		ctl.looks.Add(1)
	}
	return skip
}

// keepRevocations has a goroutine of its own, so that a slow disk holds up no client.
func (ctl *Controller) keepRevocations(ctx context.Context) {
	for ctl.config.Keep != nil && ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-ctl.adopted:
		case <-time.After(keepInterval):
		}
		ctl.ReadKept()
		if own := ctl.revocations.Load(); own.Intact() {
			ctl.config.Keep(own.Signed)
		}
	}
}

// Revocations returns the list that this replica enforces.
func (ctl *Controller) Revocations() *rights.Revocations { return ctl.revocations.Load() }

// Installed reports whether this replica's credentials have all that its list says of replicas.
func (c *Caller) Installed() bool {
	ctl := c.controller
	return ctl != nil && ctl.config.Lasts != nil && ctl.config.Lasts(ctl.Revocations())
}

// ReadKept adopts the lists on the replica's own disks. Run does that too.
func (ctl *Controller) ReadKept() {
	if ctl.config.Kept != nil {
		for _, signed := range ctl.config.Kept() {
			ctl.adoptIfSigned(signed)
		}
	}
}

// ErrUnstored means that this replica obeys a list, which the group may not have stored.
var ErrUnstored = errors.New("the group has not stored the list")

var errTooLarge = errors.New("merged with another copy's, the list is too large to store")

// Revoke adopts a signed list, has the group store it, and returns all that is now revoked.
// Given none, it may return a list that is [rights.Revocations.TooLarge], which covers the group's but is not stored.
// Submitting a list needs no rights, because its signature is the authority.
func (c *Caller) Revoke(group backend.Backend, signed []byte) (newest []byte, err error) {
	if c.controller == nil || c.controller.config.Authority == nil {
		return nil, errors.New("this replica serves plain text, and knows no certificates")
	}
	if len(signed) == 0 {
		// The list names other clients.
		if err := c.MayAll(); err != nil {
			return nil, err
		}
	} else if list, err := rights.OpenRevocations(signed, c.controller.config.Authority); err != nil {
		return nil, err
	} else if err := c.controller.adopt(list); err != nil {
		return nil, err
	}
	err = c.controller.sync(group)
	own := c.controller.revocations.Load()
	if err != nil && len(signed) > 0 {
		return nil, fmt.Errorf("%w: %w", ErrUnstored, err)
	}
	// That error comes only after a look has succeeded.
	readable := err == nil || errors.Is(err, errTooLarge) && own.TooLarge()
	if !readable || c.MayAll() != nil {
		return nil, err
	}
	return own.Signed, nil
}

// open verifies a list that is unlikely to be forged. Go's P-256 reads a large table, in which a
// flipped bit fails some good signatures. So a failure is tried again with the generic curve.
func (ctl *Controller) open(signed []byte) (*rights.Revocations, error) {
	if own := ctl.revocations.Load(); own.Intact() && bytes.Equal(signed, own.Signed) {
		return own, nil
	}
	list, err := rights.OpenRevocations(signed, ctl.config.Authority)
	if err == nil {
		return list, nil
	}
	if _, err := ctl.config.Authority.Bytes(); err != nil {
		panic(corrupt.MemoryError("the authority's key is corrupt")) // Only a new worker reads it again.
	}
	generic := *ctl.config.Authority
	generic.Curve = new(*elliptic.P256().Params())
	return rights.OpenRevocations(signed, &generic)
}

// adoptIfSigned is for a file, which may be damaged or half written, and is read again. It reports whether the file is obeyed.
func (ctl *Controller) adoptIfSigned(signed []byte) bool {
	list, err := ctl.open(signed)
	return err == nil && ctl.adopt(list) == nil
}

// adopt enforces a list, as well as all earlier ones.
func (ctl *Controller) adopt(list *rights.Revocations) error {
	// One that is too large gives way even to a list that revokes no more.
	shortens := func(own *rights.Revocations) bool { return own.TooLarge() && !list.TooLarge() && list.Covers(own) }
	for own := ctl.revocations.Load(); !own.Covers(list) || shortens(own); own = ctl.revocations.Load() {
		merged, err := own.Merge(list)
		if err != nil {
			return err
		}
		if !ctl.revocations.CompareAndSwap(own, merged) {
			continue
		}
		for _, c := range ctl.list() {
			_ = c.obey() // which tells the caller
		}
		select {
		case ctl.adopted <- struct{}{}:
		default:
		}
		break
	}
	return nil
}

// sync returns nil once this replica and the group's state have the same list.
func (ctl *Controller) sync(group backend.Backend) error {
	if err := ctl.look(group); err != nil {
		return err
	}
	ctl.spreading.Lock()
	defer ctl.spreading.Unlock()
	return ctl.spread(group)
}

// look reads the group's list, and lets go of the requests that were held for that.
func (ctl *Controller) look(group backend.Backend) error {
	began, request := time.Now(), new(pb.RevocationsRequest)
	whole := ctl.looks.Add(1)%looksPerRefresh == 1
	if whole {
		ctl.refresh()
	}
	if !whole || ctl.config.Gateway != nil { // whose link may be thin, and which the group's list does not depend on
		request.Seen = ctl.lastStored().version
	}
	err := ctl.exchange(group, request)
	if err == nil {
		ctl.noteLook(began)
	} else if errors.Is(err, backend.ErrRefused) {
		ctl.held.refuse(0, err)
	}
	return err
}

// spread replaces the group's list unless that covers this replica's.
func (ctl *Controller) spread(group backend.Backend) error {
	covered := func(stored storedList) bool { return stored.list != nil && stored.list.Covers(ctl.revocations.Load()) }
	for range 4 {
		if covered(ctl.lastStored()) {
			return nil
		}
		if ctl.revocations.Load().TooLarge() {
			return errTooLarge
		}
		ctl.refresh()
		request := &pb.RevocationsRequest{Seen: ctl.lastStored().version, Replacement: ctl.revocations.Load().Signed}
		if err := ctl.exchange(group, request); err != nil {
			return err
		}
	}
	return errors.New("the list of revoked certificates keeps changing")
}

func (ctl *Controller) lastStored() storedList {
	ctl.storing.Lock()
	defer ctl.storing.Unlock()
	return ctl.stored
}

// exchange makes a request of the group, and adopts the list in the response if there is one.
func (ctl *Controller) exchange(group backend.Backend, request *pb.RevocationsRequest) error {
	response, err := ask(group, request)
	if err != nil || len(response.GetList()) == 0 && len(response.GetVersion()) > 0 {
		return err
	}
	ctl.storing.Lock()
	defer ctl.storing.Unlock()
	list, err := ctl.open(response.GetList())
	if err != nil {
		list = new(rights.Revocations) // One that is forged counts as empty.
	}
	if err := ctl.adopt(list); err != nil {
		return err
	}
	ctl.stored = storedList{bytes.Clone(response.GetVersion()), list}
	ctl.informed.Store(true)
	return nil
}

// refresh mends the list in memory, where it may have been corrupted, and reads the installed one.
func (ctl *Controller) refresh() {
	ctl.storing.Lock()
	defer ctl.storing.Unlock()
	own := ctl.revocations.Load()
	list, err := own.Reread()
	if err != nil {
		// Nobody is served until the group's list has been read again.
		ctl.informed.Store(false)
		list, ctl.stored, ctl.installed = new(rights.Revocations), storedList{}, nil
	}
	ctl.revocations.CompareAndSwap(own, list)
	if ctl.config.Installed == nil {
		return
	}
	if signed := ctl.config.Installed(); !bytes.Equal(signed, ctl.installed) && ctl.adoptIfSigned(signed) {
		ctl.installed = signed
	}
}

func ask(group backend.Backend, request *pb.RevocationsRequest) (*pb.RevocationsResponse, error) {
	response, err := backend.Ask(context.Background(), backend.Urgent{Backend: group}, &pb.Request{Op: &pb.Request_Revocations{Revocations: request}})
	if err != nil {
		return nil, err
	}
	return response.GetRevocations(), response.Err()
}
