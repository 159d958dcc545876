package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/grpccodec"
)

const (
	// A message of calls is cut at about this size.
	messageBytes = 256 << 10
	// maxReplyBytes bounds what a replica can make the client allocate at once.
	maxReplyBytes = 256 << 20
	// A fixed window spares the pings with which gRPC would size one.
	windowBytes = 4 << 20
	// Frames that are larger than the buffer are read past it.
	readBufferBytes = 4 << 10
	// channelStreams is a little below what a replica allows on one socket. Further ones would wait.
	channelStreams = 16000
)

// open returns once the replica has shown that it serves.
func (c *Client) open(connection *connection) (pb.Keelhaul_StreamClient, error) {
	channel, err := c.joinChannel(connection)
	if err != nil {
		return nil, err
	}
	stream, err := pb.NewKeelhaulClient(channel).Stream(connection.ctx)
	if err != nil {
		return nil, err
	}
	// A replica that is not serving ends the stream instead of sending headers.
	headers, _ := stream.Header()
	if headers == nil {
		_, err := stream.Recv()
		return nil, cmp.Or(err, errSilent)
	}
	return stream, nil
}

// run connects, and then reads replies until the stream ends.
func (c *Client) run(connection *connection) error {
	var stream pb.Keelhaul_StreamClient
	var began time.Time
	err := c.inTurn(connection, func() (err error) {
		began = time.Now()
		stream, err = c.open(connection)
		return err
	})
	if err != nil {
		return err
	}
	headers, _ := stream.Header()
	if err := c.checkHeaders(connection, headers, time.Since(began)); err != nil {
		return err
	}
	close(connection.open)
	c.goroutines.Go(func() { c.write(connection, stream) })

	// A replica sends a seal only when it has a newer one.
	var seal []byte
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		if len(message.Seal) > 0 {
			seal = message.Seal
		}
		c.receiveAll(message, seal, connection)
	}
}

func (c *Client) receiveAll(message *pb.Replies, seal []byte, from *connection) {
	now, replies := time.Now(), message.Replies
	c.mutex.Lock()
	defer c.unlock()
	if message.Crossing {
		from.arrivals.relay(now)
		return
	}
	from.waiting = len(replies) == 0
	if c.hedge.groupWaiting = from.waiting; from.waiting {
		return
	}
	from.owing, from.asked = time.Time{}, false
	if len(message.Voters) > 0 && !c.config.OnlyEndpoints {
		from.voters = message.Voters
	}
	c.calls.ended = make([]*call, 0, len(replies))
	newest := false
	for _, reply := range replies {
		if reply.Id == from.probe.id && !from.probe.sent.IsZero() {
			c.probed(reply, from, message.Repairing, now)
		} else if c.receive(reply, from, now) {
			newest = true
		}
	}
	if message.Repairing {
		c.replicas.relieve(from.replica, now)
	}
	if newest {
		c.witness.seals.keep(seal, from.replica)
	}
}

// write sends what is queued. Calls that arrive while it sends travel together.
func (c *Client) write(connection *connection, stream pb.Keelhaul_StreamClient) {
	var calls []pb.Call
	for connection.ctx.Err() == nil {
		message := c.take(connection, &calls)
		if message == nil {
			select {
			case <-connection.wake:
			case <-connection.ctx.Done():
			}
		} else if stream.Send(message) != nil {
			return // The reader learns why.
		}
	}
}

