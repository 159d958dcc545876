package sim

import (
	"fmt"
	"strings"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/replica/pace"
)

// keys is the number of keys that the clients use. Half of their requests go to the first hotKeys.
const keys, hotKeys = 32, 3

// clients read and write through any replica, and record all that they see.
type clients struct {
	// interval is the mean time between requests, or zero for none.
	interval time.Duration
	ticking  bool
	// gateways each take a steady stream of writes besides.
	gateways []*node
	history  []*operation
	waiting  map[protocol.Nonce]*operation
	// newest is the highest stamp of any reply so far, and seal is the seal that came with that
	// reply.
	newest stamp
	seal   protocol.Seal
}

// stamp is what a client sees of a reply's place in history.
type stamp struct{ epoch, index uint64 }

// operation is a get, or a put of a value that no other put has.
type operation struct {
	key, value string
	through    protocol.Seat
	request    []byte
	began      time.Duration
	// floor is the highest stamp that any client had seen when it began.
	floor stamp

	ended   time.Duration
	outcome outcome
	stamp   stamp
	// saw is the key as a get found it, or as it was before a put.
	saw version
}

type outcome int

const (
	unknown outcome = iota
	refused
	answered
)

type version struct {
	value string
	index uint64
}

func (o *operation) String() string {
	what := fmt.Sprintf("get %s", o.key)
	if o.value != "" {
		what = fmt.Sprintf("put %s=%.8s", o.key, o.value)
	}
	if o.outcome != answered {
		return fmt.Sprintf("%s through %v from %.4fs", what, o.through, o.began.Seconds())
	}
	return fmt.Sprintf("%s through %v from %.4fs to %.4fs, at %d/%d, saw %.8q of index %d",
		what, o.through, o.began.Seconds(), o.ended.Seconds(), o.stamp.epoch, o.stamp.index, o.saw.value, o.saw.index)
}

// load sets how often clients send requests. They never wait for each other.
func (g *Group) load(interval time.Duration) {
	if g.clients.interval = interval; !g.clients.ticking {
		g.clients.ticking = true
		g.nextRequest()
	}
}

func (g *Group) nextRequest() {
	c := &g.clients
	if c.interval == 0 {
		c.ticking = false
		return
	}
	key := keyName(g.random.IntN(pick(g, keys, hotKeys)))
	if n := g.anyNode(); g.chance(0.55) {
		g.put(n, key)
	} else {
		g.get(n, key)
	}
	if g.chance(0.1) {
		g.present(g.anyNode(), c.seal)
	}
	// Half of the requests follow the previous request almost at once.
	g.after(g.between(0, pick(g, c.interval/20, 4*c.interval)), g.nextRequest)
}

func keyName(i int) string { return fmt.Sprintf("k%02d", i) }

func (g *Group) present(to *node, seal protocol.Seal) {
	to.deliver(replica.Consensus, protocol.Presented{Seal: seal})
}

func (g *Group) put(through *node, key string) *operation {
	value := fmt.Sprintf("v%-7d%s", len(g.clients.history), strings.Repeat("x", g.random.IntN(60)))
	request := &pb.PutRequest{Key: []byte(key), Value: []byte(value), PrevKv: true}
	return g.begin(through, &operation{key: key, value: value}, &pb.Request{Op: &pb.Request_Put{Put: request}})
}

func (g *Group) get(through *node, key string) *operation {
	request := &pb.RangeRequest{Key: []byte(key)}
	return g.begin(through, &operation{key: key}, &pb.Request{Op: &pb.Request_Range{Range: request}})
}

func (g *Group) begin(through *node, o *operation, request *pb.Request) *operation {
	c := &g.clients
	o.through, o.request, o.began, o.floor = through.seat, pb.WrapRequest(request), g.now, c.newest
	if !through.up() {
		o.outcome = refused
		return o
	}
	if c.waiting == nil {
		c.waiting = map[protocol.Nonce]*operation{}
	}
	ticket, readOnly := protocol.Nonce(g.random.Uint64()|1), o.value == ""
	c.history, c.waiting[ticket] = append(c.history, o), o
	through.deliver(replica.Consensus, protocol.Submit{Ticket: ticket, ReadOnly: readOnly, Data: kvapi.AppendRequest(nil, o.request)})
	return o
}

func (g *Group) onFrontend(n *node, mail any) {
	switch mail := mail.(type) {
	case protocol.Notice:
		g.checker.notice(n, mail)
	case replica.Trouble:
		if g.checker.troubles++; g.trace != nil && mail.Err.Error() != n.trouble {
			n.trouble = mail.Err.Error()
			g.tell(n, "trouble: %s", n.trouble)
		}
	case protocol.Failure:
		if o := g.end(n, mail.Ticket); o != nil && mail.Refused {
			o.outcome = refused
		}
	case protocol.Answer:
		g.operator.onAnswer(&mail)
		g.mix.onAnswer(&mail)
		if o := g.end(n, mail.Ticket); o != nil && len(mail.Replies) == 1 {
			n.latency = pace.Average(n.latency, o.ended-o.began)
			g.onReply(o, mail.Replies[0], &mail.Seal)
		}
	}
}

func (g *Group) end(n *node, ticket protocol.Nonce) *operation {
	o := g.clients.waiting[ticket]
	if o == nil || o.through != n.seat {
		return nil
	}
	delete(g.clients.waiting, ticket)
	o.ended = g.now
	return o
}

func (g *Group) onReply(o *operation, reply []byte, seal *protocol.Seal) {
	c := &g.clients
	response, err := pb.UnwrapResponse(reply, o.request)
	if err != nil {
		return // the request was corrupted before it was in a batch
	}
	if response.Error != pb.Error_ERROR_NONE {
		if response.Error == pb.Error_ERROR_BUSY && g.mix != nil && g.mix.restored != nil {
			o.outcome = refused
		} else if response.Error != pb.Error_ERROR_CHECKSUM && g.checker.judgeFrom <= o.began {
			g.fail("%v gets the error %v", o, response.Error)
		}
		return
	}
	o.outcome, o.stamp = answered, stamp{response.Header.GetEpoch(), response.Header.GetIndex()}
	saw := response.GetPut().GetPrevKv()
	if found := response.GetRange().GetKvs(); len(found) > 0 {
		saw = found[0]
	}
	o.saw = version{string(saw.GetValue()), uint64(saw.GetModRevision())}
	g.tell("client", "%v", o)
	if o.began >= g.checker.judgeFrom {
		c.newest = stamp{max(c.newest.epoch, o.stamp.epoch), max(c.newest.index, o.stamp.index)}
	}
	c.keepSeal(seal)
}

func (c *clients) keepSeal(seal *protocol.Seal) {
	if seal.Epoch > c.seal.Epoch || seal.Epoch == c.seal.Epoch && seal.Position > c.seal.Position {
		c.seal = *seal
	}
}
