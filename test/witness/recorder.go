package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/keelhaul/keelhaul/client"
)

const (
	feeders  = 6 // groups of keys; few, so that clients collide
	coldKeys = 4096
	leaseTTL = 3
	// patience outlasts the pauses, so that what a replica answers on waking is heard.
	patience = 12 * time.Second
)

type recorder struct {
	pace   time.Duration
	serial atomic.Int64

	mu        sync.Mutex
	out       *json.Encoder
	newest    int64
	past      []int64          // the newest index, at each half second so far
	delivered map[string]int64 // by each door's watch
	stateSize int64
	keysUsed  map[string]bool
	receipted *Call    // the latest
	resting   []string // the keys of all acknowledged receipts
	announced map[client.Stamp]client.Epoch
}

// record runs every client until ctx ends, and then reads back what the group has kept.
// Those that are not tied to a replica use the entrances, which are the endpoints or some of Keelhaul's gateways.
func record(ctx context.Context, endpoints, entrances, drivers []string, pace time.Duration, keys credentials, to io.Writer) error {
	out := bufio.NewWriterSize(to, 1<<20)
	r := &recorder{pace: pace, out: json.NewEncoder(out), delivered: map[string]int64{}, keysUsed: map[string]bool{}, announced: map[client.Stamp]client.Epoch{}}
	secure := loadTLS(keys.full)
	stock, own := etcdDoor("etcd", 0, secure, entrances...), ownDoor("own", secure, entrances...)
	roaming := []*door{stock, own, ownDoor("own-2", secure, entrances...)}
	var pinned, gateways, plain []*door
	var campaigns []*gateway
	for i, endpoint := range endpoints {
		pinned = append(pinned, etcdDoor(fmt.Sprint("etcd-r", i+1), i+1, secure, endpoint))
		gateways = append(gateways, jsonDoor(i+1, newGateway(endpoint, secure)))
		plain = append(plain, httpDoor(i+1, newGateway(endpoint, secure)))
		campaigns = append(campaigns, newGateway(endpoint, secure))
	}

	var load, watches sync.WaitGroup
	repeat := func(every time.Duration, step func()) {
		load.Go(func() {
			for sleep(ctx, every/2+rand.N(every)) {
				step()
			}
		})
	}
	watchCtx, stopWatches := context.WithCancel(context.Background())
	defer stopWatches()
	watchers := append([]*door{stock, own, gateways[0], plain[len(plain)-1]}, pinned...)
	var steps []func()
	for _, program := range drivers {
		l := library{program, keys.full, entrances}
		d, holder := l.door(), l.start(context.Background())
		produce := r.producer(l.name(), d)
		watchers = append(watchers, l.door())
		steps = append(steps, func() { r.workPlainly(d); produce() }, func() { r.holdThrough(l.name(), holder) })
	}
	for i := 0; i < len(entrances) && !slices.Equal(entrances, endpoints); i++ {
		tied, web := etcdDoor(fmt.Sprint("etcd-gw", i+1), 0, secure, entrances[i]), httpDoor(0, newGateway(entrances[i], secure))
		web.name = fmt.Sprint("http-gw", i+1)
		watchers, campaigns = append(watchers, tied, web), append(campaigns, newGateway(entrances[i], secure))
		steps = append(steps, func() { r.work(tied) }, func() { r.swap(tied) }, func() { r.lease(ctx, tied) }, func() { r.workPlainly(web) })
	}
	for _, d := range watchers {
		watches.Go(func() { r.follow(watchCtx, d) })
	}
	sleep(ctx, time.Second)
	r.locked(func() { r.past = []int64{r.newest} })
	for _, doors := range [][]*door{roaming, roaming, pinned, gateways} {
		for _, d := range doors {
			repeat(pace, func() { r.work(d) })
		}
	}
	for _, step := range steps {
		repeat(2*pace, step)
	}
	for i := range 3 {
		repeat(2*pace, r.producer(fmt.Sprint("adder-", i), append([]*door{own, own, own}, plain...)...))
		repeat(2*pace, r.producer(fmt.Sprint("putter-", i), slices.Concat(pinned, gateways)...))
	}
	for i, d := range pinned {
		repeat(3*pace, func() { r.workPlainly(plain[i]) })
		repeat(100*time.Millisecond, func() { r.status(i+1, endpoints[i]) })
		repeat(time.Second, func() { r.memory(i+1, endpoints[i]) })
		repeat(3*pace, func() { r.reread(d) })
		repeat(3*pace, func() { r.cold(d) })
		repeat(3*pace, func() { r.swap(d) })
		repeat(300*time.Millisecond, func() { r.hash(d) })
		repeat(200*time.Millisecond, func() { r.header(d) })
		repeat(time.Second, func() { r.lease(ctx, d) })
		// A client that waits for a hung call would not notice the moment when its replica is back.
		repeat(250*time.Millisecond, func() { r.keys(d, 2*time.Second, r.receipt()) })
	}
	repeat(500*time.Millisecond, func() { r.locked(func() { r.past = append(r.past, r.newest) }) })
	repeat(7*time.Second, func() { r.compact(stock) })
	repeat(pace, func() { r.lockOwn(ctx, own) })
	repeat(pace, func() { r.campaign(ctx, stock, nil) })
	repeat(pace, func() { r.campaign(ctx, stock, campaigns[rand.N(len(campaigns))]) })
	repeat(500*time.Millisecond, func() { r.announcements(ctx, own) })
	for i := range 3 {
		holder := ownDoor(fmt.Sprint("holder-", i+1), secure, entrances...)
		repeat(pace, func() { r.hold(ctx, holder) })
	}
	for name, dir := range map[string]string{limited: keys.limited, revoked: keys.revoked} {
		if certificate := loadTLS(dir); certificate != nil {
			for i, endpoint := range endpoints {
				repeat(250*time.Millisecond, func() { r.attempt(name, i+1, endpoint, certificate) })
			}
		}
	}
	<-ctx.Done()
	summary := Summary{Replicas: len(endpoints), Stopped: now()}
	load.Wait()

	// The rest has a deadline, so that a group that stays broken still gets a verdict.
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	for summary.LastWrite == 0 && sleep(ctx, pace) {
		summary.LastWrite = r.keys(own, patience, &Call{Kind: "kv", Then: []Op{r.put(watched + "last")}}).Index
	}
	for rest, more := prefix(receipts), true; more && sleep(ctx, time.Millisecond); {
		if c := r.keys(stock, patience, &Call{Kind: "audit", Then: []Op{{Do: "get", Span: rest, Limit: 5000}}}); c.Outcome == answered {
			if page := c.Results[0]; page.More {
				rest.Key = page.KVs[len(page.KVs)-1].Key + "\x00"
			} else {
				more = false
			}
		}
	}
	epochs, _, _ := own.own.Epochs(ctx) // without them, no loss is excused
	summary.Epochs, summary.Announced = r.epochs(epochs), r.epochs(slices.Collect(maps.Values(r.announced)))
	for _, d := range watchers {
		for behind := true; behind && sleep(ctx, 10*time.Millisecond); {
			r.locked(func() { behind = r.delivered[d.name] < summary.LastWrite })
		}
	}
	stopWatches()
	watches.Wait()
	summary.StateSize = r.stateSize
	r.write(Line{Summary: &summary})
	return out.Flush()
}

