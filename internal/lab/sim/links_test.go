package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Tests of links that lose nothing, but are nearly full.

// thinLinks gives each replica a queue on its way out and one on its way in. As
// under a real load, it is batches that fill them, and the rest that waits behind.
type thinLinks struct {
	perBatch time.Duration
	out, in  [protocol.MaxSeats]time.Duration
}

func (g *stage) ThinLinks(perBatch time.Duration) *thinLinks {
	links := &thinLinks{perBatch: perBatch}
	pass := func(busy *time.Duration, batches int, then func()) {
		*busy = max(*busy, g.now) + time.Duration(batches)*links.perBatch
		g.after(*busy-g.now, then)
	}
	g.network.tamper = func(from, to *node, message protocol.Message) protocol.Message {
		batches := 0
		switch message := message.(type) {
		case *protocol.Batch:
			batches = 1
		case *protocol.Fetched:
			batches = bodies(message)
		case *protocol.FetchedPart:
			batches = bodies(&message.Fetched)
		}
		p := packet{from: from.seat, to: to.seat, bytes: protocol.Encode(nil, message)}
		pass(&links.out[p.from], batches, func() {
			g.after(5*time.Millisecond+g.network.lag[p.from][p.to], func() { pass(&links.in[p.to], batches, func() { g.enclose(p).happen(g.Group) }) })
		})
		return nil
	}
	return links
}

func bodies(reply *protocol.Fetched) (count int) {
	for _, record := range reply.Records {
		count += len(record.Bodies)
	}
	return count
}

// Whatever is sent again for being late makes the rest later. That once kept the
// links full for good. The load takes 62% of each.
func TestLinksThatWereFullClearAtOnce(t *testing.T) {
	slow.Test(t)
	const interval, perBatch = 2 * time.Millisecond, 1400 * time.Microsecond
	variants(t, nine, map[string]func(*stage, *thinLinks){
		"all slow down": func(g *stage, links *thinLinks) {
			links.perBatch *= 2
			g.Run(1500 * time.Millisecond)
			links.perBatch /= 2
		},
		"two makers stall": func(g *stage, links *thinLinks) {
			for _, n := range g.Cast()[1:3] {
				links.out[n.seat] = g.now + time.Second
			}
			g.Run(time.Second)
		},
		"four makers miss three": func(g *stage, links *thinLinks) {
			cast := g.Cast()
			for _, origin := range cast[1:5] {
				for _, n := range cast[5:8] {
					g.network.lag[origin.seat][n.seat] = 300 * time.Millisecond
				}
			}
			g.Run(time.Second)
			clear(g.network.lag[:])
		},
	}, func(g *stage, kick func(*stage, *thinLinks)) {
		g.Limit(func(l *protocol.Limits) { l.Window, l.Pipeline, l.EntryBytes = 64, 8, 1<<10 })
		g.elections = g.checker.notices[protocol.NoticeElected]
		links := g.ThinLinks(perBatch)
		puts := make([]*operation, 5*time.Second/interval)
		for i := range puts {
			g.after(time.Duration(i)*interval, func() { puts[i] = g.put(g.anyNode(), keyName(g.random.IntN(keys))) })
		}
		g.Run(500 * time.Millisecond)
		kick(g, links)
		g.Run(2 * time.Second)

		since := g.now
		g.Run(2 * time.Second)
		for _, o := range puts {
			g.Demand(o.began < since || o.outcome == answered && o.ended-o.began < 300*time.Millisecond, "still slow: %v", o)
		}
		g.ChangedLeader(0)
		g.Heal()
	})
}

