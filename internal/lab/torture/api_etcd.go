package torture

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
)

// etcdAPI is the stock etcd client.
type etcdAPI struct {
	*clientv3.Client
	// oneEpoch is for etcd itself, whose term is no epoch: it rises at each election.
	oneEpoch bool
	recorder *recorder
}

func (r *recorder) dialEtcd(oneEpoch bool, endpoints ...string) (*etcdAPI, error) {
	// gRPC would otherwise back off for longer than the group has to recover.
	redial := backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, MaxDelay: 500 * time.Millisecond}
	client, err := clientv3.New(clientv3.Config{
		Endpoints:   endpoints,
		Logger:      zap.NewNop(),
		DialOptions: []grpc.DialOption{grpc.WithConnectParams(grpc.ConnectParams{Backoff: redial, MinConnectTimeout: requestTimeout})},
	})
	return &etcdAPI{client, oneEpoch, r}, err
}

func (e *etcdAPI) close() { e.Close() }

func (e *etcdAPI) stamp(header *etcdserverpb.ResponseHeader) Stamp {
	e.recorder.answeredBy(header.GetClusterId())
	if e.oneEpoch {
		return Stamp{1, header.GetRevision()}
	}
	return Stamp{header.GetRaftTerm(), header.GetRevision()}
}

func found(op *Op, records []*mvccpb.KeyValue) {
	if len(records) > 0 {
		op.Got, op.Version = string(records[0].Value), records[0].ModRevision
	}
}

func (e *etcdAPI) get(ctx context.Context, op *Op) error {
	reply, err := e.Get(ctx, op.Key)
	if err == nil {
		op.Stamp = e.stamp(reply.Header)
		found(op, reply.Kvs)
	}
	return err
}

func (e *etcdAPI) put(ctx context.Context, op *Op) error {
	reply, err := e.Put(ctx, op.Key, op.Value)
	if err == nil {
		op.Stamp = e.stamp(reply.Header)
	}
	return err
}

func (e *etcdAPI) swap(ctx context.Context, op *Op, version int64) error {
	reply, err := e.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(op.Key), "=", version)).
		Then(clientv3.OpPut(op.Key, op.Value)).Else(clientv3.OpGet(op.Key)).Commit()
	if err == nil {
		op.Stamp, op.Yes = e.stamp(reply.Header), reply.Succeeded
		for _, response := range reply.Responses {
			found(op, response.GetResponseRange().GetKvs())
		}
	}
	return err
}

// add is one turn of the compare-and-set loop that etcd's clients write.
func (e *etcdAPI) add(ctx context.Context, op *Op) error {
	turn := Op{Key: op.Key}
	if err := e.get(ctx, &turn); err != nil {
		return fmt.Errorf("%w: %w", errRefused, err)
	}
	total := number(turn.Got) + 1
	turn.Value = strconv.FormatInt(total, 10)
	if err := e.swap(ctx, &turn, turn.Version); err != nil {
		return err
	}
	if !turn.Yes {
		return fmt.Errorf("%w: another add came first", errRefused)
	}
	op.Stamp, op.Number = turn.Stamp, total
	return nil
}

func (e *etcdAPI) grant(ctx context.Context, op *Op) (int64, error) {
	lease, err := e.Grant(ctx, int64(op.TTL.Seconds()))
	if err != nil {
		return 0, err
	}
	reply, err := e.Put(ctx, op.Key, "alive", clientv3.WithLease(lease.ID))
	if err == nil {
		op.Stamp, op.Yes = e.stamp(reply.Header), true
	}
	return int64(lease.ID), err
}

func (e *etcdAPI) renew(ctx context.Context, op *Op, lease int64) error {
	reply, err := e.KeepAliveOnce(ctx, clientv3.LeaseID(lease))
	if reply == nil || err != nil && !errors.Is(err, rpctypes.ErrLeaseNotFound) {
		return err
	}
	op.Stamp, op.Yes = e.stamp(reply.ResponseHeader), err == nil
	if e.oneEpoch {
		// etcd stamps a renewal with whatever its member has applied.
		stamped := Op{Key: op.Key}
		err := e.get(ctx, &stamped)
		op.Stamp = stamped.Stamp
		return err
	}
	return nil
}

func (e *etcdAPI) lock(ctx context.Context, op *Op) (func(context.Context), error) {
	// The session's renewals end with ctx, after which the lease runs out by itself.
	session, err := concurrency.NewSession(e.Client, concurrency.WithContext(ctx), concurrency.WithTTL(int(op.TTL.Seconds())))
	if err != nil {
		return nil, err
	}
	// Lock cleans up after a failure under the client's context, which can block
	// for as long as the replica is away.
	mutex, locked := concurrency.NewMutex(session, op.Key), make(chan error, 1)
	go func() { locked <- mutex.Lock(ctx) }()
	select {
	case err = <-locked:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		return nil, err
	}
	// The token is the index at which the holder joined the queue.
	own := Op{Key: mutex.Key()}
	if err := e.get(ctx, &own); err != nil || own.Version == 0 {
		return nil, errors.Join(errors.New("the lock's key could not be read"), err)
	}
	op.Stamp, op.Number = own.Stamp, own.Version
	return func(ctx context.Context) { _, _ = e.Revoke(ctx, session.Lease()) }, nil
}

func (e *etcdAPI) watch(ctx context.Context, prefix string, after Stamp, deliver func(Op)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for reply := range e.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(after.Index+1)) {
		if err := reply.Err(); err != nil {
			return err
		}
		for _, event := range reply.Events {
			deliver(Op{Key: string(event.Kv.Key), Got: string(event.Kv.Value), Version: event.Kv.ModRevision, Stamp: e.stamp(reply.Header)})
		}
	}
	return errors.New("the watch was closed")
}
