package torture

import (
	"context"
	"errors"
	"fmt"

	"github.com/keelhaul/keelhaul/client"
)

// ownAPI is Keelhaul's own client.
type ownAPI struct {
	*client.Client
	recorder *recorder
}

func (r *recorder) dialOwn(endpoints []string) (ownAPI, error) {
	c, err := client.New(client.Config{NoEnvironment: true, Endpoints: endpoints})
	return ownAPI{c, r}, err
}

// close speaks for all its answers, since the client keeps to the first group that it meets.
func (o ownAPI) close() {
	if group := o.Group(); group != 0 {
		o.recorder.answeredBy(group)
	}
	o.Close()
}

func ownStamp(s client.Stamp) Stamp { return Stamp{s.Epoch, int64(s.Index)} }

// do holds the client to its promise: an error that does not say "unknown" changed nothing.
func (o ownAPI) do(ctx context.Context, op *Op, request client.Op) (client.Result, error) {
	result, err := o.Do(ctx, request)
	op.Stamp = ownStamp(result.Stamp)
	if _, unknown := errors.AsType[*client.UnknownOutcomeError](err); err != nil && !unknown {
		err = fmt.Errorf("%w: %w", errRefused, err)
	}
	return result, err
}

func (o ownAPI) get(ctx context.Context, op *Op) error {
	result, err := o.do(ctx, op, client.Get(op.Key))
	op.Got, op.Version = string(result.Value()), int64(result.Entry().Modified)
	return err
}

func (o ownAPI) put(ctx context.Context, op *Op) error {
	_, err := o.do(ctx, op, client.Put(op.Key, []byte(op.Value)))
	return err
}

func (o ownAPI) swap(ctx context.Context, op *Op, version int64) error {
	result, err := o.do(ctx, op, client.CompareAndSwap(op.Key, uint64(version), []byte(op.Value)))
	if op.Yes = result.Succeeded; !op.Yes && len(result.Results) > 0 {
		op.Got, op.Version = string(result.Results[0].Value()), int64(result.Results[0].Entry().Modified)
	}
	return err
}

func (o ownAPI) add(ctx context.Context, op *Op) error {
	request := client.Add(op.Key, 1)
	if op.Kind == Produce {
		request = request.Once(op.Key, uint64(op.Sequence))
	}
	result, err := o.do(ctx, op, request)
	op.Number, op.Yes = result.Counter, result.Duplicate
	return err
}

func (o ownAPI) grant(ctx context.Context, op *Op) (int64, error) {
	result, err := o.do(ctx, op, client.GrantLease(op.TTL))
	if err == nil {
		_, err = o.do(ctx, op, client.Put(op.Key, []byte("alive")).WithLease(result.Lease))
	}
	op.Yes = err == nil
	return int64(result.Lease), err
}

func (o ownAPI) renew(ctx context.Context, op *Op, lease int64) error {
	_, err := o.do(ctx, op, client.RenewLease(client.LeaseID(lease)))
	if op.Yes = err == nil; errors.Is(err, client.ErrLeaseNotFound) {
		return nil
	}
	return err
}

func (o ownAPI) lock(ctx context.Context, op *Op) (func(context.Context), error) {
	lock, err := o.Lock(ctx, op.Key, client.LockOptions{TTL: op.TTL})
	if err != nil {
		return nil, err
	}
	// This only learns the epoch in which the lock is held.
	if result, err := o.do(ctx, op, client.If(lock.Held())); err != nil || !result.Succeeded {
		return nil, errors.Join(errors.New("the lock could not be confirmed"), err, lock.Unlock(ctx))
	}
	op.Number = int64(lock.Token())
	return func(ctx context.Context) { _ = lock.Unlock(ctx) }, nil
}

func (o ownAPI) watch(ctx context.Context, prefix string, after Stamp, deliver func(Op)) error {
	for change, err := range o.Watch(ctx, client.Prefix(prefix), client.Stamp{Epoch: after.Epoch, Index: uint64(after.Index)}) {
		if err != nil {
			return err
		}
		for _, event := range change.Events {
			deliver(Op{Key: event.Key, Got: string(event.Value), Version: int64(event.Modified), Stamp: ownStamp(change.Stamp)})
		}
	}
	return errors.New("the watch was closed")
}