// The leader already has the batches that are given up. That must not make the next be given up in turn.
func TestOneBatchThatIsGivenUpDoesNotFailOthersForEver(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Limit(func(l *protocol.Limits) { l.Window = 64 })
		g.network.latency = 2 * time.Millisecond
		through := g.Cast()[1]
		var writes []*operation
		var next func()
		next = func() {
			if g.writing {
				if through.view().Pending < 16 { // as the server's batcher does
					writes = append(writes, g.put(through, keyName(g.random.IntN(keys))))
				}
				g.after(2*time.Millisecond, next)
			}
		}
		g.writing = true
		next()
		g.Run(time.Second)
		// An outage of over three seconds can leave one batch so. Here its result is dropped, as mail may be.
		dropped := false
		g.onMail = func(n *node, mail any) {
			if p, ok := mail.(protocol.Progress); ok && n == through && !dropped && len(p.Results) > 1 {
				dropped, p.Results[1].Ticket = true, 1
			}
		}
		g.Run(8 * time.Second)
		writes = nil
		g.Run(7 * time.Second)
		g.StopWriting()
		g.Run(4 * time.Second)
		failed := map[int]int{}
		for _, o := range writes {
			if o.outcome != answered {
				failed[int(o.ended.Seconds())]++
			}
		}
		g.Demand(len(failed) == 0, "of %d writes sent from 8 s after the fault, these failed, by second: %v", len(writes), failed)
	})
}

// Replies to fetches have a lane of their own, so the heartbeats do not show their queue. Each
// repeat of a fetch is answered in full, which makes the next reply later.
func TestSlowRefillDoesNotFetchTheSameRecordsAgainAndAgain(t *testing.T) {
	const perBatch = 500 * time.Millisecond // as a batch of 1 MB takes at 16 Mbit/s
	tell(t, Options{Replicas: 3}, func(g *stage) {
		var puts []*operation
		for i := range 8 {
			puts = append(puts, g.Put(keyName(i)))
		}
		g.ConvergesWithin(time.Second)
		wiped, batches := g.Cast()[1], 0
		var busy time.Duration
		g.network.tamper = func(from, to *node, message protocol.Message) protocol.Message {
			reply, ok := message.(*protocol.Fetched)
			if !ok || to != wiped {
				return message
			}
			batches += bodies(reply)
			busy = max(busy, g.now) + time.Duration(bodies(reply))*perBatch
			p := packet{from: from.seat, to: to.seat, bytes: protocol.Encode(nil, message)}
			g.after(busy-g.now, func() { g.enclose(p).happen(g.Group) })
			return nil
		}
		g.Wipe(wiped)
		g.RunUntil(bound, g.agrees)
		g.Demand(batches <= 3*len(puts), "%d batches were sent to refill a log of %d puts", batches, len(puts))
		g.Heal()
		g.ConvergesWithin(bound)
		g.Reads(puts...)
	})
}

// A reply of a megabyte can take longer than any fixed timeout. Only the first few may then be asked for twice.
func TestRefillLearnsHowLongALargeReplyTakes(t *testing.T) {
	// A record that is not intact is ignored, but for its size.
	padding := protocol.Record{Bodies: []protocol.Batch{{Data: make([]byte, 300<<10)}}}
	variants(t, Options{Replicas: 3}, map[string]time.Duration{"0.4 s": 400 * time.Millisecond, "2 s": 2 * time.Second}, func(g *stage, perReply time.Duration) {
		puts := g.PutMany(16)
		g.ConvergesWithin(time.Second)
		wiped, replies := g.Cast()[1], 0
		var busy time.Duration
		g.network.tamper = func(from, to *node, message protocol.Message) protocol.Message {
			reply, ok := message.(*protocol.Fetched)
			if !ok || to != wiped || len(reply.Records) == 0 {
				return message
			}
			large := &protocol.Fetched{Fetch: reply.Fetch, Records: []protocol.Record{reply.Records[0], padding}}
			p := packet{from: from.seat, to: to.seat, bytes: protocol.Encode(nil, large)}
			replies, busy = replies+1, max(busy, g.now)+perReply
			g.after(busy-g.now, func() { g.enclose(p).happen(g.Group) })
			return nil
		}
		g.Wipe(wiped)
		most := len(puts) * 3 / 2
		g.Demand(g.RunUntil(time.Duration(most)*perReply, g.agrees) && replies <= most, "%d replies were sent to refill a log of %d puts", replies, len(puts))
		g.Heal()
		g.Reads(puts...)
	})
}

