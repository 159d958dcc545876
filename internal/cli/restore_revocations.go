package cli

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
	"github.com/keelhaul/keelhaul/internal/mirror"
)

// revocations takes the signed lists of a backup or a mirror, which also have the trust and the roles, to a group.
type revocations struct {
	only, ignoreMissing bool
	// dir has the authority.
	dir string
}

func (v *revocations) addFlags(command *cobra.Command) {
	command.Flags().BoolVar(&v.only, "revocations-only", false, "give the group the copy's revocations, roles and trust, and change no key")
	command.Flags().BoolVar(&v.ignoreMissing, "ignore-missing-revocations", false, "restore even if some revocations cannot be read or given, so that revoked clients may be served")
	command.Flags().StringVar(&v.dir, "dir", "", "the `directory` of the site to restore, which the endpoints must lead to; needed if the copy's group has revoked replicas that this one has not")
}

var (
	errNoList         = errors.New("the backup does not say what was revoked, since an earlier keelhaul made it")
	errPlainText      = errors.New("the group was reached without TLS, and so knows no certificates")
	errOtherAuthority = errors.New("the group has another authority")
	errRevokesItself  = errors.New("the copy revokes the certificate in --cert, which could then restore nothing\n" +
		"No key was changed. Use the latest certificate with all rights of the copy's own group, such as that in its keys/client")
)

// listsOf returns every list that can be read, and an error if there may be others. A mirror need not have been verified.
func listsOf(from *source, verified *backup.Verified) ([][]byte, error) {
	switch {
	case from.isMirror:
		return mirror.Revocations(from.path, &mirror.Reader{Identities: from.identities})
	case !verified.HasRevocations:
		return nil, errNoList
	case len(verified.Revocations) == 0:
		return nil, nil
	}
	return [][]byte{verified.Revocations}, nil
}

func (v *revocations) giveAlone(r *run, from *source) (err error) {
	var verified *backup.Verified
	if !from.isMirror {
		if verified, err = from.verify(r, false); err != nil {
			return err
		}
	}
	if err := r.meetSite(); err != nil {
		return err
	}
	lists, unread := listsOf(from, verified)
	switch err := v.give(r, lists); {
	case err != nil:
		return err
	case unread != nil:
		// The cause is not wrapped, since its advice would say that nothing was changed.
		return fmt.Errorf("the group has the lists that could be read (%d), but revoked clients may still be served: %s", len(lists), unread.Error())
	case len(lists) == 0:
		return r.print(map[string]int{"lists": 0}, "the copy has no list of revocations")
	}
	return r.print(map[string]int{"lists": len(lists)}, "the group has the copy's revocations")
}

// giveFirst must succeed before a restore begins, so that no revoked client sees its data.
func (v *revocations) giveFirst(r *run, from *source, verified *backup.Verified) error {
	lists, unread := listsOf(from, verified)
	if errors.Is(unread, errNoList) && r.needsNoList(verified.Group) {
		if r.config.TLS != nil && verified.Group != r.Group() {
			r.warn("the backup does not say whom its group had revoked: if that group had this one's authority, revoke them again")
		}
		return nil
	}
	failure := v.give(r, lists)
	if errors.Is(failure, errRevokesItself) {
		return failure
	}
	if errors.Is(failure, errPlainText) || errors.Is(failure, errOtherAuthority) {
		r.warn("the copy's revocations are left out: %v", failure)
		return nil
	}
	missing := errors.Join(unread, failure)
	switch {
	case missing == nil || r.config.TLS == nil:
		return nil
	case r.interrupted() || errors.Is(failure, pb.Error_ERROR_DENIED):
		return missing
	case v.ignoreMissing:
		r.warn("revoked clients may be served, until you revoke them again: %v", missing)
		return nil
	}
	return fmt.Errorf("no key was changed, since revoked clients might then be served: %s\n"+
		`To go on without what is missing, repeat your latest "keelhaul cert revoke" commands for this group, and add --ignore-missing-revocations`, missing.Error())
}

// needsNoList reports whether this group may take a backup that has no list: it is the backup's
// own group, or was made with an authority of its own. A reserve, or a group that has kept an authority, may lack some lines.
func (r *run) needsNoList(backupsGroup uint64) bool {
	if r.config.ForReserve {
		return false
	} else if r.config.TLS == nil || backupsGroup == r.Group() {
		return true
	}
	_, authority, err := r.revoke(nil)
	return err == nil && config.WasMadeFor(authority, r.Group())
}

