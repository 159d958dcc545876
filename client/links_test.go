package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
)

// link is what happens to HTTP/2's frames on their way to a client.
type link struct {
	// bytesPerSecond is shared by all connections.
	bytesPerSecond int
	delay          time.Duration
	change         func(frame []byte)
}

type linked struct {
	net.Conn
	from *io.PipeReader
	end  func()
}

func (l linked) Read(buffer []byte) (int, error) { return l.from.Read(buffer) }
func (l linked) Close() error                    { l.end(); l.from.Close(); return l.Conn.Close() }

func over(g *nativetest.Group, l link) func(*Config) {
	var mutex sync.Mutex
	var free time.Time
	// due is when some bytes that leave now arrive.
	due := func(bytes int) time.Duration {
		mutex.Lock()
		defer mutex.Unlock()
		if free.Before(time.Now()) {
			free = time.Now()
		}
		if l.bytesPerSecond > 0 {
			free = free.Add(time.Duration(bytes) * time.Second / time.Duration(l.bytesPerSecond))
		}
		return time.Until(free) + l.delay
	}
	carry := func(life context.Context, conn net.Conn, to *io.PipeWriter) (err error) {
		for err == nil {
			frame := make([]byte, frameHeader)
			if _, err = io.ReadFull(conn, frame); err != nil {
				break
			}
			frame = slices.Concat(frame, make([]byte, int(frame[0])<<16|int(frame[1])<<8|int(frame[2])))
			if _, err = io.ReadFull(conn, frame[frameHeader:]); l.change != nil {
				l.change(frame)
			}
			for packet := range slices.Chunk(frame, 1500) {
				if err := sleep(life, due(len(packet))); err != nil {
					return err
				}
				if _, err := to.Write(packet); err != nil {
					return err
				}
			}
		}
		return err
	}
	return func(config *Config) {
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := g.Dial(ctx, address)
			if err != nil {
				return nil, err
			}
			from, to := io.Pipe()
			life, end := context.WithCancel(context.Background())
			go func() { to.CloseWithError(carry(life, conn, to)) }()
			return linked{conn, from, end}, nil
		}
	}
}

func TestLargeRepliesCrossAThinLink(t *testing.T) {
	simulate(t, 5, func(t *testing.T, g *nativetest.Group) {
		c, writer := connect(t, g, over(g, link{bytesPerSecond: 60_000})), connect(t, g)
		before := do(t, c, Get("plan")).Stamp
		do(t, writer, Put("plan", make([]byte, 1_000_000)))
		do(t, c, Get("plan"))
		changes, _ := follow(t.Context(), c, Key("plan"), before)
		time.Sleep(30 * time.Second) // The reply comes twice if the client goes back to its first home meanwhile.
		await(t, changes)
	})
}

func TestAWatchOpensOverAFarLink(t *testing.T) {
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		writer := connect(t, g)
		before := do(t, writer, Get("k")).Stamp
		do(t, writer, Put("k", nil))
		changes, _ := follow(t.Context(), connect(t, g, over(g, link{delay: 900 * time.Millisecond})), Key("k"), before)
		await(t, changes)
	})
}

func TestAWatchOpensOverALinkThatIsSilentForLongerThanItsFirstPatience(t *testing.T) {
	for _, replicas := range []int{1, 3, 9} {
		simulate(t, replicas, func(t *testing.T, g *nativetest.Group) {
			writer := connect(t, g)
			before := do(t, writer, Get("k")).Stamp
			do(t, writer, Put("k", nil))
			changes, _ := follow(t.Context(), connect(t, g, over(g, link{delay: watchSilence + time.Second/2})), Key("k"), before)
			if time.Sleep(3 * time.Minute); len(changes) == 0 {
				t.Errorf("nothing came from %d replicas", replicas)
			}
		})
	}
}

