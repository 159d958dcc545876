package bench

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/client"
)

// keelhaulDriver goes through the public client, as an application would. The
// client hedges and fails over by itself, and applies each write once.
type keelhaulDriver struct {
	// A connection is a router over one client for each region.
	routers []*client.Router
	// clients are the routers' clients of this region, for leases, which have no key to be routed by.
	clients []*client.Client
}

func dialKeelhaul(c config, groups map[string][]string, secure []*tls.Config) (_ map[string]driver, hangUp func(), _ error) {
	routers := make([]*client.Router, c.connections())
	clients := map[string][]*client.Client{}
	hangUp = func() {
		var closing sync.WaitGroup
		for _, region := range clients {
			for _, each := range region {
				closing.Go(func() { each.Close() })
			}
		}
		closing.Wait()
	}
	for i := range routers {
		routes := map[string]*client.Client{}
		for prefix, endpoints := range groups {
			one, err := client.New(client.Config{
				Endpoints: endpoints, TLS: secure[i], HedgeAfter: c.HedgeAfter, NoEnvironment: true,
				Timeout: c.GiveUpAfter + time.Minute, MaxInFlight: max(c.Outstanding, c.Concurrency, 1024),
			})
			if err != nil {
				hangUp()
				return nil, nil, err
			}
			routes[prefix], clients[prefix] = one, append(clients[prefix], one)
		}
		var err error
		if routers[i], err = client.NewRouter(routes); err != nil {
			hangUp()
			return nil, nil, err
		}
	}
	drivers := map[string]driver{}
	for prefix := range groups {
		drivers[prefix] = keelhaulDriver{routers, clients[prefix]}
	}
	return drivers, hangUp, nil
}

func (d keelhaulDriver) router(controller int) *client.Router {
	return d.routers[controller%len(d.routers)]
}

func (d keelhaulDriver) client(controller int) *client.Client {
	return d.clients[controller%len(d.clients)]
}

func keelhaulStamp(s client.Stamp) stamp { return stamp{s.Epoch, int64(s.Index)} }

func keelhaulRecord(e client.Entry) record {
	return record{[]byte(e.Key), e.Value, int64(e.Modified), e.Version}
}

func (d keelhaulDriver) Get(ctx context.Context, controller int, key []byte) (answer, error) {
	result, err := d.router(controller).Get(ctx, string(key))
	return answer{stamp: keelhaulStamp(result.Stamp), record: keelhaulRecord(result.Entry())}, err
}

func (d keelhaulDriver) Scan(ctx context.Context, start, end []byte) (stamp, []record, error) {
	result, err := d.router(0).List(ctx, client.Range(string(start), string(end)))
	var records []record
	for _, entry := range result.Entries {
		records = append(records, keelhaulRecord(entry))
	}
	return keelhaulStamp(result.Stamp), records, err
}

func (d keelhaulDriver) Put(ctx context.Context, controller int, key, value []byte, lease int64) (answer, error) {
	result, err := d.router(controller).Do(ctx, client.Put(string(key), value).WithLease(client.LeaseID(lease)))
	return answer{stamp: keelhaulStamp(result.Stamp), applied: true}, err
}

func (d keelhaulDriver) PutAll(ctx context.Context, controller int, records []record) error {
	puts := make([]client.Op, len(records))
	for i, r := range records {
		puts[i] = client.Put(string(r.key), r.value)
	}
	_, err := d.router(controller).Do(ctx, client.Txn(puts...))
	return err
}

func (d keelhaulDriver) Swap(ctx context.Context, controller int, key, value []byte, since int64) (answer, error) {
	name := string(key)
	result, err := d.router(controller).Do(ctx,
		client.If(client.Modified(client.Key(name), client.Less, uint64(since)+1)).Then(client.Put(name, value)).Else(client.Get(name)))
	got := answer{stamp: keelhaulStamp(result.Stamp), applied: result.Succeeded}
	if len(result.Results) > 0 {
		got.record = keelhaulRecord(result.Results[0].Entry())
	}
	return got, err
}

func (d keelhaulDriver) Add(ctx context.Context, controller int, key []byte, _ int64) (answer, error) {
	result, err := d.router(controller).Add(ctx, string(key), 1)
	if errors.Is(err, client.ErrNotANumber) || errors.Is(err, client.ErrOverflow) {
		err = wrong("an add to %s: %v", key, err)
	}
	return answer{stamp: keelhaulStamp(result.Stamp), applied: true, total: result.Counter}, err
}

func (d keelhaulDriver) Grant(ctx context.Context, controller int, seconds int64) (int64, error) {
	result, err := d.client(controller).Do(ctx, client.GrantLease(time.Duration(seconds)*time.Second))
	return int64(result.Lease), err
}

func (d keelhaulDriver) Renew(ctx context.Context, controller int, lease int64) (answer, error) {
	result, err := d.client(controller).Do(ctx, client.RenewLease(client.LeaseID(lease)))
	got := answer{stamp: keelhaulStamp(result.Stamp), applied: err == nil}
	if errors.Is(err, client.ErrLeaseNotFound) {
		err = nil
	}
	return got, err
}

func (d keelhaulDriver) Revoke(ctx context.Context, controller int, lease int64) error {
	_, err := d.client(controller).Do(ctx, client.RevokeLease(client.LeaseID(lease)))
	if errors.Is(err, client.ErrLeaseNotFound) {
		return nil
	}
	return err
}

func (d keelhaulDriver) Watch(ctx context.Context, controller int, key []byte, after stamp, changed func(stamp, record)) error {
	changes := d.router(controller).Watch(ctx, client.Key(string(key)), client.Stamp{Epoch: after.epoch, Index: uint64(after.index)})
	for change, err := range changes {
		if _, reset := errors.AsType[*client.EpochChange](err); reset || errors.Is(err, client.ErrCompacted) {
			return errCompacted
		} else if err != nil {
			return err
		}
		for _, event := range change.Events {
			changed(keelhaulStamp(change.Stamp), keelhaulRecord(event.Entry))
		}
	}
	return nil
}

func (keelhaulDriver) IsKeelhaul(context.Context) (bool, error) { return true, nil }
