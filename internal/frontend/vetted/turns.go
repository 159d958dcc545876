package vetted

import (
	"context"
	"hash/maphash"
	"math/bits"
	"sync"

	"golang.org/x/sync/semaphore"
)

const (
	// A second reading takes some 500 bytes for each part of a message. So those of over manyParts take turns.
	manyParts = 256
	// A client has room for clientParts at once, or one message of more. That is half of the room, so it holds up nobody else.
	clientParts = 1 << 14
	// Clients share their rooms by a hash of their names.
	clientRooms = 64
)

// A Client is whose messages are decoded. The zero Client takes no turns, so its messages must decode to little.
type Client struct {
	ctx  context.Context
	name string
}

// For returns the client of a call, which waits for no turn once ctx has ended.
func For(ctx context.Context, name string) Client { return Client{ctx, name} }

type rooms struct {
	all      *semaphore.Weighted
	byClient [clientRooms]*semaphore.Weighted
}

var roomSeed = maphash.MakeSeed()

// roomsBySize has rooms for each fourfold in size, so that no message waits behind a far larger one.
var roomsBySize = sync.OnceValue(func() *[17]rooms {
	sizes := new([17]rooms)
	for i := range sizes {
		sizes[i].all = semaphore.NewWeighted(2 * clientParts)
		for client := range clientRooms {
			sizes[i].byClient[client] = semaphore.NewWeighted(clientParts)
		}
	}
	return sizes
})

func (c Client) room() uint64 { return maphash.String(roomSeed, c.name) % clientRooms }

// inTurn runs a second reading once there is room, or returns the context's error.
func (c Client) inTurn(size, parts int, read func() error) error {
	if c.ctx != nil && parts > manyParts {
		r, weight := &roomsBySize()[bits.Len32(uint32(size))/2], int64(min(parts, clientParts))
		for _, room := range [...]*semaphore.Weighted{r.byClient[c.room()], r.all} {
			if err := room.Acquire(c.ctx, weight); err != nil {
				return err
			}
			defer room.Release(weight)
		}
	}
	return read()
}