// give returns errOtherAuthority only if that is so of every list.
func (v *revocations) give(r *run, lists [][]byte) (failure error) {
	if len(lists) == 0 {
		return nil
	}
	if r.config.TLS == nil {
		return errPlainText
	}
	stored, authority, err := r.revoke(nil)
	if err != nil {
		return err
	}
	key, _ := authority.PublicKey.(*ecdsa.PublicKey)
	own, err := rights.OpenRevocations(stored, key)
	if err != nil {
		return err
	}
	foreign := 0
	for _, signed := range lists {
		switch list, err := rights.OpenRevocations(signed, key); {
		case err != nil:
			foreign++
		case !v.only && r.isRevokedBy(list):
			return errRevokesItself
		case !own.Covers(list):
			if list, err = v.sparingReplicas(list, own, r.config.ForReserve); err == nil {
				_, _, err = r.revoke(list.Signed)
			}
			failure = errors.Join(failure, err)
		}
	}
	if foreign == len(lists) {
		return errOtherAuthority
	} else if foreign > 0 {
		failure = errors.Join(failure, rights.ErrForged)
	}
	return failure
}

// isRevokedBy reports whether a list would shut the command itself out.
func (r *run) isRevokedBy(list *rights.Revocations) bool {
	text, _ := os.ReadFile(r.cert) // If it is gone, the group will say what it makes of the certificate.
	own, err := config.ParseCertificates(text)
	return err == nil && list.Describe(rights.OwnCredential(own[0]), time.Now()).State == rights.Revoked
}

// sparingReplicas returns a list that shuts out none of a group's own replicas. A list names them by seat, so
// what was said of r2 at the lost site would hit the r2 of this one. Only the authority can sign a list without those lines.
func (v *revocations) sparingReplicas(list, own *rights.Revocations, toReserve bool) (*rights.Revocations, error) {
	var peers, seats []string
	for seat := range protocol.Seat(protocol.MaxSeats) {
		name := config.PeerName(int(seat))
		if harmless := toReserve && list.Below[name] < config.ReserveGeneration; !harmless && !own.CoversName(list, name) {
			peers, seats = append(peers, name), append(seats, seat.String())
		}
	}
	if len(peers) == 0 {
		return list, nil
	}
	if v.dir == "" {
		return nil, fmt.Errorf("the list revokes %s, and would shut out this group's replicas in those seats; add --dir with this group's directory, to sign it again without them", strings.Join(seats, ", "))
	}
	authority, err := config.OpenAuthority(v.dir)
	if err != nil {
		return nil, err
	}
	if _, err = authority.Verify(list.Signed); err != nil {
		return nil, fmt.Errorf("--dir %s has another authority than this group", v.dir)
	}
	return authority.SignList(list.Without(peers...))
}

// revoke gives every endpoint a list, or none, until one answers. It returns the list that the group has stored, and the authority that must have signed it.
func (r *run) revoke(signed []byte) (stored []byte, authority *x509.Certificate, failure error) {
	ctx, cancel := context.WithTimeout(r.ctx, r.timeout)
	defer cancel()
	var calls sync.WaitGroup
	var first sync.Once
	targets := targetsOf(ctx, r.config.Endpoints)
	failures, answered := make([]error, len(targets)), false
	for i, to := range targets {
		calls.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(askAgainAfter) {
				var answer *pb.Revocations
				var from peer.Peer
				err := r.callAt(to, func(replica pb.KeelhaulClient) (err error) {
					answer, err = replica.Revoke(ctx, &pb.Revocations{List: signed}, grpc.MaxCallRecvMsgSize(rights.MaxListBytes), grpc.Peer(&from))
					return err
				})
				switch refusal := status.Convert(err); {
				case err == nil:
					first.Do(func() { stored, authority, answered = answer.List, rootOf(&from), true })
					cancel()
				case refusal.Code() == codes.PermissionDenied && len(signed) == 0:
					failures[i] = pb.Error_ERROR_DENIED
					cancel()
				case failures[i] == nil || ctx.Err() == nil:
					failures[i] = fmt.Errorf("%v: %s", to, refusal.Message())
				}
			}
		})
	}
	if calls.Wait(); answered {
		return stored, authority, nil
	}
	return nil, nil, cmp.Or(errors.Join(failures...), ctx.Err())
}

// rootOf returns the authority that has signed a replica's certificate.
func rootOf(replica *peer.Peer) *x509.Certificate {
	info, _ := replica.AuthInfo.(credentials.TLSInfo)
	if chains := info.State.VerifiedChains; len(chains) > 0 {
		return chains[0][len(chains[0])-1]
	}
	return new(x509.Certificate)
}
