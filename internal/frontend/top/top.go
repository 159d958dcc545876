// Package top finds a replica's busiest clients and prefixes. It counts only while somebody asks.
package top

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

const (
	// Longest bounds a measurement.
	Longest = time.Minute
	// A tally that reaches maxNames forgets the quieter half.
	maxNames = 4096
	// A prefix is cut at maxPrefix bytes.
	maxPrefix = 128
)

// The errors of [Meter.Measure].
var (
	ErrTooLong = errors.New("a measurement may last a minute")
	errCrowded = errors.New("too many measurements at once")
)

// Meter is safe for concurrent use. The zero Meter is ready.
type Meter struct {
	running [4]atomic.Pointer[measurement]
}

type measurement struct {
	depth uint32

	mutex             sync.Mutex
	clients, prefixes tally
	total             pb.Usage
}

// Count takes each request that a client makes. One that was refused unread has no bytes.
func (m *Meter) Count(client string, request *backend.Request) {
	for i := range m.running {
		if one := m.running[i].Load(); one != nil {
			one.count(client, request)
		}
	}
}

func (m *measurement) count(client string, request *backend.Request) {
	usage := pb.Usage{Requests: 1, Bytes: int64(len(request.Wrapped))}
	if !request.ReadOnly {
		usage.Writes = 1
	}
	var key []byte
	if !request.Privileged && !request.Renewal {
		r, _ := pb.UnwrapRequest(request.Wrapped)
		kvapi.EachKey(r, func(named, _ []byte) {
			if len(key) == 0 {
				key = named
			}
		})
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	add(&m.total, &usage)
	m.clients.add([]byte(client), &usage)
	m.prefixes.add(prefixOf(key, m.depth), &usage)
}

func prefixOf(key []byte, depth uint32) []byte {
	key = key[:min(len(key), maxPrefix)]
	end := len(key)
	for i := 1; i < len(key) && depth > 0; i++ {
		if key[i] == '/' {
			end, depth = i+1, depth-1
		}
	}
	return key[:end]
}

// Measure counts for as long as it is asked to.
func (m *Meter) Measure(ctx context.Context, request *pb.TopRequest) (*pb.TopResponse, error) {
	duration := time.Duration(request.Millis) * time.Millisecond
	if duration > Longest {
		return nil, ErrTooLong
	}
	one, slot := &measurement{depth: request.Depth, clients: tally{}, prefixes: tally{}}, 0
	for !m.running[slot].CompareAndSwap(nil, one) {
		if slot++; slot == len(m.running) {
			return nil, errCrowded
		}
	}
	defer m.running[slot].Store(nil)
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(duration):
	}
	one.mutex.Lock()
	defer one.mutex.Unlock()
	return Sum(&pb.TopResponse{Clients: one.clients.list(), Prefixes: one.prefixes.list(), Total: &one.total}), nil
}

// Sum adds up some replicas' responses, and sorts the result, which shares no counts with them.
func Sum(responses ...*pb.TopResponse) *pb.TopResponse {
	sum := &pb.TopResponse{Total: new(pb.Usage)}
	for _, r := range responses {
		sum.Clients, sum.Prefixes = append(sum.Clients, r.GetClients()...), append(sum.Prefixes, r.GetPrefixes()...)
		add(sum.Total, r.GetTotal())
	}
	sum.Clients, sum.Prefixes = rank(sum.Clients), rank(sum.Prefixes)
	return sum
}

func rank(list []*pb.Usage) []*pb.Usage {
	sums := map[string]*pb.Usage{}
	for _, u := range list {
		if sums[string(u.Name)] == nil {
			sums[string(u.Name)] = &pb.Usage{Name: u.Name}
		}
		add(sums[string(u.Name)], u)
	}
	return slices.SortedFunc(maps.Values(sums), func(a, b *pb.Usage) int {
		return cmp.Or(cmp.Compare(b.Requests, a.Requests), bytes.Compare(a.Name, b.Name))
	})
}

func add(sum, u *pb.Usage) {
	sum.Requests, sum.Writes, sum.Bytes = sum.Requests+u.GetRequests(), sum.Writes+u.GetWrites(), sum.Bytes+u.GetBytes()
}

// tally is a summary after Misra and Gries. When it is full, all weights fall by their median, and those left
// with none go. Half of the names pay that in full, so none misses more than 2 in maxNames of all requests.
type tally map[string]*counter

type counter struct {
	usage  pb.Usage
	weight int64
}

func (t tally) add(name []byte, u *pb.Usage) {
	c := t[string(name)]
	if c == nil {
		if len(t) >= maxNames {
			t.thin()
		}
		c = &counter{usage: pb.Usage{Name: bytes.Clone(name)}}
		t[string(name)] = c
	}
	c.weight++
	add(&c.usage, u)
}

func (t tally) thin() {
	weights := make([]int64, 0, len(t))
	for _, c := range t {
		weights = append(weights, c.weight)
	}
	slices.Sort(weights)
	maps.DeleteFunc(t, func(_ string, c *counter) bool {
		c.weight -= weights[len(weights)/2]
		return c.weight <= 0
	})
}

func (t tally) list() (list []*pb.Usage) {
	for _, c := range t {
		list = append(list, &c.usage)
	}
	return list
}
