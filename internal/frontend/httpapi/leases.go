package httpapi

import (
	"fmt"
	"math"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/leads"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/queue"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

const (
	// maxWaitMillis bounds how long a call for a lock is kept waiting.
	maxWaitMillis = 10_000
	maxLockName   = 1 << 10
)

func (f *fields) lease() int64 { return f.number("lease", 1, math.MaxInt64) }

func grant(c *call) (members, error) {
	response, err := c.relay(func(f *fields) *pb.Request {
		return &pb.Request{Op: &pb.Request_LeaseGrant{LeaseGrant: &pb.LeaseGrantRequest{Ttl: f.number("ttl", 1, math.MaxInt64)}}}
	})
	lease := response.GetLeaseGrant()
	return func(o object) object { return o.number("lease", lease.GetId()).number("ttl", lease.GetTtl()) }, err
}

// renew looks at its fence afterwards, since a lock's key can go while its lease stays.
func renew(c *call) (members, error) {
	fence := c.in.fence()
	response, err := c.relay(func(f *fields) *pb.Request {
		return &pb.Request{Op: &pb.Request_LeaseRenew{LeaseRenew: &pb.LeaseRenewRequest{Id: f.lease()}}}
	})
	if err == nil && fence != nil {
		// The fence is read again, so that no copy of it has waited without a checksum.
		c.tab.KeepStep(c.tab.Keep(access.Response, nil))
		var check *pb.Response
		if check, err = c.relay(func(f *fields) *pb.Request { return f.fence() }); err == nil && !check.GetTxn().GetSucceeded() {
			err = errFenced
		}
	}
	lease := response.GetLeaseRenew()
	return func(o object) object { return o.number("lease", lease.GetId()).number("ttl", lease.GetTtl()) }, err
}

func revoke(c *call) (members, error) {
	lease, err := accepted(c, (*fields).lease)
	if err != nil {
		return nil, err
	}
	response, err := access.EndLease(c.ctx, &c.group, *lease)
	c.header = response.GetHeader()
	return nothing, err
}

func (c *call) queues() queue.Queues {
	return queue.Queues{Backend: &c.group, Broker: c.broker}
}

func lock(c *call) (members, error) {
	wait := time.Duration(c.in.optional("wait_ms", maxWaitMillis)) * time.Millisecond
	until := time.Now().Add(wait)
	claim, err := accepted(c, func(f *fields) queue.Claim {
		claim := queue.Claim{Name: f.bytes("name", 1, maxLockName), Lease: f.lease(), IsLock: true, Until: until}
		if f.hasBytes("value") {
			claim.Value = f.bytes("value", 0, kvapi.MaxRequestBytes)
		}
		return claim
	})
	if err != nil {
		return nil, err
	}
	switch won, err := c.queues().Contend(c.ctx, *claim); err {
	case nil:
		c.header = won.Response.Header
		return func(o object) object { return o.flag("held", true).bytes("key", won.Key).number("token", won.Token) }, nil
	case queue.ErrWaiting:
		if err := c.askNothing(); err != nil {
			return nil, fmt.Errorf("the lease may have a place in the queue: %s", err.Error()) // which a refusal would deny
		}
		return func(o object) object { return o.flag("held", false) }, nil
	case queue.ErrLeaseEnded:
		return nil, pb.Error_ERROR_LEASE_NOT_FOUND
	default:
		return nil, err
	}
}

func leader(c *call) (members, error) {
	name, err := accepted(c, func(f *fields) []byte { return f.bytes("name", 1, maxLockName) })
	if err != nil {
		return nil, err
	}
	response, err := access.Do(c.ctx, &c.group, func() *pb.Request { return leads.Leader(*name) })
	if err != nil {
		return nil, err
	}
	c.header, c.size = response.Header, response.SizeVT()
	return func(o object) object {
		holder := leads.Holder(*name, response)
		if holder == nil {
			return o.flag("found", false).flag("settling", leads.Pause(response) > 0)
		}
		return o.flag("found", true).bytes("value", holder.Value).number("token", holder.CreateRevision)
	}, nil
}

func unlock(c *call) (members, error) {
	key, err := accepted(c, func(f *fields) []byte {
		if f.hasBytes("key") {
			return f.key()
		}
		return queue.Stem(f.bytes("name", 1, maxLockName), f.lease())
	})
	if err != nil {
		return nil, err
	}
	response, err := c.queues().Release(c.ctx, *key)
	c.header = response.GetHeader()
	return nothing, err
}