// A replica that hears no majority is sent the others' votes, which are several times the usual traffic. If it was
// queues that cut the replica off, each peer whose queue had shrunk once filled it again with those votes, for good.
func TestReplicaOnALinkThatHeartbeatsNearlyFillRecoversFromABurst(t *testing.T) {
	slow.Test(t)
	variants(t, nine, map[string]bool{"as it is": false, "after a blackout": true}, func(g *stage, blackout bool) {
		thin := g.Cast()[1]
		// Each peer's connection has a queue, and an even share of the link.
		var perByte time.Duration
		var busy [protocol.MaxSeats]time.Duration
		var carried [protocol.MaxSeats]int
		g.network.tamper = func(from, to *node, message protocol.Message) protocol.Message {
			if perByte == 0 { // the link is being measured
				message = awake(message)
			}
			if to != thin {
				return message
			}
			p := packet{from: from.seat, to: to.seat, bytes: protocol.Encode(nil, message)}
			carried[p.from] += len(p.bytes)
			busy[p.from] = max(busy[p.from], g.now) + time.Duration(len(p.bytes))*perByte
			g.after(busy[p.from]-g.now, func() { g.enclose(p).happen(g.Group) })
			return nil
		}
		g.Run(time.Second)
		clear(carried[:])
		g.Run(time.Second)
		perByte = time.Second * 5 / 6 / time.Duration(slices.Max(carried[:]))
		for _, n := range g.Cast() {
			busy[n.seat] = g.now + g.between(time.Second, 2*time.Second)
		}
		g.Demand(g.RunUntil(3*time.Second, func() bool { return thin.view().State == consensus.StateIsolated }), "the burst does not cut it off")
		if blackout { // the queues outlast it, and stand for the burst of a start
			g.PowerCycle(g.nodes...)
		}
		g.Run(20 * time.Second)
		queue := func() time.Duration { return slices.Max(busy[:]) - g.now }
		troubled := func() bool { return thin.view().State != consensus.StateServing || queue() > time.Second/4 }
		g.Demand(!g.RunUntil(2*time.Second, troubled), "it is %s, behind a queue of %v", thin.view().State, queue())
		g.Heal()
	})
}

// The others' votes are more than its link can carry. They must give way before its queue makes every heartbeat too old to count.
func TestRelayedVotesLeaveAThinLinkAShortQueue(t *testing.T) {
	tell(t, nine, func(g *stage) {
		cast := g.Cast()
		thin, heard := cast[1], cast[2]
		var perByte, busy time.Duration
		carried := 0
		g.network.tamper = func(from, to *node, message protocol.Message) protocol.Message {
			if perByte == 0 { // the link is being measured
				message = awake(message)
			}
			switch {
			case to != thin || from != heard && perByte == 0:
				return message
			case from == heard:
				p := packet{from: from.seat, to: to.seat, bytes: protocol.Encode(nil, message)}
				carried, busy = carried+len(p.bytes), max(busy, g.now)+time.Duration(len(p.bytes))*perByte
				g.after(busy-g.now, func() { g.enclose(p).happen(g.Group) })
			}
			return nil
		}
		g.Run(2 * time.Second)
		perByte = 2 * time.Second * 2 / 3 / time.Duration(carried)
		g.Demand(!g.RunUntil(10*time.Second, func() bool { return busy-g.now > 3*time.Second/4 }), "its queue is %v long", busy-g.now)
		g.Demand(thin.view().State == consensus.StateIsolated, "it is %s, and so gets no votes", thin.view().State)
		g.Heal()
	})
}