// announcements keeps each record of an epoch as it was first seen, since a later epoch may lose the record.
func (r *recorder) announcements(ctx context.Context, d *door) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	epochs, _, _ := d.own.Epochs(ctx)
	r.locked(func() {
		for _, e := range epochs {
			if _, seen := r.announced[e.Opened]; !seen {
				r.announced[e.Opened] = e
			}
		}
	})
}

func (r *recorder) epochs(epochs []client.Epoch) (out []Epoch) {
	for _, e := range epochs {
		lost := map[string]bool{}
		for key := range r.keysUsed {
			if slices.ContainsFunc(e.LostKeys, func(s client.Span) bool { return s.Contains(key) }) {
				lost[key] = true
			}
		}
		var restored Stamp
		if e.Complete {
			restored = ownStamp(e.Restored)
		}
		out = append(out, Epoch{ownStamp(e.Opened), ownStamp(e.Previous), e.Lossy, e.LostLeases, e.RollCall, len(e.LostKeys), lost, restored})
	}
	return out
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

func (r *recorder) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

// write leaves errors to the final Flush, which repeats the first.
func (r *recorder) write(line Line) { r.locked(func() { _ = r.out.Encode(line) }) }

// ago returns the newest index of some half seconds ago, less a few, but none from before the watches began.
func (r *recorder) ago(halves int, less int64) (index int64) {
	r.locked(func() { index = max(r.past[0], r.past[max(0, len(r.past)-1-halves)]-less) })
	return index
}

// call times and records one call.
func (r *recorder) call(d *door, timeout time.Duration, c *Call, send func(context.Context, *Call) error) *Call {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	c.Client, c.Replica, c.Start = d.name, d.replica, now()
	err := send(ctx, c)
	c.End, c.Outcome = now(), d.outcome(err)
	if err != nil {
		c.Err = fmt.Sprintf("%.160s", err)
		time.Sleep(100 * time.Millisecond) // or a dead replica would fill the record
	}
	r.write(Line{Call: c})
	r.locked(func() {
		r.newest = max(r.newest, c.Index)
		for _, op := range slices.Concat(c.Then, c.Else) {
			r.keysUsed[op.Key] = true
		}
		if c.Kind == "receipt" && c.wrote() {
			r.receipted, r.resting = c, append(r.resting, c.Then[0].Key)
		}
	})
	return c
}

func (r *recorder) keys(d *door, timeout time.Duration, c *Call) *Call {
	return r.call(d, timeout, c, d.send)
}

func (r *recorder) put(key string) Op {
	value := strconv.AppendInt([]byte("v"), r.serial.Add(1), 36)
	size := 0
	if n := rand.N(3000); n == 0 {
		size = 400 << 10 // three of these just fit in one request
	} else if n < 20 {
		size = rand.N(40 << 10)
	}
	for len(value) < size {
		value = strconv.AppendUint(append(value, ' '), rand.Uint64(), 36)
	}
	return Op{Do: "put", Span: Span{Key: key}, Value: abridge(value), whole: value}
}

// receipt writes a key that nothing touches again, so that no later write can hide its loss.
func (r *recorder) receipt() *Call {
	c := &Call{Kind: "receipt", Then: []Op{r.put(fmt.Sprint(receipts, r.serial.Add(1)))}}
	// Guards that just hold and just fail go the other way, if recovery replays them on a state that differs.
	r.locked(func() {
		if last := r.receipted; last != nil {
			c.If = []*Guard{nil, nil, {Span: last.Then[0].Span, At: last.Index}, {Span: last.Then[0].Span, Below: last.Index}}[rand.N(4)]
		}
	})
	return c
}

// reread reads a receipt of any age. An old one comes back from a checkpoint after a restart, and not from the log.
func (r *recorder) reread(d *door) {
	var key string
	r.locked(func() {
		if len(r.resting) > 0 {
			key = r.resting[rand.N(len(r.resting))]
		}
	})
	if key != "" {
		r.keys(d, 2*time.Second, &Call{Kind: "reread", Then: []Op{{Do: "get", Span: Span{Key: key}}}})
	}
}

// cold reads or overwrites a key that has rested, so that an older value which comes back is noticed.
func (r *recorder) cold(d *door) {
	op := Op{Do: "get", Span: Span{Key: fmt.Sprint(cold, rand.N(coldKeys))}}
	if rand.N(3) == 0 {
		op = r.put(op.Key)
	}
	r.keys(d, 2*time.Second, &Call{Kind: "cold", Then: []Op{op}})
}

// swap reads a feeder's key a, and replaces it if it still has that value. It needs etcd's client or the gateway.
func (r *recorder) swap(d *door) {
	get := Op{Do: "get", Span: Span{Key: fmt.Sprint(watched, rand.N(feeders), "/a")}}
	read := r.keys(d, 2*time.Second, &Call{Kind: "kv", Then: []Op{get}})
	if read.Outcome != answered || len(read.Results[0].KVs) == 0 {
		return
	}
	if value := read.Results[0].KVs[0].Value; !strings.Contains(value, "#") { // an abridged value cannot be compared
		r.keys(d, 2*time.Second, &Call{Kind: "kv", If: &Guard{Span: get.Span, Value: value}, Then: []Op{r.put(get.Key)}, Else: []Op{get}})
	}
}

// work makes one random call on a feeder. Its key a is never deleted, and is Porcupine's register.
// The two plain deletions share no key, so the judge can tell which of them made a change.
func (r *recorder) work(d *door) {
	f := fmt.Sprint(watched, rand.N(feeders), "/")
	all, tail := prefix(f), Span{f + "c", f + "f"}
	some := func() string { return f + string(rune('a'+rand.N(5))) }
	list := Op{Do: "get", Span: all}
	c := &Call{Kind: "kv"}
	switch rand.N(14) {
	case 0, 1:
		c.Then = []Op{{Do: "get", Span: Span{Key: f + "a"}}}
	case 2:
		c.Then = []Op{list}
	case 3:
		c.Then = []Op{{Do: "get", Span: prefix(watched), Limit: 1 + rand.Int64N(3), Descending: rand.N(2) == 0}, {Do: "count", Span: prefix(watched)}}
	case 4, 5:
		c.Then = []Op{{Do: "get", Span: all, At: r.ago(rand.N(50), rand.Int64N(20))}}
	case 6, 7:
		c.Then = []Op{r.put(some())}
	case 8:
		c.Then = []Op{{Do: "delete", Span: []Span{{Key: f + "b"}, tail}[rand.N(2)]}}
	case 9:
		c.Then = []Op{r.put(f + "a"), r.put(f + "c"), r.put(f + "e"), list}
	case 10, 11:
		seen := r.keys(d, patience, &Call{Kind: "kv", Then: []Op{list}}).Index
		c.If = &Guard{Span: all, Below: seen + 1}
		c.Then, c.Else = []Op{r.put(f + "a"), {Do: "delete", Span: tail}, r.put(f + "b")}, []Op{list}
	case 12:
		c.If = &Guard{Span: Span{Key: f + "b"}}
		c.Then, c.Else = []Op{{Do: "delete", Span: c.If.Span}, r.put(f + "d")}, []Op{r.put(f + "b"), {Do: "count", Span: all}}
	case 13:
		if c.Then = []Op{{Do: "add", Span: Span{Key: f + "n"}}}; d.own == nil {
			c = r.receipt()
		}
	}
	r.keys(d, patience, c)
}

// follow watches for ever, resuming where it can and reading afresh where it cannot.
func (r *recorder) follow(ctx context.Context, d *door) {
	for from := int64(0); ctx.Err() == nil; {
		// Reading where history begins, and not where it ends, shows the judge how an epoch opened.
		read := r.keys(d, 2*time.Second, &Call{Kind: "kv", Then: []Op{{Do: "get", Span: prefix(watched), At: max(from, 0)}}})
		if read.Outcome != answered {
			if compacted(read) {
				from = 0
			}
			continue
		}
		w := Watch{ID: r.serial.Add(1), Client: d.name, Plain: d.plain, Stamp: read.Stamp, KVs: read.Results[0].KVs}
		if from > 0 {
			w.Index = from
		}
		r.write(Line{Watch: &w})
		r.locked(func() { r.delivered[d.name] = w.Index })
		after := w.Stamp
		for from = 0; from == 0 && sleep(ctx, 50*time.Millisecond); {
			// Ending a healthy watch now and then tries resuming, and history, far more often than faults would.
			spell, cancel := context.WithTimeout(ctx, 40*time.Second+rand.N(40*time.Second))
			from = d.watch(spell, after, func(s Stamp, events []Event) {
				r.write(Line{Change: &Change{w.ID, now(), s, events}})
				r.locked(func() { r.delivered[d.name] = s.Index })
				after.Index = max(after.Index, s.Index)
			})
			if spell.Err() != nil {
				from = 0
			}
			cancel()
		}
	}
}

// lease gives a lease two keys, renews it a few times, and then revokes or abandons it.
func (r *recorder) lease(ctx context.Context, d *door) {
	grant := r.call(d, patience, &Call{Kind: "grant"}, func(ctx context.Context, c *Call) error {
		reply, err := d.etcd.Grant(ctx, leaseTTL)
		if err == nil {
			c.Stamp, c.Arg, c.Number = stampOf(reply.ResponseHeader), int64(reply.ID), reply.TTL
		}
		return err
	})
	if grant.Outcome != answered {
		return
	}
	id := clientv3.LeaseID(grant.Arg)
	x, y := r.put(fmt.Sprintf("%s%x/x", leased, id)), r.put(fmt.Sprintf("%s%x/y", leased, id))
	x.Lease, y.Lease = grant.Arg, grant.Arg
	r.keys(d, patience, &Call{Kind: "kv", Then: []Op{x, y}})
	// Some renewals come just as the lease runs out, to race with its end.
	for n := rand.N(4); n > 0 && sleep(ctx, rand.N(leaseTTL*1200*time.Millisecond)); n-- {
		r.call(d, patience, &Call{Kind: "renew", Arg: grant.Arg}, func(ctx context.Context, c *Call) error {
			reply, err := d.etcd.KeepAliveOnce(context.WithValue(ctx, doubtKey{}, &c.Doubted), id)
			if err == nil {
				c.Stamp, c.Number = stampOf(reply.ResponseHeader), reply.TTL
			}
			return err
		})
	}
	if rand.N(4) == 0 {
		r.call(d, patience, &Call{Kind: "revoke", Arg: grant.Arg}, func(ctx context.Context, c *Call) error {
			reply, err := d.etcd.Revoke(context.WithValue(ctx, doubtKey{}, &c.Doubted), id)
			if err == nil {
				c.Stamp = stampOf(reply.Header)
			}
			return err
		})
	}
}

func (r *recorder) compact(d *door) {
	r.call(d, patience, &Call{Kind: "compact", Arg: r.ago(40, 0)}, func(ctx context.Context, c *Call) error {
		reply, err := d.etcd.Compact(ctx, c.Arg)
		if err == nil {
			c.Stamp = stampOf(reply.Header)
		}
		return err
	})
}

// hash asks for a revision that the other replicas are being asked for too.
func (r *recorder) hash(d *door) {
	r.call(d, 2*time.Second, &Call{Kind: "hash", Arg: r.ago(0, 0)}, func(ctx context.Context, c *Call) error {
		reply, err := pb.NewMaintenanceClient(d.etcd.ActiveConnection()).HashKV(ctx, &pb.HashKVRequest{Revision: c.Arg})
		c.Stamp, c.Number = stampOf(reply.GetHeader()), int64(reply.GetHash())
		return err
	})
}

// header makes one of the calls that etcd answers from one member's state. Here their stamps must not fall either.
func (r *recorder) header(d *door) {
	kinds := []string{"status", "members", "alarms", "time-to-live", "watch-opens", "watch-progress"}
	r.call(d, patience, &Call{Kind: kinds[rand.N(len(kinds))]}, func(ctx context.Context, c *Call) (err error) {
		var reply interface{ GetHeader() *pb.ResponseHeader }
		switch conn := d.etcd.ActiveConnection(); c.Kind {
		case "status":
			var status *pb.StatusResponse
			status, err = pb.NewMaintenanceClient(conn).Status(ctx, &pb.StatusRequest{})
			r.locked(func() { r.stateSize = max(r.stateSize, status.GetDbSize()) })
			reply = status
		case "members":
			reply, err = pb.NewClusterClient(conn).MemberList(ctx, &pb.MemberListRequest{})
		case "alarms":
			reply, err = pb.NewMaintenanceClient(conn).Alarm(ctx, &pb.AlarmRequest{})
		case "time-to-live":
			reply, err = pb.NewLeaseClient(conn).LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: 1})
		default:
			var stream pb.Watch_WatchClient
			if stream, err = pb.NewWatchClient(conn).Watch(ctx); err != nil {
				return err
			}
			// A failure to send shows in Recv.
			_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(root)}}})
			if reply, err = stream.Recv(); err == nil && c.Kind == "watch-progress" && sleep(ctx, 200*time.Millisecond) {
				c.Start = now()
				_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
				var progress *pb.WatchResponse
				if progress, err = stream.Recv(); progress.GetCanceled() {
					return errors.New("a new epoch ended the watch, perhaps before the request")
				}
				reply = progress
			}
		}
		c.Stamp = stampOf(reply.GetHeader())
		return cmp.Or(err, ctx.Err())
	})
}

