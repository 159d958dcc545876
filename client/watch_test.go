package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
)

// follow runs a watch in the background.
func follow(ctx context.Context, c *Client, span Span, after Stamp) (<-chan Change, <-chan error) {
	changes, ended := make(chan Change, 10000), make(chan error, 1)
	go func() {
		for change, err := range c.Watch(ctx, span, after) {
			if err != nil {
				ended <- err
			} else {
				changes <- change
			}
		}
	}()
	return changes, ended
}

func TestAWatchMissesAndRepeatsNothingThroughAnyFault(t *testing.T) {
	const rounds = 400
	g := startGroup(t, 5)
	c := connect(t, g)
	changes, _ := follow(t.Context(), c, Prefix("w/"), do(t, c, Get("k")).Stamp)
	stop := harass(g)
	for range rounds {
		do(t, c, Txn(Add("w/a", 1), Add("other", 1), Add("w/b", 1)))
	}
	stop()
	do(t, c, Delete("w/a"))
	for i := 1; i <= rounds; i++ {
		change := await(t, changes)
		if len(change.Events) != 2 || string(change.Events[1].Value) != strconv.Itoa(i) || change.Events[0].Modified != change.Stamp.Index {
			t.Fatalf("change %d is %+v", i, change)
		}
	}
	if last := await(t, changes).Events[0]; !last.Deleted || string(last.Previous.Value) != strconv.Itoa(rounds) {
		t.Fatalf("%+v", last)
	}
}

func TestAWatchAloneLeavesAPausedReplica(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 3)
	watcher, writer := connect(t, g), connect(t, g)
	changes, ended := follow(t.Context(), watcher, Key("k"), Stamp{})
	eventually(t, "the watch begins", func() bool {
		do(t, writer, Put("k", nil))
		return len(changes) > 0
	})
	ranked(watcher, g)[0].Set(faults{Paused: true})
	written := do(t, writer, Put("k", nil)).Stamp
	for await(t, changes).Stamp != written {
	}
	watcher.Close()
	if err := await(t, ended); err != ErrClosed {
		t.Fatal(err)
	}
}

func TestAWatchAlonePassesASilentMinorityWithoutGrowingPatient(t *testing.T) {
	simulate(t, 9, func(t *testing.T, g *nativetest.Group) {
		c, writer := connect(t, g), connect(t, g)
		changes, _ := follow(t.Context(), c, Key("k"), do(t, c, Get("k")).Stamp)
		time.Sleep(time.Second)
		for _, silent := range ranked(c, g)[:4] {
			silent.Set(faults{Paused: true})
		}
		defer g.Set(faults{})
		began := time.Now()
		do(t, writer, Put("k", nil))
		if await(t, changes); time.Since(began) > 5*watchSilence {
			t.Errorf("the change came after %v", time.Since(began))
		}
	})
}

func TestAWatchAlonePassesASilentMinorityAfterAnOutage(t *testing.T) {
	for outage := 10 * time.Second; outage < 2*time.Minute; outage += 7 * time.Second {
		simulate(t, 9, func(t *testing.T, g *nativetest.Group) {
			c, writer := connect(t, g), connect(t, g)
			changes, _ := follow(t.Context(), c, Key("k"), do(t, c, Get("k")).Stamp)
			time.Sleep(time.Second)
			g.Set(faults{Paused: true})
			defer g.Set(faults{})
			time.Sleep(outage)
			for _, back := range ranked(c, g)[4:] {
				back.Set(faults{})
			}
			began := time.Now()
			do(t, writer, Put("k", nil))
			if await(t, changes); time.Since(began) > 27*time.Second {
				t.Errorf("after an outage of %v the change took %v", outage, time.Since(began))
			}
		})
	}
}

func TestASilentFavouriteIsNotTriedOutOfTurnInAnOutage(t *testing.T) {
	simulate(t, 3, func(t *testing.T, g *nativetest.Group) {
		g.Set(faults{Paused: true})
		defer g.Set(faults{})
		c, now := connect(t, g), time.Now()
		c.mutex.Lock()
		defer c.unlock()
		favourite := c.replicas.homing.favourite
		c.replicas.demote(favourite, now)
		c.replicas.failures, c.replicas.homing.due = 10, now
		home := c.home(now) // which sends the probe
		c.fail(c.connect(home, now), errSilent, now)
		if favourite.connection == nil || c.home(now) == favourite {
			t.Error("the favourite was not probed, or has passed a replica that is ahead of it")
		}
	})
}

