package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
	"github.com/keelhaul/keelhaul/internal/kv"
)

var ctx = context.Background()

// connect stands for client.New with the endpoints of a running group.
func connect() (c *client.Client, stop func()) {
	group := nativetest.Start(3, kv.Limits{})
	c = must(client.New(client.Config{Endpoints: group.Endpoints()}))
	return c, func() { c.Close(); group.Close() }
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func Example() {
	c, stop := connect()
	defer stop()

	must(c.Put(ctx, "feeder/7", []byte("open")))
	must(c.Put(ctx, "feeder/8", []byte("closed")))
	feeders := must(c.List(ctx, client.Prefix("feeder/")))
	for _, entry := range feeders.Entries {
		fmt.Printf("%s is %s\n", entry.Key, entry.Value)
	}
	fmt.Println(feeders.Stamp)
	// Output:
	// feeder/7 is open
	// feeder/8 is closed
	// epoch 1, index 3
}

func ExampleCompareAndSwap() {
	c, stop := connect()
	defer stop()

	read := must(c.Get(ctx, "setpoint")).Entry()
	fmt.Println(must(c.CompareAndSwap(ctx, "setpoint", read.Modified, []byte("230"))).Succeeded)
	late := must(c.CompareAndSwap(ctx, "setpoint", read.Modified, []byte("240")))
	fmt.Printf("%v, because it is now %s\n", late.Succeeded, late.Results[0].Value())
	// Output:
	// true
	// false, because it is now 230
}

func ExampleIf() {
	c, stop := connect()
	defer stop()

	trip := client.If(client.Missing("feeder/7/tripped")).
		Then(client.Put("feeder/7/tripped", nil), client.Add("trips", 1)).
		Else(client.Get("trips"))
	fmt.Println(must(c.Do(ctx, trip)).Succeeded, must(c.Do(ctx, trip)).Succeeded)
	// Output: true false
}

// A write that must not be applied twice is guarded by a key that it changes. Here that is the
// number of the meter's last reading, which only this meter writes.
func ExampleUnknownOutcomeError() {
	group := nativetest.Start(3, kv.Limits{})
	defer group.Close()
	c := must(client.New(client.Config{Endpoints: group.Endpoints()}))
	defer c.Close()

	last := must(c.Put(ctx, "meter/12/reading", []byte("40"))).Stamp
	count := client.If(client.Modified(client.Key("meter/12/reading"), client.Equal, last.Index)).
		Then(client.Put("meter/12/reading", []byte("41")), client.Add("pulses", 250))

	group.DropReplies(true) // The write takes effect, and its reply is lost.
	for {
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		_, err := c.Do(attempt, count)
		cancel()
		if _, unknown := errors.AsType[*client.UnknownOutcomeError](err); !unknown && !errors.Is(err, context.DeadlineExceeded) {
			must(0, err) // If the guard failed, an earlier attempt has counted.
			break
		}
		group.DropReplies(false)
	}
	fmt.Printf("%s\n", must(c.Get(ctx, "pulses")).Value())
	// Output: 250
}

// A meter saves each reading with its number before it sends it. After a reboot it sends the last one again.
func ExampleOp_Once() {
	c, stop := connect()
	defer stop()

	reading := client.Add("pulses", 250).Once("meter-12", 41)
	first, again := must(c.Do(ctx, reading)), must(c.Do(ctx, reading))
	fmt.Println(first.Counter, again.Counter, again.Duplicate)
	// Output: 250 250 true
}

func ExampleClient_Go() {
	c, stop := connect()
	defer stop()

	var inFlight sync.WaitGroup
	for range 1000 {
		inFlight.Add(1)
		c.Go(ctx, client.Add("pulses", 1), func(result client.Result, err error) {
			must(result, err)
			inFlight.Done()
		})
	}
	inFlight.Wait()
	fmt.Printf("%s\n", must(c.Get(ctx, "pulses")).Value())
	// Output: 1000
}

func ExampleClient_Watch() {
	c, stop := connect()
	defer stop()

	feeders := client.Prefix("feeder/")
	snapshot := must(c.List(ctx, feeders))
	must(c.Put(ctx, "feeder/7", []byte("open")))
	must(c.Delete(ctx, "feeder/7"))

	for change, err := range c.Watch(ctx, feeders, snapshot.Stamp) {
		event := must(change, err).Events[0]
		if event.Deleted {
			fmt.Println(event.Key, "is gone")
			break
		}
		fmt.Printf("%s is %s\n", event.Key, event.Value)
	}
	// Output:
	// feeder/7 is open
	// feeder/7 is gone
}

func ExampleClient_KeepLease() {
	c, stop := connect()
	defer stop()

	lease := must(c.KeepLease(ctx, 10*time.Second))
	must(c.Do(ctx, client.Put("online/controller-12", nil).WithLease(lease.ID())))
	// Work that depends on the lease runs under lease.Context().
	fmt.Println(must(c.Get(lease.Context(), "online/controller-12")).Found())

	must(0, lease.Revoke(ctx))
	fmt.Println(must(c.Get(ctx, "online/controller-12")).Found())
	// Output:
	// true
	// false
}

func ExampleClient_Lock() {
	c, stop := connect()
	defer stop()

	lock := must(c.Lock(ctx, "switching", client.LockOptions{TTL: 5 * time.Second}))
	fenced := client.If(lock.Held()).Then(client.Put("feeder/7", []byte("open")))
	fmt.Println("token", lock.Token(), must(c.Do(ctx, fenced)).Succeeded)

	must(0, lock.Unlock(ctx))
	fmt.Println("afterwards", must(c.Do(ctx, fenced)).Succeeded)
	// Output:
	// token 2 true
	// afterwards false
}

func ExampleEpochChange() {
	group := nativetest.Start(3, kv.Limits{})
	defer group.Close()
	notices := make(chan *client.EpochChange, 1)
	c := must(client.New(client.Config{
		Endpoints: group.Endpoints(),
		OnEpoch:   func(change *client.EpochChange) { notices <- change },
	}))
	defer c.Close()

	written := must(c.Put(ctx, "setpoint", []byte("230"))).Stamp
	group.NewEpoch(false) // A majority is corrupted, and the group resets.
	must(c.Get(ctx, "setpoint"))

	change := <-notices
	fmt.Println(change)
	fmt.Println("write it again:", change.MayHaveLost("setpoint", written))
	// Output:
	// keelhaul: the group went from epoch 1 to epoch 2; nothing was lost
	// write it again: false
}

func ExampleRouter() {
	north, stopNorth := connect()
	defer stopNorth()
	south, stopSouth := connect()
	defer stopSouth()

	regions := must(client.NewRouter(map[string]*client.Client{"north/": north, "south/": south}))
	fmt.Println(must(regions.Add(ctx, "south/trips", 1)).Counter)
	_, err := regions.Do(ctx, client.Txn(client.Add("north/trips", 1), client.Add("south/trips", 1)))
	fmt.Println(err)
	// Output:
	// 1
	// keelhaul: request spans more than one group: "north/trips" and "south/trips" are in different ones
}