func TestADamagedNameOfTheGroupCostsOneConnection(t *testing.T) {
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		name := fmt.Sprintf("%x", g.Group().ID)
		var damaged atomic.Bool
		c := connect(t, g, over(g, link{change: func(frame []byte) {
			// The same digits in another order take the same room in Huffman's code.
			good, bad := hpack.AppendHuffmanString(nil, name), hpack.AppendHuffmanString(nil, name[1:]+name[:1])
			if at := bytes.Index(frame, good); at >= 0 && !damaged.Swap(true) {
				copy(frame[at:], bad)
			}
		}}))
		do(t, c, Get("k"))
		g.Replicas[0].Disconnect()
		if do(t, c, Get("k")); !damaged.Load() || c.Group() != g.Group().ID {
			t.Fatalf("the client knows the group %s as %x", name, c.Group())
		}
	})
}

func TestOnlyANewConnectionShowsThatTheCertificateIsRevoked(t *testing.T) {
	simulate(t, 3, func(t *testing.T, g *nativetest.Group) {
		c := connect(t, g, neverHedge)
		do(t, c, Add("n", 1))
		c.mutex.Lock()
		home, spare := c.replicas.order[0].connection, c.connect(c.replicas.order[1], time.Now())
		c.unlock()
		g.Set(faults{Held: true})
		errs := start(t.Context(), c, Add("n", 1), 1)
		for _, old := range []*connection{home, spare} {
			c.broke(old, status.Error(codes.Unauthenticated, "revoked"))
		}
		g.Set(faults{})
		succeed(t, errs)
	})
}

func TestMoreWatchesThanAConnectionHasStreams(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes 100,000 goroutines, which is too many for the race detector")
	}
	const watches = 1<<14 + 50 // more than a connection takes
	synctest.Test(t, func(t *testing.T) {
		g := nativetest.StartInMemory(1)
		t.Cleanup(g.Close)
		c := connect(t, g)
		before := do(t, c, Get("k")).Stamp
		var heard atomic.Int64
		for range watches {
			go func() {
				for _, err := range c.Watch(t.Context(), Key("k"), before) {
					if err == nil {
						heard.Add(1)
					}
				}
			}()
		}
		time.Sleep(100 * time.Millisecond)
		do(t, c, Put("k", nil))
		if time.Sleep(500 * time.Millisecond); heard.Load() != watches {
			t.Fatalf("%d of %d watches heard of the change", heard.Load(), watches)
		}
	})
}

func TestASlowWatchLoopDoesNotHoldAClientToAPausedReplica(t *testing.T) {
	simulate(t, 3, func(t *testing.T, g *nativetest.Group) {
		c, writer := connect(t, g), connect(t, g)
		before := do(t, c, Get("k")).Stamp
		go func() {
			for range c.Watch(t.Context(), Key("k"), before) {
				<-t.Context().Done()
			}
		}()
		// The last change is large, but has arrived.
		for _, size := range append(slices.Repeat([]int{300}, 100), 100_000) {
			do(t, writer, Put("k", make([]byte, size)))
			time.Sleep(20 * time.Millisecond)
		}
		ranked(c, g)[0].Set(faults{Paused: true})
		began := time.Now()
		if do(t, c, Get("other")); time.Since(began) > stepTime/4 {
			t.Errorf("a read took %v", time.Since(began))
		}
		g.Set(faults{})
	})
}

func TestALeaseOutlastsALargeReplyOnAThinLink(t *testing.T) {
	for _, lead := range []time.Duration{0, 600 * time.Millisecond, 660 * time.Millisecond} {
		simulate(t, 3, func(t *testing.T, g *nativetest.Group) {
			c := connect(t, g, over(g, link{bytesPerSecond: 100_000}))
			do(t, connect(t, g), Put("plan", make([]byte, 1_000_000)))
			lease, err := c.KeepLease(t.Context(), 2*time.Second)
			if err != nil {
				t.Fatal(err)
			}
			time.Sleep(lead)
			began := time.Now()
			if do(t, c, Get("plan")); lease.Err() != nil || time.Since(began) > 12*time.Second {
				t.Errorf("the read took %v, and the lease: %v", time.Since(began), lease.Err())
			}
		})
	}
}

// thinUplink passes a packet at a time, on a link that all connections share.
type thinUplink struct {
	net.Conn
	turn chan struct{}
	sent *atomic.Int64
}

