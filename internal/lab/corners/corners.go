package main

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
)

// A corner runs through the first so many ways of a side.
type corner struct {
	name        string
	usual, ways int
	run         func(t *trial, size int)
}

const everyWay, valueBytes = 4, 256

// The small corners share one group, and the large ones another.
var (
	small = []corner{
		{"a get of %d B", valueBytes, everyWay, (*trial).gets},
		{"a get of %d B", 50_000, everyWay, (*trial).gets},
		{"a put of %d B", valueBytes, everyWay, func(t *trial, size int) { t.puts(1, size) }},
		{"a put of %d B", 50_000, everyWay, func(t *trial, size int) { t.puts(1, size) }},
		{"64 puts of %d B at once", 2500, everyWay, func(t *trial, size int) { t.puts(64, size) }},
		{"a transaction of %d puts", 10, everyWay, (*trial).transactions},
		{"a scan of %d keys", 10, everyWay, func(t *trial, size int) { t.scans(size, size) }},
		{"a scan of %d keys", 1000, everyWay, func(t *trial, size int) { t.scans(size, size) }},
		{"a put, until %d watches have it", 100, everyWay, (*trial).watches},
		{"%d rivals each hold a lock", 2, everyWay, (*trial).locks},
		{"a stream of puts of %d B", 100_000, 1, (*trial).stream},
	}
	large = []corner{
		{"a backup of %d keys", 50_000, 1, (*trial).backups},
		{"the first ten of %d keys", 50_000, everyWay, func(t *trial, size int) { t.scans(size, 10) }},
		{"a deletion of %d keys", 50_000, 1, func(t *trial, size int) { t.ending(size, false) }},
		{"the end of a lease of %d keys", 50_000, 1, func(t *trial, size int) { t.ending(size, true) }},
	}
)

type trial struct {
	*side
	way
	report func(part string, figure time.Duration)
}

func random(size int) string {
	raw := make([]byte, size)
	rand.Read(raw)
	return base64.StdEncoding.EncodeToString(raw)[:size]
}

// together passes a panic on to its caller.
func together(count int, call func(i int)) {
	var all sync.WaitGroup
	failures := make([]any, count)
	for i := range count {
		all.Go(func() {
			defer func() { failures[i] = recover() }()
			call(i)
		})
	}
	all.Wait()
	for _, failure := range failures {
		if failure != nil {
			panic(failure)
		}
	}
}

func timed(call func()) time.Duration {
	began := time.Now()
	call()
	return time.Since(began)
}

// repeat reports the median of a quarter of a second's calls, and of five at least.
func (t *trial) repeat(call func()) {
	call()
	var all []time.Duration
	for began := time.Now(); len(all) < 5 || time.Since(began) < time.Second/4; {
		all = append(all, timed(call))
	}
	t.report("", median(all))
}

// mayTimeOut reports whether a call did, which is a long wait and no wrong answer. It panics at any other error.
func mayTimeOut(err error) bool {
	timedOut := errors.Is(err, rpctypes.ErrTimeout)
	if !timedOut {
		check(err)
	}
	return timedOut
}

// beside reports the longest that another client waits for a small put, while some work goes on.
func (t *trial) beside(work func()) {
	var done atomic.Bool
	var longest time.Duration
	other := stockWay{connect(t.stock.Endpoints()[0])}
	defer other.Close()
	other.put("other", "")
	together(2, func(i int) {
		if i == 0 {
			defer done.Store(true)
			work()
			return
		}
		for ; !done.Load(); time.Sleep(time.Millisecond) {
			longest = max(longest, timed(func() {
				_, err := other.Put(always, "other", "")
				mayTimeOut(err)
			}))
		}
	})
	t.report(": others' longest wait", longest)
}

// filled is keys under a prefix, and their values.
type filled struct {
	prefix string
	values []string
}

func (f filled) key(i int) string { return fmt.Sprintf("%s%07d", f.prefix, i) }

func (t *trial) fill(keys int, lease clientv3.LeaseID) filled {
	f := filled{rand.Text()[:8] + "/", make([]string, keys)}
	const writers, batch = 8, 100
	together(writers, func(writer int) {
		for first := writer * batch; first < keys; first += writers * batch {
			var puts []clientv3.Op
			for i := first; i < min(first+batch, keys); i++ {
				f.values[i] = random(valueBytes)
				puts = append(puts, clientv3.OpPut(f.key(i), f.values[i], clientv3.WithLease(lease)))
			}
			must(t.stock.Txn(always).Then(puts...).Commit())
		}
	})
	return f
}

