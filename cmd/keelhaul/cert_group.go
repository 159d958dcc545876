package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// A client's revocation begins a new era of its name, and the other copies of the directory can revoke
// that era's certificates only if the group tells them of it. So a directory records a client's revocation
// only once the group has stored it.

// groupsList returns nil if no replica answers. Any replica's answer has all that the group has stored, so the first will do.
func (r *certRun) groupsList(timeout time.Duration) *rights.Revocations {
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	var first atomic.Pointer[rights.Revocations]
	r.eachSeat(func(seat int) {
		if answer, err := r.tell(ctx, seat, new(pb.Revocations)); err == nil {
			if list, err := r.Verify(answer.List); err == nil {
				first.Store(list)
				cancel()
			}
		}
	})
	return first.Load()
}

// learn adds the group's list to this directory's, since another copy of the directory may have
// revoked more. It returns both lists; the group's is nil if no replica answers.
func (r *certRun) learn(timeout time.Duration) (own, theirs *rights.Revocations, err error) {
	if theirs = r.groupsList(timeout); theirs != nil && theirs.TooLarge() {
		// The replica obeys two copies' lists, which the group can store only as one.
		if theirs, err = r.SignList(theirs.Below); err == nil {
			_, err = r.store(theirs)
		}
	}
	if err == nil {
		own, err = r.Revocations()
	}
	if err == nil && theirs != nil && !own.Covers(theirs) {
		own, err = r.Revoke(theirs.Below)
	}
	return own, theirs, err
}

// learnBeforeIssuing keeps new certificates from being revoked already, and some clients' from being of an era
// that the group has forgotten. The group need not be running.
func (r *certRun) learnBeforeIssuing(clients ...string) (own, theirs *rights.Revocations, err error) {
	if !r.Group.ClientsNeedTLS() {
		own, err = r.Revocations()
		return own, nil, err
	}
	unfinished, err := r.Unfinished()
	if err != nil {
		return nil, nil, err
	}
	own, theirs, err = r.learn(briefTimeout)
	threatened := slices.IndexFunc(clients, func(name string) bool { return err == nil && !own.CoversName(unfinished, name) })
	switch {
	case err != nil:
	case threatened >= 0:
		err = fmt.Errorf("a revocation of %s has failed, but may yet take effect, and would withdraw a new certificate too; run it again first", clients[threatened])
	case theirs == nil:
		fmt.Fprintln(r.out, "No replica answered, so what another copy of this directory may have revoked is unknown.")
	case slices.ContainsFunc(clients, func(name string) bool { return !theirs.CoversName(own, name) }):
		_, err = r.store(own)
	}
	return own, theirs, err
}

// store gives the group a list, and returns how many replicas obey it.
func (r *certRun) store(list *rights.Revocations) (int, error) {
	lists, err := r.tellReplicas(list.Signed)
	lists = slices.DeleteFunc(lists, func(signed []byte) bool {
		theirs, failure := r.Verify(signed)
		return failure != nil || !theirs.Covers(list)
	})
	if len(lists) == 0 {
		return 0, cmp.Or(err, errors.New("the replicas answered with another list"))
	}
	return len(lists), nil
}

func (r *certRun) describeObeying(replicas int) string {
	return fmt.Sprintf("The group has stored the list, and %d of %d replicas obey it already.\n", replicas, len(r.Group.Members()))
}

// tellReplicas returns the newest list of each that answers, once their gateways obey it too.
func (r *certRun) tellReplicas(signed []byte) (lists [][]byte, failures error) {
	ctx, cancel := context.WithTimeout(r.ctx, replicasTimeout)
	defer cancel()
	answers, errs := make([]*pb.Revocations, protocol.MaxSeats), make([]error, protocol.MaxSeats)
	r.eachSeat(func(seat int) { answers[seat], errs[seat] = r.tell(ctx, seat, &pb.Revocations{List: signed}) })
	var lag uint32
	for _, answer := range answers {
		if answer != nil {
			lists, lag = append(lists, answer.List), max(lag, answer.GatewaysLag)
		}
	}
	time.Sleep(min(time.Duration(lag)*time.Millisecond, briefTimeout))
	return lists, errors.Join(errs...)
}

// briefTimeout is for commands that can do without an answer.
const replicasTimeout, briefTimeout = 10 * time.Second, 2 * time.Second

// eachSeat runs a function for all members' seats at once.
func (r *certRun) eachSeat(do func(seat int)) {
	var running sync.WaitGroup
	for _, member := range r.Group.Members() {
		running.Go(func() { do(int(member.Seat)) })
	}
	running.Wait()
}

var errUnreached = errors.New("cannot be reached")

// tell gives one replica a list, or none, and returns its answer.
func (r *certRun) tell(ctx context.Context, seat int, request *pb.Revocations) (*pb.Revocations, error) {
	replica, _ := r.Group.Manifest().Member(protocol.Seat(seat))
	var reached atomic.Bool
	security, err := r.TLSTo(replica, func() {
		reached.Store(true)
		r.reached.Store(true)
	})
	if err != nil {
		return nil, err
	}
	conn, err := grpc.NewClient("passthrough:///"+r.Group.Current(seat).Client, grpc.WithTransportCredentials(credentials.NewTLS(security)), grpc.WithNoProxy())
	if err != nil {
		return nil, fmt.Errorf("%s: %w", replica.Seat, err)
	}
	defer conn.Close()
	answer, err := pb.NewKeelhaulClient(conn).Revoke(ctx, request, grpc.MaxCallRecvMsgSize(rights.MaxListBytes))
	if err != nil && !reached.Load() {
		return nil, fmt.Errorf("%s %w: %s", replica.Seat, errUnreached, status.Convert(err).Message())
	} else if err != nil {
		return nil, fmt.Errorf("%s: %s", replica.Seat, status.Convert(err).Message())
	}
	return answer, nil
}
