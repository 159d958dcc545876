package torture

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/internal/lab/httpcall"
)

type fields = httpcall.Fields

// httpAPI is Keelhaul's HTTP API, on one replica.
type httpAPI struct{ httpcall.Replica }

func (h httpAPI) close() { h.CloseIdleConnections() }

func (h httpAPI) do(ctx context.Context, op *Op, name string, request fields) (httpcall.Reply, error) {
	reply, err := h.Call(ctx, name, request)
	op.Stamp = Stamp{reply.Epoch, reply.Index}
	if _, refused := errors.AsType[httpcall.Refusal](err); refused {
		err = fmt.Errorf("%w: %w", errRefused, err)
	}
	return reply, err
}

func (h httpAPI) get(ctx context.Context, op *Op) error {
	reply, err := h.do(ctx, op, "get", fields{"key": op.Key})
	op.Got, op.Version = reply.Value, reply.Modified
	return err
}

func (h httpAPI) put(ctx context.Context, op *Op) error {
	_, err := h.do(ctx, op, "put", fields{"key": op.Key, "value": op.Value})
	return err
}

// swap counts as refused if it fails, since its reply has no value to be judged by.
func (h httpAPI) swap(ctx context.Context, op *Op, version int64) error {
	reply, err := h.do(ctx, op, "compare-and-set", fields{"key": op.Key, "modified": version, "value": op.Value})
	if op.Yes = reply.Succeeded; err == nil && !op.Yes {
		return fmt.Errorf("%w: the key was modified at %d", errRefused, reply.Modified)
	}
	return err
}

func (h httpAPI) add(ctx context.Context, op *Op) error {
	request := fields{"key": op.Key, "delta": 1}
	if op.Kind == Produce {
		request["producer"], request["sequence"] = op.Key, op.Sequence
	}
	reply, err := h.do(ctx, op, "add", request)
	op.Number, op.Yes = number(reply.Value), reply.Duplicate
	return err
}

func (h httpAPI) grant(ctx context.Context, op *Op) (int64, error) {
	granted, err := h.do(ctx, op, "lease/grant", fields{"ttl": op.TTL.Seconds()})
	if err == nil {
		_, err = h.do(ctx, op, "put", fields{"key": op.Key, "value": "alive", "lease": granted.Lease})
	}
	op.Yes = err == nil
	return granted.Lease, err
}

func (h httpAPI) renew(ctx context.Context, op *Op, lease int64) error {
	_, err := h.do(ctx, op, "lease/renew", fields{"lease": lease})
	if op.Yes = err == nil; errors.Is(err, httpcall.Refusal("lease_ended")) {
		return nil
	}
	return err
}

func (h httpAPI) lock(ctx context.Context, op *Op) (func(context.Context), error) {
	granted, err := h.do(ctx, op, "lease/grant", fields{"ttl": op.TTL.Seconds()})
	var lock httpcall.Reply
	for err == nil && !lock.Held {
		lock, err = h.do(ctx, op, "lock", fields{"name": op.Key, "lease": granted.Lease, "wait_ms": 100})
	}
	op.Number = lock.Token
	return func(ctx context.Context) { _, _ = h.Call(ctx, "unlock", fields{"key": lock.Key}) }, err
}

// watch gives up after a silence, as its clients are told to.
func (h httpAPI) watch(ctx context.Context, prefix string, after Stamp, deliver func(Op)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(requestTimeout, cancel)
	return h.Watch(ctx, fields{"prefix": prefix, "after": after}, func(line httpcall.Reply) {
		silence.Reset(requestTimeout)
		for _, event := range line.Events {
			deliver(Op{Key: event.Key, Got: event.Value, Version: event.Modified, Stamp: Stamp{line.Epoch, line.Index}})
		}
	})
}