// take makes the next message in room, or returns nil if there is none to send.
func (c *Client) take(connection *connection, room *[]pb.Call) *pb.Calls {
	c.mutex.Lock()
	defer c.unlock()
	now := time.Now()
	clear(*room)
	calls, size, handed, taken := (*room)[:0], 0, 0, 0
	for _, a := range connection.queue {
		if a.call != nil {
			if size += len(a.call.request); size > messageBytes && len(calls) > 0 {
				break
			}
			a.sent, handed = now, handed+len(a.call.request)
			calls = append(calls, pb.Call{Id: a.id, Wrapped: a.call.request})
		}
		taken++
	}
	connection.queue = slices.Delete(connection.queue, 0, taken)
	if probe := &connection.probe; probe.id != 0 && probe.sent.IsZero() {
		probe.sent, calls = now, append(calls, pb.Call{Id: probe.id, Wrapped: probeRequest})
	}
	if connection.asked = connection.asked || len(calls) > 0; !connection.asked {
		connection.owing = time.Time{} // The calls ended before they could be sent.
	}
	if *room = calls; len(calls) == 0 && connection.givenUp == nil {
		return nil
	}
	connection.departures.handed(handed)
	message := &pb.Calls{
		Calls: convert(calls, func(call *pb.Call) *pb.Call { return call }), Seals: connection.seals, GivenUp: connection.givenUp,
		NotifyAfterMs: uint32(min(c.hedge.notifyAfter().Milliseconds(), math.MaxUint32)),
	}
	if len(connection.seals) > 0 {
		message.SeenIndex = c.witness.newest.Index
	}
	connection.seals, connection.givenUp = nil, nil
	return message
}

// channel is one socket of a connection. Only very many watches need a second.
type channel struct {
	*grpc.ClientConn
	streams int
	// passive counts the watches of locks among them, whose messages are small.
	passive atomic.Int32
}

// joinChannel returns a channel with room for one more stream.
func (c *Client) joinChannel(connection *connection) (*channel, error) {
	c.mutex.Lock()
	defer c.unlock()
	if err := context.Cause(connection.ctx); err != nil {
		return nil, err
	}
	at := slices.IndexFunc(connection.channels, func(one *channel) bool { return one.streams < channelStreams })
	if at < 0 {
		conn, err := grpc.NewClient("passthrough:///"+connection.replica.address, c.dialOptions(connection)...)
		if err != nil {
			return nil, err
		}
		at, connection.channels = len(connection.channels), append(connection.channels, &channel{ClientConn: conn})
	}
	connection.channels[at].streams++
	return connection.channels[at], nil
}

func (n *connection) watched() bool {
	return len(n.channels) > 0 && n.channels[0].streams > 1+int(n.channels[0].passive.Load())
}

func (c *Client) leaveChannel(one *channel) {
	c.mutex.Lock()
	defer c.unlock()
	one.streams--
}

// closeChannels is for a connection that has been closed, which gets no new ones.
func (c *Client) closeChannels(connection *connection) {
	c.mutex.Lock()
	channels := connection.channels
	c.unlock()
	for _, one := range channels {
		one.Close()
	}
}

func (c *Client) dialOptions(connection *connection) []grpc.DialOption {
	security := insecure.NewCredentials()
	if c.config.TLS != nil {
		security = secureWith(withoutHTTP1(c.config.TLS), c.tlsSessions)
	}
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(observed{security, &connection.arrivals, &connection.departures, func() { c.metStranger(connection.replica) }}),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(grpccodec.Codec{}), grpc.MaxCallRecvMsgSize(maxReplyBytes)),
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithReadBufferSize(readBufferBytes),
		grpc.WithDisableRetry(),
		grpc.WithNoProxy(),
		grpc.WithIdleTimeout(0),
	}
	if c.config.Dial != nil {
		return append(options, grpc.WithContextDialer(c.config.Dial))
	}
	return append(options, grpc.WithContextDialer(c.dial))
}

// checkHeaders checks the group that a stream's headers name, which took so long to come.
func (c *Client) checkHeaders(from *connection, headers metadata.MD, took time.Duration) error {
	group := strings.Join(headers["keelhaul-group"], "")
	if strings.Join(headers["keelhaul-check"], "") != pb.GroupCheck(group) {
		return errors.New("the group's name was damaged on its way")
	}
	members := strings.Split(strings.Join(headers["keelhaul-members"], ","), ",")
	if err := c.findGroup(from.ctx, answer{from.replica.address, group, members}, took); err != nil {
		return err
	}
	if err := c.checkGroup(from.replica, group); err != nil {
		return err
	}
	return c.checkSite(from, group, headers)
}