func (u thinUplink) Write(data []byte) (n int, err error) {
	for packet := range slices.Chunk(data, 1500) {
		u.turn <- struct{}{}
		time.Sleep(time.Duration(len(packet)) * time.Second / 125_000)
		<-u.turn
		if _, err := u.Conn.Write(packet); err != nil {
			return n, err
		}
		n += len(packet)
		u.sent.Add(int64(len(packet)))
	}
	return n, nil
}

func TestWritesAndRenewalsCrossAThinUplink(t *testing.T) {
	for puts, size := range map[int]int{1: 1_400_000, 15: 100_000, 1500: 1000} {
		simulate(t, 3, func(t *testing.T, g *nativetest.Group) {
			turn, sent := make(chan struct{}, 1), new(atomic.Int64)
			c := connect(t, g, func(config *Config) {
				config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
					conn, err := g.Dial(ctx, address)
					return thinUplink{conn, turn, sent}, err
				}
			})
			lease, err := c.KeepLease(t.Context(), 5*time.Second)
			if err != nil {
				t.Fatal(err)
			}
			succeed(t, start(t.Context(), c, Put("plan", make([]byte, size)), puts))
			if lease.Err() != nil || sent.Load() > 2_200_000 {
				t.Errorf("%d puts of %d bytes took %d, and the lease: %v", puts, size, sent.Load(), lease.Err())
			}
		})
	}
}

func TestLargeWritesLeaveAHomeWithAThinLink(t *testing.T) {
	simulate(t, 3, func(t *testing.T, g *nativetest.Group) {
		var home string
		c := connect(t, g, func(config *Config) {
			config.Timeout = 5 * time.Second
			config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				conn, err := g.Dial(ctx, address)
				if err == nil && address == home {
					conn = thinUplink{conn, make(chan struct{}, 1), new(atomic.Int64)}
				}
				return conn, err
			}
		})
		home = c.replicas.order[0].address
		// The others are slow enough that, back at home, no copy would leave before the link is seen to be thin.
		for _, one := range g.Replicas {
			one.Set(faults{Delay: 300 * time.Millisecond})
		}
		ranked(c, g)[0].Set(faults{})
		for i := range 30 {
			if _, err := c.Do(t.Context(), Put("plan", make([]byte, 1_000_000))); err != nil && i > 0 {
				t.Fatalf("put %d: %v", i, err)
			}
			time.Sleep(time.Second)
		}
	})
}

// queuedUplink is a thinUplink on which each connection keeps a window of bytes in one queue, as TCP does.
type queuedUplink struct{ thinUplink }

func (u queuedUplink) Write(data []byte) (n int, err error) {
	for window := range slices.Chunk(data, 32<<10) {
		u.turn <- struct{}{}
		time.Sleep(time.Duration(len(window)) * time.Second / 25_000)
		<-u.turn
		if _, err := u.Conn.Write(window); err != nil {
			return n, err
		}
		n += len(window)
	}
	return n, nil
}

func TestKnownBugLargeWritesThatAThinUplinkCannotCarryCostALease(t *testing.T) {
	simulate(t, 3, func(t *testing.T, g *nativetest.Group) {
		turn := make(chan struct{}, 1)
		c := connect(t, g, func(config *Config) {
			config.Timeout = 5 * time.Second
			config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				conn, err := g.Dial(ctx, address)
				return queuedUplink{thinUplink{Conn: conn, turn: turn}}, err
			}
		})
		lease, err := c.KeepLease(t.Context(), 10*time.Second)
		if err != nil {
			t.Fatal(err)
		}
		var writers sync.WaitGroup
		for range 3 {
			writers.Go(func() {
				for range 8 {
					c.Do(t.Context(), Put("plan", make([]byte, 60_000)))
				}
			})
		}
		writers.Wait()
		knownbug.MayShow(t, knownbug.Only(t, lease.Err(), "no renewal was confirmed"))
	})
}