// page returns a page from the HTTP port of the replica with this client port, or nothing after a second.
func page(endpoint, path string) []byte {
	host, port, _ := net.SplitHostPort(endpoint)
	web := http.Client{Timeout: time.Second}
	reply, err := web.Get("http://" + net.JoinHostPort(host, strconv.Itoa(must(strconv.Atoi(port))+2)) + path)
	if err != nil {
		return nil
	}
	defer reply.Body.Close()
	text, _ := io.ReadAll(reply.Body)
	return text
}

func (r *recorder) status(replica int, endpoint string) {
	var s Status
	if json.Unmarshal(page(endpoint, "/status"), &s) != nil {
		s = Status{}
	}
	s.Replica, s.Seen = replica, now()
	r.write(Line{Status: &s})
}

func (r *recorder) memory(replica int, endpoint string) {
	m := Memory{Replica: replica}
	wanted := map[string]*int64{"process_resident_memory_bytes": &m.Resident, "keelhaul_state_bytes": &m.State}
	for line := range strings.SplitSeq(string(page(endpoint, "/metrics")), "\n") {
		if name, text, _ := strings.Cut(line, " "); wanted[name] != nil {
			value, _ := strconv.ParseFloat(text, 64)
			*wanted[name] = int64(value)
		}
	}
	if m.Resident > 0 {
		r.write(Line{Memory: &m})
	}
}

