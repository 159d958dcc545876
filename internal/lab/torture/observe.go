package torture

import (
	"context"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

func (r *run) startSamplers(samplers *crew) {
	if r.Etcd {
		return
	}
	for seat := range r.Endpoints {
		var usage cluster.Usage
		turn := 0
		samplers.repeat(10*pace, func(context.Context) {
			if turn++; turn%10 == 1 && r.group != nil {
				usage = r.group.Usage(seat)
			}
			r.sample(seat, usage)
		}, func() {})
	}
	samplers.repeat(time.Second, func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if status, err := etcdserverpb.NewMaintenanceClient(r.auditor.ActiveConnection()).Status(ctx, &etcdserverpb.StatusRequest{}); err == nil {
			r.locked(func() { r.record.StateBytes = max(r.record.StateBytes, status.DbSize) })
		}
	}, func() {})
}

// followEpochs reads the records of epochs now and then, since a reset can lose earlier ones, and once more at the end.
func (r *run) followEpochs(samplers *crew) error {
	if r.Etcd {
		return nil
	}
	own, err := r.dialOwn(r.Endpoints)
	if err != nil {
		return err
	}
	read := func(ctx context.Context) {
		records, _, _ := own.Epochs(ctx) // an epoch without a record counts as a reset
		for _, e := range records {
			if e.Opened.Epoch > r.record.FirstEpoch {
				r.locked(func() {
					r.record.ByRollCall[e.Opened.Epoch], r.record.GapAfter[e.Opened.Epoch] = e.RollCall, int64(e.Previous.Index)
				})
			}
		}
	}
	samplers.repeat(10*pace, read, func() {
		read(r.ctx)
		own.close()
	})
	return nil
}

func (r *run) sample(seat int, usage cluster.Usage) Sample {
	s := Sample{Seat: seat, Status: cluster.ReadStatus(r.Endpoints[seat]), Usage: usage}
	r.locked(func() {
		s.At = r.now()
		r.record.Samples = append(r.record.Samples, s)
	})
	return s
}

// look asks every replica at once.
func (r *run) look() []Sample {
	samples := make([]Sample, len(r.Endpoints))
	var lookers sync.WaitGroup
	for seat := range samples {
		lookers.Go(func() { samples[seat] = Sample{Seat: seat, Status: cluster.ReadStatus(r.Endpoints[seat])} })
	}
	lookers.Wait()
	return samples
}

func (r *run) allServing() bool {
	return r.Etcd || !slices.ContainsFunc(r.look(), func(s Sample) bool { return s.State != cluster.Serving })
}

// settle keeps up the load until the group has recovered or run out of time.
func (r *run) settle() {
	end := r.now()
	sleep(r.ctx, r.Settle)
	await(r.ctx, Patience-r.Settle+time.Second, func() bool {
		return r.allServing() && !slices.ContainsFunc(r.writers, func(a *actor) bool { return a.wroteAt.Load() < int64(end) })
	})
}

// readBack reads every key that may have been written, and gives the watches
// one last change to catch up to.
func (r *run) readBack() {
	ctx, cancel := context.WithTimeout(r.ctx, Patience)
	defer cancel()
	a := r.actor("last", 0, r.auditor)
	insist := func(op func() Op, send func(context.Context, *Op) error) (reply Op) {
		for !reply.answered() && sleep(ctx, 0) {
			reply = a.do(op(), send)
		}
		return reply
	}
	for generation := range a.generation() + 1 {
		for i := range liveKeys {
			insist(func() Op { return Op{Kind: Get, Key: a.key("register", generation, i)} }, a.api.get)
			insist(func() Op { return Op{Kind: Count, Key: a.key("counter", generation, i)} }, a.count)
		}
	}
	last := insist(func() Op { return Op{Kind: Put, Key: r.prefix + "register/last", Value: a.fresh()} }, a.api.put)
	await(ctx, Patience, func() bool {
		return !slices.ContainsFunc(r.watchers, func(a *actor) bool { return a.watched.Load() < last.Index })
	})
}

func (r *run) leftoverLeases() (left int) {
	await(r.ctx, Patience, func() bool {
		ctx, cancel := context.WithTimeout(r.ctx, requestTimeout)
		defer cancel()
		reply, err := r.auditor.Get(ctx, r.prefix+"leased/", clientv3.WithPrefix(), clientv3.WithKeysOnly())
		if left = -1; err == nil {
			left = len(slices.DeleteFunc(reply.Kvs, func(kv *mvccpb.KeyValue) bool { return kv.Lease == 0 }))
		}
		return left == 0
	})
	return left
}

// awaitAgreement compares digests once the group is idle. Under load, replicas
// are seldom caught at the same position.
func (r *run) awaitAgreement() {
	await(r.ctx, Patience, func() bool {
		if r.Etcd {
			return true
		}
		var samples []Sample
		for seat := range r.Endpoints {
			samples = append(samples, r.sample(seat, cluster.Usage{}))
		}
		return agree(samples)
	})
}
