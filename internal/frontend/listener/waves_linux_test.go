package listener

import (
	"crypto/tls"
	"fmt"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

func TestAWaveFromManyAddressesFinishesWhatItBegins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const wave, step, roundTrip, patience = 10_000, 500 * time.Microsecond, 10 * time.Millisecond, 4 * time.Second
		turns, done := newTurns(1), new(atomic.Int32)
		var all sync.WaitGroup
		for host := range wave {
			all.Go(func() {
				givenUp := time.After(patience)
				for _, begun := range []bool{false, true} {
					if !turns.acquire(hostNumbered(host), begun, nil, givenUp) {
						return
					}
					time.Sleep(step)
					turns.release()
					time.Sleep(roundTrip)
				}
				done.Add(1)
			})
		}
		if all.Wait(); done.Load() < int32(patience/(2*step))*9/10 {
			t.Error("only", done.Load(), "got through")
		}
	})
}

func TestNoWorkIsSpentOnAClientThatHasLeft(t *testing.T) {
	authority, signed := newIssuer(), new(atomic.Bool)
	config := authority.port(t, access.Config{})
	config.TLS.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		signed.Store(true)
		return &authority.server, nil
	}
	port, address := start(t, config)
	giveOne := takeAllTurns(port)
	conn := dialFrom(t, 2, address)
	go tls.Client(conn, authority.client("rtu", false)).Handshake()
	for waiting := 0; waiting == 0; time.Sleep(2 * shortWait) {
		port.turns.mutex.Lock()
		waiting = len(port.turns.sources)
		port.turns.mutex.Unlock()
	}
	conn.(*net.TCPConn).CloseWrite()
	time.Sleep(shortWait)
	for giveOne(); config.Access.Held().Connections > 0; {
		time.Sleep(time.Millisecond)
	}
	if signed.Load() {
		t.Error("its hello was answered")
	}
}

// The rivals always have work, and give way to each other after each piece of it.
func TestHandshakesGiveWayToOtherWorkButDoNotStarve(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var idle idleness
	defer idle.close()
	var pieces, steps atomic.Int64
	work := func(count *atomic.Int64) {
		for began := time.Now(); time.Since(began) < 250*time.Microsecond; {
		}
		count.Add(1)
		runtime.Gosched()
	}
	var rivals sync.WaitGroup
	rivals.Go(func() {
		for steps.Load() < 100 {
			work(&pieces)
		}
	})
	for steps.Load() < 100 {
		idle.await()
		work(&steps)
	}
	if rivals.Wait(); pieces.Load() < 2*steps.Load() {
		t.Error("the others did", pieces.Load(), "pieces of work beside", steps.Load(), "steps")
	}
}

func TestAPortSaysThatItTurnsClientsAwayIfAWaveWaitsForItsHandshakes(t *testing.T) {
	authority := newIssuer()
	config := authority.port(t, access.Config{})
	port, address := start(t, config)
	giveOne := takeAllTurns(port)
	var wave sync.WaitGroup
	const clients = 200
	for i := range clients {
		conn, secure := dialFrom(t, byte(2+i), address), authority.client(fmt.Sprint("rtu-", i), false)
		wave.Go(func() {
			if err := greeting(tls.Client(conn, secure)); err != nil {
				t.Error(err)
			}
		})
	}
	for waiting := 0; waiting < clients; time.Sleep(shortWait) {
		port.turns.mutex.Lock()
		waiting = len(port.turns.sources)
		port.turns.mutex.Unlock()
	}
	if time.Sleep(longWait); config.Access.TurnsAway() {
		t.Error("it says so of strangers")
	}
	giveOne()
	if wave.Wait(); !config.Access.TurnsAway() {
		t.Error("it does not")
	}
}