func (t *trial) count(prefix string) int {
	return int(must(t.stock.Get(always, prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())).Count)
}

func (t *trial) gets(size int) {
	key, value := rand.Text(), random(size)
	t.put(key, value)
	t.repeat(func() { expect(t.get(key) == value, "a value") })
}

// puts takes each value from another place of one random text.
func (t *trial) puts(writers, size int) {
	prefix, text, turn := rand.Text(), random(2*writers*size), 0
	value := func(i int) string { return text[(turn*writers+i)%(2*writers)*size:][:size] }
	t.repeat(func() {
		turn++
		together(writers, func(i int) { t.put(fmt.Sprint(prefix, i), value(i)) })
	})
	for i := range writers {
		expect(t.get(fmt.Sprint(prefix, i)) == value(i), "the last put")
	}
}

func (t *trial) transactions(size int) {
	w, ok := t.way.(transactor)
	if !ok {
		return
	}
	prefix, keys, written := rand.Text(), make([]string, size), 0
	t.repeat(func() {
		for i := range keys {
			keys[i], written = fmt.Sprint(prefix, written), written+1
		}
		expect(w.create(keys, random(valueBytes)), "a comparison")
	})
	expect(!w.create(keys, "") && t.count(prefix) == written, "the transactions' keys")
}

func (t *trial) scans(keys, limit int) {
	if len(t.scanned.values) != keys {
		t.scanned = t.fill(keys, 0)
	}
	t.repeat(func() { expect(slices.Equal(t.list(t.scanned.prefix, limit), t.scanned.values[:limit]), "a scan") })
}

func (t *trial) watches(count int) {
	ctx, cancel := context.WithCancel(always)
	defer cancel()
	key, watches := rand.Text(), make([]func() string, count)
	for i := range watches {
		watches[i] = t.watch(ctx, key)
	}
	t.repeat(func() {
		value := random(valueBytes)
		t.put(key, value)
		for _, next := range watches {
			expect(next() == value, "an event")
		}
	})
}

func (t *trial) locks(rivals int) {
	name, sessions := rand.Text(), make([]*concurrency.Session, rivals)
	for i := range sessions {
		sessions[i] = must(concurrency.NewSession(t.stock))
		defer sessions[i].Close()
	}
	var holders atomic.Int32
	t.repeat(func() {
		together(rivals, func(i int) {
			defer t.lock(name, sessions[i])()
			expect(holders.Add(1) == 1, "two hold a lock")
			time.Sleep(50 * time.Microsecond)
			holders.Add(-1)
		})
	})
}

func (t *trial) stream(size int) { t.beside(func() { t.puts(4, size) }) }

// backups restores into a group whose keys have all changed since.
func (t *trial) backups(keys int) {
	f, file := t.fill(keys, 0), filepath.Join(t.dir, "backup")
	t.report("", timed(func() { t.backup(file) }))
	t.clear(f.prefix)
	t.report(": its restore", timed(func() {
		t.restore(file)
		expect(t.get(f.key(keys-1)) == f.values[keys-1], "a restored value")
	}))
	expect(t.count(f.prefix) == keys, "the restored keys")
	t.clear(f.prefix)
	check(os.Remove(file))
}

// clear deletes the keys that fill has made, 10,000 at a time.
func (t *trial) clear(prefix string) {
	for i := range 1000 {
		must(t.stock.Delete(always, fmt.Sprintf("%s%03d", prefix, i), clientv3.WithPrefix()))
	}
}

// ending lasts until a watch of the last key has heard of it, and a second more, in case work is left.
func (t *trial) ending(keys int, byLease bool) {
	var lease clientv3.LeaseID
	if byLease {
		lease = must(t.stock.Grant(always, 3600)).ID
	}
	f := t.fill(keys, lease)
	ctx, cancel := context.WithCancel(always)
	defer cancel()
	last := stockWay{t.stock}.watch(ctx, f.key(keys-1))
	time.Sleep(time.Second)
	t.beside(func() {
		began := time.Now()
		if byLease {
			if _, err := t.stock.Revoke(always, lease); !errors.Is(err, rpctypes.ErrLeaseNotFound) { // the client repeats a call that times out
				mayTimeOut(err)
			}
		} else if response, err := t.stock.Delete(always, f.prefix, clientv3.WithPrefix()); !mayTimeOut(err) {
			expect(response.Deleted == int64(keys), "the number deleted")
		}
		t.report("", time.Since(began))
		expect(last() == "", "the last key's event")
		t.report(": its last event", time.Since(began))
		time.Sleep(time.Second)
	})
	expect(t.count(f.prefix) == 0, "keys are left")
}
