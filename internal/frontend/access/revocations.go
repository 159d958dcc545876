package access

import (
	"context"
	"errors"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// A replica enforces the newest revocation list that it has seen, whether in the group's state,
// among its credentials, or submitted by an operator. The replicated state only distributes the
// list.
//
// Invariant: the state holds the newest list that any replica knows.
// Restored: each replica looks every syncInterval, and replaces a list that is older
// than its own or not signed. So a reset that loses a revocation undoes it only if
// every replica has lost its memory too, and none has the list installed.
const syncInterval = 250 * time.Millisecond

// storedList is what the group's state held at the last look.
type storedList struct {
	version []byte
	number  uint64
	// looks counts calls of sync. Every sixteenth call verifies everything again.
	looks uint8
}

// Ready returns nil, or why every client would be refused.
func (ctl *Controller) Ready() error {
	if ctl != nil && !ctl.informed.Load() {
		return errUninformed
	}
	return nil
}

func (ctl *Controller) followRevocations(ctx context.Context, group backend.Backend) {
	for pause := time.Duration(0); sleep(ctx, pause); {
		if pause = syncInterval; ctl.sync(group) != nil {
			pause /= 5
		}
	}
}

// Revoke adopts a signed list if it is the newest, has the group store it, and returns the newest
// list. Submitting a list needs no rights, because its signature is the authority.
func (c *Caller) Revoke(group backend.Backend, signed []byte) (newest []byte, err error) {
	if c.controller == nil || c.controller.config.Authority == nil {
		return nil, errors.New("this replica serves plain text, and knows no certificates")
	}
	if len(signed) == 0 {
		// The list names other clients.
		if err := c.MayAll(); err != nil {
			return nil, err
		}
	} else if _, err := c.controller.adopt(signed); err != nil {
		return nil, err
	}
	if err := c.controller.sync(group); err != nil || c.MayAll() != nil {
		return nil, err
	}
	return c.controller.revocations.Load().Signed, nil
}

// adopt verifies a signed list, enforces it if it is the newest, and returns its number.
func (ctl *Controller) adopt(signed []byte) (uint64, error) {
	list, err := rights.OpenRevocations(signed, ctl.config.Authority)
	if err != nil {
		return 0, err
	}
	number := list.Number()
	for own := ctl.revocations.Load(); number > own.Number(); own = ctl.revocations.Load() {
		if ctl.revocations.CompareAndSwap(own, list) {
			for _, c := range ctl.list() {
				if b := c.badge.Load(); b != nil {
					b.obey(list)
				}
			}
		}
	}
	return number, nil
}

// sync returns nil once this replica and the group's state have the same list.
func (ctl *Controller) sync(group backend.Backend) error {
	ctl.syncing.Lock()
	defer ctl.syncing.Unlock()
	if ctl.stored.looks%16 == 0 {
		ctl.refresh()
		ctl.stored = storedList{}
	}
	ctl.stored.looks++
	request := &pb.RevocationsRequest{Seen: ctl.stored.version}
	for range 4 {
		response, err := ask(group, request)
		if err != nil {
			return err
		}
		if string(response.GetVersion()) != string(ctl.stored.version) {
			ctl.stored.version = append([]byte(nil), response.GetVersion()...)
			ctl.stored.number, _ = ctl.adopt(response.GetList()) // one that is forged counts as empty
		}
		if ctl.revocations.Load().Number() > ctl.stored.number {
			ctl.refresh()
		}
		ctl.informed.Store(true)
		own := ctl.revocations.Load()
		if own.Number() <= ctl.stored.number {
			return nil
		}
		request = &pb.RevocationsRequest{Seen: ctl.stored.version, Replacement: own.Signed}
	}
	return errors.New("the list of revoked certificates keeps changing")
}

// refresh verifies the list in memory, where it may have been corrupted, and reads the installed one.
func (ctl *Controller) refresh() {
	own := ctl.revocations.Load()
	list, err := rights.OpenRevocations(own.Signed, ctl.config.Authority)
	if err != nil {
		list = new(rights.Revocations)
		ctl.informed.Store(false)
	}
	ctl.revocations.CompareAndSwap(own, list)
	if ctl.config.Installed != nil {
		_, _ = ctl.adopt(ctl.config.Installed()) // it may be half written, and is read again
	}
}

func ask(group backend.Backend, request *pb.RevocationsRequest) (*pb.RevocationsResponse, error) {
	response, err := backend.Ask(context.Background(), group, &pb.Request{Op: &pb.Request_Revocations{Revocations: request}})
	if err != nil {
		return nil, err
	}
	return response.GetRevocations(), response.Err()
}
