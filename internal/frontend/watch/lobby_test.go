package watch

import (
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// opening counts the goroutines in Open that wait for a mutex, and those that wait in a lobby.
func opening() (atMutex, inLobby int) {
	dump := make([]byte, 4<<20)
	for stack := range strings.SplitSeq(string(dump[:runtime.Stack(dump, true)]), "\n\n") {
		switch {
		case !strings.Contains(stack, "(*Broker).Open"):
		case strings.Contains(stack, "[sync.Mutex.Lock"):
			atMutex++
		case strings.Contains(stack, "[select"):
			inLobby++
		}
	}
	return atMutex, inLobby
}

// Simulated time stands still while a goroutine waits for a mutex, so nobody tires of the lobby.
func TestFewOfOneClientsStreamsWaitForTheMutex(t *testing.T) {
	tell(t, func(s *fixture) {
		const streams = 100
		var flood sync.WaitGroup
		defer flood.Wait()
		s.broker.mutex.Lock()
		defer s.broker.mutex.Unlock()
		for range streams {
			flood.Go(func() { s.openFrom(1).Close() })
		}
		// Open passes other mutexes on its way, so one look is not enough.
		for tooMany := 0; tooMany < 100; runtime.Gosched() {
			if atMutex, inLobby := opening(); atMutex == placesAtMutex && inLobby == streams-placesAtMutex {
				return
			} else if atMutex == streams {
				tooMany++
			}
		}
		s.Error("all of them wait for the mutex, where the feed would be behind them")
	})
}

func TestLobbyWithStrayTokensHeals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := make(lobby, 1)
		l.enter()
		l.enter()
		l.leave()
		began := time.Now()
		if l.enter(); time.Since(began) > 0 {
			t.Error("it is still full")
		}
	})
}
