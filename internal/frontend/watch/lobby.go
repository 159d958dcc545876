package watch

import (
	"hash/maphash"
	"time"
)

// A client can open tens of thousands of streams at once. If all of those waited for the broker's mutex,
// the feed and every other client would wait seconds behind them, at each use. So only a few of one
// client's goroutines wait there, and the rest wait for a place among those.
const (
	placesAtMutex = 8
	// Clients share lobbies by a hash of their names, since a table of them would need the mutex.
	lobbies = 1024
	// longestLobbyWait is far longer than the others need to pass.
	longestLobbyWait = 10 * time.Second
)

// A lobby holds a token for each goroutine that has a place.
//
// Invariant: it has no other tokens.
// Restored: a goroutine that has waited too long goes on without a place, and takes a token away.
type lobby chan struct{}

var lobbySeed = maphash.MakeSeed()

func (b *Broker) lobbyOf(c client) lobby { return b.lobbies[maphash.String(lobbySeed, c.name)%lobbies] }

// lock takes the broker's mutex on behalf of the stream's client.
func (s *Stream) lock() {
	if s.broker.mutex.TryLock() {
		return
	}
	s.lobby.enter()
	s.broker.mutex.Lock()
	s.lobby.leave()
}

func (l lobby) enter() {
	select {
	case l <- struct{}{}:
		return
	default: // which spares most callers a timer
	}
	select {
	case l <- struct{}{}:
	case <-time.After(longestLobbyWait):
	}
}

func (l lobby) leave() {
	select {
	case <-l:
	default:
	}
}