func TestASlowReplyCostsNoLeaseToAClientThatReachesOneReplica(t *testing.T) {
	for _, endpoints := range []int{1, 3} {
		simulate(t, endpoints, func(t *testing.T, g *nativetest.Group) {
			c := connect(t, g, over(g, link{bytesPerSecond: 100_000}), refusing(g.Endpoints()[1:]...))
			do(t, connect(t, g), Put("plan", make([]byte, 1_000_000)))
			lease := keepLease(t, c, "k")
			began := time.Now()
			if do(t, c, Get("plan")); lease.Err() != nil || time.Since(began) > 11*time.Second {
				t.Errorf("with %d endpoints the reply took %v, and the lease says %v", endpoints, time.Since(began), lease.Err())
			}
			time.Sleep(3 * spareLife)
			c.mutex.Lock()
			defer c.unlock()
			if c.replicas.connections != 1 {
				t.Errorf("%d connections stay open", c.replicas.connections)
			}
		})
	}
}

func refusing(addresses ...string) func(*Config) {
	return func(config *Config) {
		dial := config.Dial
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if slices.Contains(addresses, address) {
				return nil, net.ErrClosed
			}
			return dial(ctx, address)
		}
	}
}

// Only the first endpoint works again, and slowly. The second stays silent, and the third refuses.
func TestAfterALongOutageWatchesSoonFindTheirOneSlowEndpoint(t *testing.T) {
	slow.Test(t)
	for _, endpoints := range []int{1, 2, 3} {
		for outage := 5 * time.Minute; outage < 10*time.Minute; outage += 37 * time.Second {
			simulate(t, endpoints, func(t *testing.T, g *nativetest.Group) {
				back := time.Now().Add(outage)
				c := connect(t, g, func(config *Config) {
					config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
						wait := watchSilence + time.Second
						if time.Now().Before(back) || address != g.Endpoints()[0] {
							wait = time.Hour
						}
						if err := sleep(ctx, wait); err != nil {
							return nil, err
						}
						return g.Dial(ctx, address)
					}
				}, refusing(g.Endpoints()[min(2, endpoints):min(3, endpoints)]...))
				writer := connect(t, g)
				before := do(t, writer, Get("k")).Stamp
				do(t, writer, Put("k", nil))
				var watches []<-chan Change
				for range [...]int{1, 12}[outage/time.Second%2] {
					changes, _ := follow(t.Context(), c, Key("k"), before)
					watches = append(watches, changes)
					time.Sleep(7 * time.Second)
				}
				time.Sleep(time.Until(back) + time.Minute)
				if slices.ContainsFunc(watches, func(changes <-chan Change) bool { return len(changes) == 0 }) {
					t.Errorf("with %d endpoints, a watch is silent a minute after an outage of %v", endpoints, outage)
				}
			})
		}
	}
}

func TestALocksWatchDisturbsNoLargeCallOnAThinLink(t *testing.T) {
	for name, op := range map[string]Op{"a write": Put("plan", make([]byte, 500_000)), "a read": Get("plan")} {
		for _, replicas := range []int{1, 3} {
			for _, lead := range []time.Duration{0, 300 * time.Millisecond, 2 * time.Second} {
				t.Run(fmt.Sprint(name, " of ", replicas, " after ", lead), func(t *testing.T) {
					simulate(t, replicas, func(t *testing.T, g *nativetest.Group) {
						turn := make(chan struct{}, 1)
						c := connect(t, g, over(g, link{bytesPerSecond: 25_000}), func(config *Config) {
							dial := config.Dial
							config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
								conn, err := dial(ctx, address)
								return queuedUplink{thinUplink{Conn: conn, turn: turn}}, err
							}
						})
						do(t, connect(t, g), Put("plan", make([]byte, 500_000)))
						g.Set(faults{Delay: 100 * time.Millisecond})
						held := lock(t, c, LockOptions{TTL: 30 * time.Second})
						time.Sleep(lead)
						began := time.Now()
						if do(t, c, op); held.Err() != nil || time.Since(began) > 22*time.Second {
							t.Errorf("it took %v, and the lock says %v", time.Since(began), held.Err())
						}
					})
				})
			}
		}
	}
}