func TestAWatchEndsOnceMostEndpointsAreOfAnotherGroup(t *testing.T) {
	simulate(t, 5, func(t *testing.T, ours *nativetest.Group) {
		theirs := nativetest.StartInMemory(5) // at the same addresses
		t.Cleanup(theirs.Close)
		var taken atomic.Int64
		c := connect(t, ours, func(config *Config) {
			config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				if slices.Contains(theirs.Endpoints()[:taken.Load()], address) {
					return theirs.Dial(ctx, address)
				}
				return ours.Dial(ctx, address)
			}
		})
		takeOver := func(endpoints int64, rest faults) {
			taken.Store(endpoints)
			ours.Set(rest)
			for _, replica := range ours.Replicas {
				replica.Disconnect()
			}
		}
		before := do(t, c, Get("k")).Stamp
		_, ended := follow(t.Context(), c, Key("k"), before)
		time.Sleep(time.Second)
		takeOver(2, faults{NotReady: errCutOff})
		if time.Sleep(time.Minute); len(ended) > 0 {
			t.Fatal("a minority ended the watch:", <-ended)
		}
		takeOver(3, faults{NotReady: errCutOff})
		if err := await(t, ended); err != ErrOtherGroup || theirs.Submitted() > 0 {
			t.Fatal(err, theirs.Submitted())
		}

		// A later watch looks for itself.
		takeOver(0, faults{})
		changes, _ := follow(t.Context(), c, Key("k"), before)
		do(t, connect(t, ours), Put("k", nil))
		await(t, changes)
	})
}

// The client's first socket is full, and its address now leads to another group.
func TestAWatchOnASecondSocketTakesNothingFromAnotherGroup(t *testing.T) {
	simulate(t, 1, func(t *testing.T, ours *nativetest.Group) {
		theirs := nativetest.StartInMemory(1)
		t.Cleanup(theirs.Close)
		var moved atomic.Bool
		c := connect(t, ours, func(config *Config) {
			config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				if moved.Load() {
					return theirs.Dial(ctx, address)
				}
				return ours.Dial(ctx, address)
			}
		})
		before := do(t, c, Get("k")).Stamp
		do(t, connect(t, theirs), Put("k", []byte("theirs")))
		c.mutex.Lock()
		c.replicas.order[0].connection.channels[0].streams += channelStreams
		c.unlock()
		moved.Store(true)
		changes, ended := follow(t.Context(), c, Key("k"), before)
		if time.Sleep(time.Minute); len(changes) > 0 {
			t.Fatal("the watch delivered ", <-changes)
		}
		if err := await(t, ended); err != ErrOtherGroup {
			t.Fatal(err)
		}
	})
}

func TestAQuietWatchKeepsItsConnection(t *testing.T) {
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		ctx, cancel := context.WithTimeout(t.Context(), watchSilence+time.Second)
		defer cancel()
		_, ended := follow(ctx, connect(t, g), Key("k"), Stamp{})
		if err := await(t, ended); !errors.Is(err, context.DeadlineExceeded) || g.Replicas[0].Accepted.Load() != 1 {
			t.Fatalf("%v, after %d connections", err, g.Replicas[0].Accepted.Load())
		}
	})
}

func TestAWatchSaysWhyItCannotGoOn(t *testing.T) {
	g := startGroup(t, 2)
	c := connect(t, g)
	first := do(t, c, Put("k", nil)).Stamp
	do(t, c, Put("k", nil))
	last := do(t, c, Put("k", nil)).Stamp
	if _, err := c.Ask(t.Context(), &pb.Request{Op: &pb.Request_Compact{Compact: &pb.CompactRequest{Revision: int64(last.Index)}}}); err != nil {
		t.Fatal(err)
	}
	if _, ended := follow(t.Context(), c, Key("k"), first); !errors.Is(await(t, ended), ErrCompacted) {
		t.Fatal("not compacted")
	}

	changes, running := follow(t.Context(), c, Key("k"), last)
	do(t, c, Put("k", nil))
	await(t, changes)
	epoch := g.NewEpoch(true)
	_, late := follow(t.Context(), c, Key("k"), last)
	for _, ended := range []<-chan error{running, late} {
		err := await(t, ended)
		if change, ok := errors.AsType[*EpochChange](err); !ok || change.To.Epoch != epoch || !change.Lossy() {
			t.Fatal(err)
		}
	}
}

func TestEveryNewEpochIsAnnouncedOnce(t *testing.T) {
	g := startGroup(t, 3)
	notices := make(chan *EpochChange, 10)
	c := connect(t, g, func(config *Config) { config.OnEpoch = func(change *EpochChange) { notices <- change } })
	g.NewEpoch(true) // Before the client's time.
	for _, resets := range [][]bool{{false}, {true, false}} {
		before := do(t, c, Put("k", nil)).Stamp
		for _, lossy := range resets {
			g.NewEpoch(lossy)
		}
		succeed(t, start(t.Context(), c, Get("k"), 10))
		notice := await(t, notices)
		if notice.From != before || len(notice.Epochs) != len(resets) || notice.Lossy() != slices.Contains(resets, true) {
			t.Fatalf("%+v", *notice)
		}
	}
	epochs, _, err := c.Epochs(t.Context())
	if c.Close(); len(epochs) != 4 || err != nil || len(notices) > 0 {
		t.Fatal(epochs, err, len(notices))
	}
}