// hold keeps heldLock for 0.4 s.
func (r *recorder) hold(ctx context.Context, d *door) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	lock, err := d.own.Lock(ctx, heldLock, client.LockOptions{TTL: leaseTTL * time.Second})
	if err != nil {
		return
	}
	defer lock.Unlock(ctx) // if this fails, the lease's end releases the lock
	r.keep(Hold{Client: d.name, Token: lock.Token()}, func() bool {
		time.Sleep(20 * time.Millisecond)
		return lock.Err() == nil
	})
}

// keep records for how long a client says that it has the lock.
func (r *recorder) keep(h Hold, stillHeld func() bool) {
	h.Start = now()
	for range 20 {
		if at := now(); stillHeld() {
			h.End = at
		}
	}
	if h.End > 0 {
		r.write(Line{Hold: &h})
	}
}

// fenced is what a holder does: it writes if its key is still there, and lists the queue at that moment.
func (r *recorder) fenced(d *door, guard Guard, token int64) {
	r.keys(d, patience, &Call{Kind: "fenced", Arg: token, If: &guard,
		Then: []Op{{Do: "get", Span: prefix(lockName + "/")}, r.put(root + "fenced")}})
}

func (r *recorder) lockOwn(ctx context.Context, d *door) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	lock, err := d.own.Lock(ctx, lockName, client.LockOptions{TTL: leaseTTL * time.Second})
	if err != nil {
		return
	}
	defer lock.Unlock(ctx)
	// The client does not tell its key, but the token is the index at which that was made.
	queue, _ := d.own.List(ctx, client.Prefix(lockName+"/"))
	for _, e := range queue.Entries {
		if e.Created == lock.Token() {
			r.fenced(d, Guard{Span: Span{Key: e.Key}}, int64(lock.Token()))
		}
	}
}

// campaign contends for the same lock as an election: etcd's library's, or with a gateway the replica's own.
func (r *recorder) campaign(ctx context.Context, d *door, g *gateway) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	session, err := concurrency.NewSession(d.etcd, concurrency.WithTTL(leaseTTL), concurrency.WithContext(ctx))
	if err != nil {
		return
	}
	defer session.Close()
	if g == nil {
		if e := concurrency.NewElection(session, lockName); e.Campaign(ctx, "") == nil {
			r.fenced(d, Guard{Span: Span{Key: e.Key()}}, e.Rev())
		}
		return
	}
	var won struct {
		Leader struct {
			Key []byte
			Rev int64 `json:",string"`
		}
	}
	text, err := g.ask(ctx, "election/campaign", must(json.Marshal(map[string]any{"name": []byte(lockName), "lease": fmt.Sprint(int64(session.Lease()))})))
	if err == nil && json.Unmarshal(text, &won) == nil {
		r.fenced(&door{name: "json-campaign", send: d.send}, Guard{Span: Span{Key: string(won.Leader.Key)}}, won.Leader.Rev)
	}
}
