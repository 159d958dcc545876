package main

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// A comparison uses one replica through each door, and holds every answer against a sound replica's.
type comparison struct {
	*tally
	sound *door
	stop  func()
	// notes are for finding out why a client was not served.
	notes *log.Logger

	mu sync.Mutex
	// changes are what the sound replica's watch has delivered.
	changes []Change
	// worked has, for each client, a moment after which it has had a right answer.
	worked map[string]Time
}

func startComparison(t *tally, notes *log.Logger, victim, sound string) *comparison {
	ctx, cancel := context.WithCancel(context.Background())
	c := &comparison{tally: t, notes: notes, sound: ownDoor("sound", nil, sound), worked: map[string]Time{}}
	doors := []*door{etcdDoor("etcd", 0, nil, victim), jsonDoor(0, newGateway(victim, nil)), ownDoor("own", nil, victim), httpDoor(0, newGateway(victim, nil))}
	doors[1].name, doors[3].name = "json", "http"
	_, start := c.truth(ctx, watched)
	var clients sync.WaitGroup
	clients.Go(func() {
		c.sound.watch(ctx, start, func(s Stamp, events []Event) {
			c.mu.Lock()
			defer c.mu.Unlock()
			if len(events) > 0 {
				c.changes = append(c.changes, Change{Seen: now(), Stamp: s, Events: events})
			}
		})
	})
	for _, d := range doors {
		c.works(d.name, 0)
		c.works(d.name+"'s watch", 0)
		clients.Go(func() { c.follow(ctx, d, start) })
		clients.Go(func() {
			for n := 0; sleep(ctx, 50*time.Millisecond); n++ {
				c.useKey(ctx, d, fmt.Sprint(watched, d.name, "/", n))
			}
		})
	}
	c.stop = func() {
		cancel()
		clients.Wait()
		doors[0].etcd.Close()
		doors[2].own.Close()
		c.sound.own.Close()
	}
	return c
}

func (c *comparison) works(client string, since Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.worked[client] = since
}

// goesOn waits until each client has been served afresh.
func (c *comparison) goesOn() error {
	for start := now(); ; time.Sleep(10 * time.Millisecond) {
		var waiting []string
		c.mu.Lock()
		for client, since := range c.worked {
			if since < start {
				waiting = append(waiting, client)
			}
		}
		if c.mu.Unlock(); len(waiting) == 0 {
			return nil
		} else if now()-start > healWithin {
			return fmt.Errorf("%q got no right answer", waiting)
		}
	}
}

func ask(ctx context.Context, d *door, ops ...Op) *Call {
	ctx, cancel := context.WithTimeout(ctx, 4*time.Second)
	defer cancel()
	c := &Call{Then: ops}
	c.Outcome = d.outcome(d.send(ctx, c))
	return c
}

// found returns the key that a step of a call gave back.
func (c *Call) found(step int) KV {
	if len(c.Results) != len(c.Then) || len(c.Results[step].KVs) > 1 {
		return KV{Key: "a malformed reply"}
	} else if len(c.Results[step].KVs) == 0 {
		return KV{}
	}
	return c.Results[step].KVs[0]
}

// truth asks the sound replica until it answers, or the load stops.
func (c *comparison) truth(ctx context.Context, key string) (KV, Stamp) {
	for ctx.Err() == nil {
		if read := ask(ctx, c.sound, Op{Do: "get", Span: Span{Key: key}}); read.Outcome == answered {
			return read.found(0), read.Stamp
		}
	}
	return KV{}, Stamp{}
}

// useKey writes and reads a key of its own, until a write's outcome is unknown. A third of the values have 33 KB or more.
func (c *comparison) useKey(ctx context.Context, d *door, key string) {
	get := Op{Do: "get", Span: Span{Key: key}}
	defer ask(ctx, c.sound, Op{Do: "delete", Span: get.Span})
	for before := (KV{}); sleep(ctx, 10*time.Millisecond); {
		value, start := make([]byte, []int{25 + rand.N(200), 25 + rand.N(8<<10), 33<<10 + rand.N(200<<10)}[rand.N(3)]), now()
		cryptorand.Read(value)
		ops := []Op{{Do: "put", Span: get.Span, Value: abridge(value), whole: value}}
		if !d.plain && rand.N(2) == 0 {
			ops = append(ops, get)
		}
		write := ask(ctx, d, ops...)
		read := ask(ctx, d, get)
		stored, at := c.truth(ctx, key)
		shown := stored
		if d.plain {
			shown = stored.plain()
		}
		switch {
		case ctx.Err() != nil:
		case stored != before && stored.Value != abridge(value):
			c.fail("CORRUPT WRITE by "+d.name, "%v stored %v", write, stored)
		case stored != before && (write.Outcome == refused || stored.Version != before.Version+1):
			c.fail("EXTRA WRITE by "+d.name, "%v stored %v over %v", write, stored, before)
		case write.Outcome != answered:
			return
		case stored == before:
			c.fail("LOST WRITE by "+d.name, "%v", write)
		case write.Stamp != Stamp{at.Epoch, stored.Mod} || !d.plain && write.found(0) != before || len(write.Then) > 1 && write.found(1) != stored:
			c.fail("WRONG ANSWER to "+d.name, "%v stored %v over %v", write, stored, before)
		case read.Outcome != answered:
		case read.found(0) != shown || read.Epoch != at.Epoch || read.Index < stored.Mod || read.Index > at.Index:
			c.fail("WRONG ANSWER to "+d.name, "%v for %v by %v", read, stored, at)
		default:
			c.count("writes and reads")
			c.works(d.name, start)
		}
		before = stored
	}
}

// owed returns the first change after an index, once the sound replica's watch has delivered it.
func (c *comparison) owed(ctx context.Context, index int64) (change Change) {
	for again := true; again; again = change.Events == nil && sleep(ctx, 5*time.Millisecond) {
		c.mu.Lock()
		if i, _ := slices.BinarySearchFunc(c.changes, index+1, func(c Change, index int64) int { return int(c.Index - index) }); i < len(c.changes) {
			change = c.changes[i]
		}
		c.mu.Unlock()
	}
	return change
}

// follow opens its watch anew after a wrong event, so that one is not counted many times.
func (c *comparison) follow(ctx context.Context, d *door, after Stamp) {
	for sleep(ctx, 50*time.Millisecond) {
		spell, cancel := context.WithCancel(ctx)
		compacted := d.watch(spell, after, func(s Stamp, events []Event) {
			switch owed := c.owed(spell, after.Index); {
			case spell.Err() != nil, len(events) == 0 && s.Epoch == owed.Epoch && s.Index < owed.Index:
			case s != owed.Stamp || !sameEvents(events, owed.Events, d.plain):
				c.fail("WRONG EVENT to "+d.name, "%v at %v, for %v", events, s, owed)
				cancel()
			default:
				c.count("events")
				c.works(d.name+"'s watch", owed.Seen)
				after = s
			}
		})
		cancel()
		c.notes.Printf("%s's watch ended at %v, with the history from %d", d.name, after, compacted)
	}
}