func TestWhatAnEpochMayHaveLost(t *testing.T) {
	change := EpochChange{From: Stamp{1, 60}, To: Stamp{9, 1005}, Epochs: []Epoch{
		{Opened: Stamp{9, 1000}, Previous: Stamp{1, 50}, Lossy: true, LostKeys: []Span{Prefix("x")}},
	}}
	unlinked := EpochChange{From: Stamp{3, 60}, To: change.To, Epochs: []Epoch{{Opened: Stamp{9, 1000}, Previous: Stamp{5, 70}}}}
	// Epoch 5 never served, so the last seal that epoch 9 could vouch for is one of epoch 1.
	unserved := EpochChange{From: Stamp{1, 60}, To: change.To, Epochs: []Epoch{
		{Opened: Stamp{5, 500}, Previous: Stamp{1, 70}}, {Opened: Stamp{9, 1000}, Previous: Stamp{5, 50}, Lossy: true},
	}}
	for _, test := range []struct {
		change  *EpochChange
		key     string
		written Stamp
		lost    bool
	}{
		{&change, "a", Stamp{1, 50}, false},
		{&change, "a", Stamp{1, 51}, true},
		{&change, "x1", Stamp{1, 2}, true},
		{&change, "x1", Stamp{9, 1001}, false},
		{&unlinked, "a", Stamp{3, 2}, true},
		{&unserved, "a", Stamp{1, 50}, false},
		{&unserved, "a", Stamp{1, 51}, true},
	} {
		if test.change.MayHaveLost(test.key, test.written) != test.lost || !test.change.Lossy() {
			t.Errorf("%s at %v: want lost to be %v", test.key, test.written, test.lost)
		}
	}
}

func TestAClientThatOnlyWatchesPresentsTheSealOfItsLastChange(t *testing.T) {
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		watcher, writer := connect(t, g), connect(t, g)
		changes, _ := follow(t.Context(), watcher, Key("k"), do(t, writer, Get("k")).Stamp)
		do(t, writer, Put("k", nil))
		seen := await(t, changes).Stamp
		g.Replicas[0].Disconnect()
		seal := fmt.Sprintf("seal %d %d", seen.Epoch, seen.Index)
		eventually(t, "the seal is presented", func() bool {
			return slices.ContainsFunc(g.Presented(), func(s []byte) bool { return string(s) == seal })
		})
	})
}

func TestAWatchNoticesAReplyThatIsLost(t *testing.T) {
	// What is in a frame of an unknown type is dropped, and so is a field with an unknown tag.
	for name, at := range map[string]int{"type": 3, "tag": frameHeader + 5} {
		for _, more := range []bool{false, true} {
			t.Run(fmt.Sprint(name, more), func(t *testing.T) {
				simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
					var flipped atomic.Bool
					watcher, writer := connect(t, g, over(g, link{change: func(frame []byte) {
						if bytes.Contains(frame, []byte("LOST")) && !flipped.Swap(true) {
							frame[at] ^= 0x40
						}
					}})), connect(t, g)
					changes, _ := follow(t.Context(), watcher, Key("k"), do(t, writer, Get("k")).Stamp)
					time.Sleep(100 * time.Millisecond)
					do(t, writer, Put("k", []byte("LOST")))
					if time.Sleep(100 * time.Millisecond); more {
						do(t, writer, Put("k", []byte("next")))
					}
					if value := string(await(t, changes).Events[0].Value); value != "LOST" || !flipped.Load() {
						t.Fatal("the first change is", value)
					}
				})
			})
		}
	}
}

func TestAWatchForWhichThereIsNoRoomEnds(t *testing.T) {
	simulate(t, 2, func(t *testing.T, g *nativetest.Group) {
		c := connect(t, g)
		before := do(t, c, Get("k")).Stamp
		// A watch counts as eight times its keys, so each of these is a little under 1/32 of a client's share.
		large, ended := Key(strings.Repeat("k", 1<<20-1<<10)), make(chan error, 33)
		for range cap(ended) {
			go func() {
				for _, err := range c.Watch(t.Context(), large, before) {
					ended <- err
				}
			}()
		}
		if err := await(t, ended); !errors.Is(err, ErrTooManyWatches) {
			t.Fatal(err)
		}
		if time.Sleep(time.Minute); len(ended) > 0 {
			t.Fatal("a watch that had room ended:", <-ended)
		}
	})
}

func TestAWatchThatBeginsInALongOutageOutlastsIt(t *testing.T) {
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		c := connect(t, g, func(config *Config) { config.Timeout = time.Second })
		g.SetReady(errors.New("cut off"))
		changes, ended := follow(t.Context(), c, Key("k"), Stamp{})
		time.Sleep(5 * time.Second)
		g.SetReady(nil)
		if time.Sleep(5 * time.Second); len(ended) > 0 {
			t.Fatal(<-ended)
		}
		if put := do(t, c, Put("k", nil)); await(t, changes).Stamp != put.Stamp {
			t.Error("it has missed the put at", put.Stamp)
		}
	})
}