// The four hear only the leader, and their votes and confirmations are needed, however far away they are.
func TestStarWithLongRoundTripsServes(t *testing.T) {
	variants(t, Options{Replicas: 5}, map[string]bool{"as it is": false, "after a blackout": true}, func(g *stage, blackout bool) {
		centre := g.Cast()[0]
		var lag time.Duration
		g.network.tamper = func(from, to *node, message protocol.Message) protocol.Message {
			if from == centre || to == centre {
				p := packet{from: from.seat, to: to.seat, bytes: protocol.Encode(nil, message)}
				g.after(lag, func() { g.enclose(p).happen(g.Group) })
			}
			return nil
		}
		for ; lag < 200*time.Millisecond; lag += 20 * time.Millisecond { // a sudden delay would look like a dead leader
			g.Run(100 * time.Millisecond)
		}
		g.Run(time.Second)
		g.Demand(g.CommitsWithin(5*time.Second, centre), "nothing is confirmed")
		if blackout {
			g.PowerCycle(g.nodes...)
			g.Demand(g.CommitsWithin(bound, centre), "nothing is confirmed after the blackout")
		}
		g.Heal()
	})
}

// Batches queue on a lane of their own, so on a link with a short queue the heartbeats still pass.
func TestOnlyALeaderThatAloneMissesTheBatchesIsReplaced(t *testing.T) {
	slow.Test(t)
	type fault struct {
		// link names the queue that a batch waits in, if any.
		link      func(cast []*node, from, to *node) *node
		elections int
	}
	oneOf := func(nodes []*node, n *node) *node {
		if slices.Contains(nodes, n) {
			return n
		}
		return nil
	}
	variants(t, Options{Replicas: 5}, map[string]fault{
		"into the leader":    {func(cast []*node, _, to *node) *node { return oneOf(cast[:1], to) }, 1},
		"into two followers": {func(cast []*node, _, to *node) *node { return oneOf(cast[1:3], to) }, 0},
		"from two followers to the leader": {func(cast []*node, from, to *node) *node {
			if to != cast[0] {
				return nil
			}
			return oneOf(cast[1:3], from)
		}, 0},
	}, func(g *stage, f fault) {
		g.Limit(func(l *protocol.Limits) { l.Window, l.Pipeline = 64, 8 })
		g.elections = g.checker.notices[protocol.NoticeElected]
		cast, busy := g.Cast(), map[*node]time.Duration{}
		g.network.tamper = func(from, to *node, message protocol.Message) protocol.Message {
			link := f.link(cast, from, to)
			if _, ok := message.(*protocol.Batch); !ok || link == nil {
				return message
			}
			busy[link] = max(busy[link], g.now) + 100*time.Millisecond
			p := packet{from: from.seat, to: to.seat, bytes: protocol.Encode(nil, message)}
			g.after(busy[link]-g.now, func() { g.enclose(p).happen(g.Group) })
			return nil
		}
		g.KeepWriting()
		g.Run(12 * time.Second)
		g.await(g.put(cast[4], "served"))
		g.ChangedLeader(f.elections)
		g.Heal()
	})
}

// A replica does not fetch a batch while a huge one seems to be arriving, but that must not keep it behind.
func TestFetchesThatAreHeldBackGoOutInTheEnd(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		cast, fetches := g.Cast(), 0
		g.network.arriving = seatsOf(g.nodes...)
		g.network.tamper = func(_, to *node, message protocol.Message) protocol.Message {
			if is[*protocol.Fetch](message) || is[*protocol.FetchPart](message) {
				fetches++
			}
			if to == cast[2] && is[*protocol.Batch](message) {
				return nil
			}
			return message
		}
		g.await(g.put(cast[1], "feeder/7"))
		g.Run(time.Second)
		g.Demand(fetches == 0, "%d fetches went out at once", fetches)
		g.ConvergesWithin(6 * time.Second)
		g.Heal()
	})
}
