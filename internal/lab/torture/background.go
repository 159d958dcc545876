package torture

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// Background counts the requests that only make load. They are too many to
// record, but each read is checked against the preloaded value.
type Background struct {
	Offered, Failed, Wrong int
	// MissingFrom is the lowest epoch in which a read found no value, or zero.
	MissingFrom uint64
}

// startBackground offers reads and writes all over the preloaded data, in an
// open loop. Writes put back the value that is there. They keep to the odd
// records, so that the even ones, which share their chunks, still show a loss.
func (r *run) startBackground(load *crew, p preload) error {
	if r.Rate == 0 || p.pages == 0 {
		return nil
	}
	const connections, maxWaiting = 9, 8192
	var clients []api
	for range connections {
		var client api = r.auditor
		if !r.Etcd {
			own, err := r.dialOwn(r.Endpoints)
			if err != nil {
				return err
			}
			client = own
			context.AfterFunc(load.ctx, own.close)
		}
		clients = append(clients, client)
	}

	var mutex sync.Mutex
	tally := func(count *int) {
		mutex.Lock()
		defer mutex.Unlock()
		*count++
	}
	totals, slots, began := &r.record.Background, make(chan struct{}, maxWaiting), r.now()
	send := func(client api, record int, write bool) {
		defer func() { <-slots }()
		ctx, cancel := context.WithTimeout(load.ctx, 5*time.Second)
		defer cancel()
		op, send := Op{Key: p.key(record), Value: string(p.value(record))}, client.get
		if write {
			send = client.put
		}
		if err := send(ctx, &op); err != nil && load.ctx.Err() == nil {
			tally(&totals.Failed)
		} else if err == nil && !write && op.Got == "" {
			mutex.Lock()
			defer mutex.Unlock()
			totals.MissingFrom = min(cmp.Or(totals.MissingFrom, op.Epoch), op.Epoch)
		} else if err == nil && !write && op.Got != op.Value {
			tally(&totals.Wrong)
		}
	}
	random := rand.New(rand.NewPCG(r.Seed, 1))
	load.repeat(time.Millisecond, func(context.Context) {
		for due := int((r.now() - began).Seconds() * float64(r.Rate)); totals.Offered < due; totals.Offered++ {
			client, record, write := clients[totals.Offered%connections], random.IntN(p.pages*pageRecords), random.IntN(2) == 0
			if write {
				record |= 1
			}
			select {
			case slots <- struct{}{}:
				load.Go(func() { send(client, record, write) })
			default:
				tally(&totals.Failed)
			}
		}
	}, func() {})
	return nil
}
