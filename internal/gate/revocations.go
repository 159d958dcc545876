package gate

import (
	"context"
	"errors"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/backend"
	"github.com/keelhaul/keelhaul/internal/rights"
)

// A replica obeys the newest list that it has seen: in the group's state, among its
// credentials, or in an operator's hand. The state is only how the list gets around.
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
	// looks counts up to the next time that all is verified afresh.
	looks uint8
}

// Ready returns nil, or why every client would be refused.
func (g *Gate) Ready() error {
	if g != nil && !g.informed.Load() {
		return errUninformed
	}
	return nil
}

func (g *Gate) followRevocations(ctx context.Context, group backend.Backend) {
	for pause := time.Duration(0); sleep(ctx, pause); {
		if pause = syncInterval; g.sync(group) != nil {
			pause /= 5
		}
	}
}

// Revoke takes up a list if it is the newest, has the group store it, and returns
// the newest. It needs no rights: the signature is the authority.
func (c *Caller) Revoke(group backend.Backend, signed []byte) (newest []byte, err error) {
	if c.gate == nil || c.gate.config.Authority == nil {
		return nil, errors.New("this replica serves plain text, and knows no certificates")
	}
	if len(signed) == 0 {
		// The list names other clients.
		if err := c.MayAll(); err != nil {
			return nil, err
		}
	} else if _, err := c.gate.adopt(signed); err != nil {
		return nil, err
	}
	if err := c.gate.sync(group); err != nil || c.MayAll() != nil {
		return nil, err
	}
	return c.gate.revocations.Load().Signed, nil
}

// adopt returns the list's number.
func (g *Gate) adopt(signed []byte) (uint64, error) {
	list, err := rights.OpenRevocations(signed, g.config.Authority)
	if err != nil {
		return 0, err
	}
	number := list.Number()
	for own := g.revocations.Load(); number > own.Number(); own = g.revocations.Load() {
		if g.revocations.CompareAndSwap(own, list) {
			for _, c := range g.list() {
				if b := c.badge.Load(); b != nil {
					b.obey(list)
				}
			}
		}
	}
	return number, nil
}

// sync returns nil once this replica and the group's state have the same list.
func (g *Gate) sync(group backend.Backend) error {
	g.syncing.Lock()
	defer g.syncing.Unlock()
	if g.stored.looks%16 == 0 {
		g.refresh()
		g.stored = storedList{}
	}
	g.stored.looks++
	request := &pb.RevocationsRequest{Seen: g.stored.version}
	for range 4 {
		response, err := ask(group, request)
		if err != nil {
			return err
		}
		if string(response.GetVersion()) != string(g.stored.version) {
			g.stored.version = append([]byte(nil), response.GetVersion()...)
			g.stored.number, _ = g.adopt(response.GetList()) // one that is forged counts as empty
		}
		if g.revocations.Load().Number() > g.stored.number {
			g.refresh()
		}
		g.informed.Store(true)
		own := g.revocations.Load()
		if own.Number() <= g.stored.number {
			return nil
		}
		request = &pb.RevocationsRequest{Seen: g.stored.version, Replacement: own.Signed}
	}
	return errors.New("the list of revoked certificates keeps changing")
}

// refresh verifies the list in memory, where it may have rotted, and reads the installed one.
func (g *Gate) refresh() {
	own := g.revocations.Load()
	list, err := rights.OpenRevocations(own.Signed, g.config.Authority)
	if err != nil {
		list = new(rights.Revocations)
		g.informed.Store(false)
	}
	g.revocations.CompareAndSwap(own, list)
	if g.config.Installed != nil {
		_, _ = g.adopt(g.config.Installed()) // it may be half written, and is read again
	}
}

func ask(group backend.Backend, request *pb.RevocationsRequest) (*pb.RevocationsResponse, error) {
	response, err := backend.Ask(context.Background(), group, &pb.Request{Op: &pb.Request_Revocations{Revocations: request}})
	if err != nil {
		return nil, err
	}
	return response.GetRevocations(), response.Err()
}
