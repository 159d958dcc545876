package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/mirror"
)

// revocations takes a mirror's signed lists, which also have the trust and the roles, to a group.
type revocations struct {
	only bool
	// dir has the authority.
	dir string
}

func (v *revocations) addFlags(command *cobra.Command) {
	command.Flags().BoolVar(&v.only, "revocations-only", false, "give the group a mirror's revocations, roles and trust, and change no key")
	command.Flags().StringVar(&v.dir, "dir", "", "the `directory` of the group to restore; needed only if the mirror's group has revoked replicas that this one has not")
}

func (v *revocations) giveAlone(r *run, from *source) error {
	if err := from.prepareMirror(); err != nil {
		return err
	}
	lists, err := mirror.Revocations(from.path, from.identities)
	if err == nil {
		err = v.give(r, lists)
	}
	switch {
	case err != nil:
		return err
	case len(lists) == 0:
		return r.print(map[string]int{"lists": 0}, "the mirror has no list of revocations")
	}
	return r.print(map[string]int{"lists": len(lists)}, "the group has the mirror's revocations")
}

// giveWith gives them before a restore, so that no revoked client sees its data. If that fails the restore goes
// ahead all the same, since a region may be waiting for it, and the command fails afterwards.
func (v *revocations) giveWith(r *run, from *source, allowed, restore func() error) error {
	if !from.isMirror {
		return restore()
	}
	if err := allowed(); err != nil {
		return err
	}
	lists, unread := mirror.Revocations(from.path, from.identities)
	failure := v.give(r, lists)
	if errors.Is(failure, errPlainText) || errors.Is(failure, errOtherAuthority) {
		r.warn("the mirror's revocations are left out: %v", failure)
		failure = nil
	} else if failure != nil {
		r.warn("the group does not have the mirror's revocations yet: %v", failure)
	}
	if err := restore(); err != nil {
		return err
	}
	if failure != nil {
		failure = v.give(r, lists)
	}
	if err := errors.Join(unread, failure); err != nil {
		// The cause is not wrapped, since its advice would say that nothing was changed.
		return fmt.Errorf("the keys are restored, but revoked clients may still be served: %s\nGive the group the rest with --revocations-only", err.Error())
	}
	return nil
}

var (
	errPlainText      = errors.New("the group was reached without TLS, and so knows no certificates")
	errOtherAuthority = errors.New("the group has another authority")
)

func (v *revocations) give(r *run, lists [][]byte) (failure error) {
	if len(lists) == 0 {
		return nil
	}
	if r.config.TLS == nil {
		return errPlainText
	}
	signed, err := r.revoke(nil)
	if err != nil {
		return err
	}
	own, err := rights.ReadUnverified(signed)
	if err != nil {
		return err
	}
	for _, signed := range lists {
		if signed, err = v.sparingReplicas(signed, own, r.config.ForReserve); err == nil {
			_, err = r.revoke(signed)
		}
		failure = errors.Join(failure, err)
	}
	return failure
}

// sparingReplicas returns a list that shuts out none of a group's own replicas. A list names them by seat, so
// what was said of r2 at the lost site would hit the r2 of this one. Only the authority can sign a list without those lines.
func (v *revocations) sparingReplicas(signed []byte, own *rights.Revocations, toReserve bool) ([]byte, error) {
	list, err := rights.ReadUnverified(signed)
	if err != nil {
		return nil, err
	}
	var peers, seats []string
	for seat := range protocol.Seat(protocol.MaxSeats) {
		name := config.PeerName(int(seat))
		if harmless := toReserve && list.Below[name] < config.ReserveGeneration; !harmless && !own.CoversName(list, name) {
			peers, seats = append(peers, name), append(seats, seat.String())
		}
	}
	if len(peers) == 0 {
		return signed, nil
	}
	if v.dir == "" {
		return nil, fmt.Errorf("the list revokes %s, and would shut out this group's replicas in those seats; add --dir with this group's directory, to sign it again without them", strings.Join(seats, ", "))
	}
	authority, err := config.OpenAuthority(v.dir)
	if err != nil {
		return nil, err
	}
	if list, err = authority.Verify(signed); err != nil {
		return nil, errOtherAuthority
	}
	if list, err = authority.SignList(list.Without(peers...)); err != nil {
		return nil, err
	}
	return list.Signed, nil
}

// revoke gives every endpoint a list, or none. It returns the list of the first that answers, which the group has stored.
func (r *run) revoke(signed []byte) (stored []byte, failure error) {
	ctx, cancel := context.WithTimeout(r.ctx, min(r.timeout, 10*time.Second))
	defer cancel()
	var calls sync.WaitGroup
	var first sync.Once
	failures, answered := make([]error, len(r.config.Endpoints)), false
	for i, endpoint := range r.config.Endpoints {
		calls.Go(func() {
			address := strings.TrimSuffix(strings.TrimPrefix(strings.TrimPrefix(endpoint, "https://"), "http://"), "/")
			conn, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(credentials.NewTLS(r.config.TLS)), grpc.WithNoProxy())
			if failures[i] = err; err != nil {
				return
			}
			defer conn.Close()
			answer, err := pb.NewKeelhaulClient(conn).Revoke(ctx, &pb.Revocations{List: signed}, grpc.MaxCallRecvMsgSize(rights.MaxListBytes))
			switch refusal := status.Convert(err); {
			case err == nil:
				first.Do(func() { stored, answered = answer.List, true })
				cancel()
			case refusal.Code() == codes.PermissionDenied && refusal.Message() == rights.ErrForged.Error():
				failures[i] = errOtherAuthority
			default:
				failures[i] = fmt.Errorf("%s: %s", address, refusal.Message())
			}
		})
	}
	if calls.Wait(); answered {
		return stored, nil
	}
	if failure = errors.Join(failures...); errors.Is(failure, errOtherAuthority) {
		return nil, errOtherAuthority
	}
	return nil, failure
}
