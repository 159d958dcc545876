package listener

import (
	"fmt"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
)

func hostNumbered(host int) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(host >> 16), byte(host >> 8), byte(host)}), 32)
}

// waitsBehindAFlood returns an error if a client of one repute waits long behind strangers of another.
func waitsBehindAFlood(t *testing.T, client, flood repute) (wrong error) {
	synctest.Test(t, func(*testing.T) {
		const strangers = 3000
		turns := newTurns(1)
		shakeHands := func(host int, known repute) {
			turns.note(hostNumbered(host), known)
			turns.acquire(hostNumbered(host), false, nil, nil)
			time.Sleep(time.Millisecond)
			turns.release()
		}
		for host := range strangers {
			go shakeHands(host, flood)
		}
		synctest.Wait()
		began := time.Now()
		if shakeHands(strangers, client); time.Since(began) > time.Second {
			wrong = fmt.Errorf("a client's handshake waited %v behind strangers at %d addresses", time.Since(began), strangers)
		}
		time.Sleep(strangers * time.Millisecond)
	})
	return wrong
}

func TestAFloodOfHandshakesSlowsNoAddressOfAnotherRepute(t *testing.T) {
	for client := range reputes {
		for flood := range reputes {
			if err := waitsBehindAFlood(t, client, flood); err != nil && client != flood {
				t.Error(client, flood, err)
			}
		}
	}
}

// Until its first handshake is over, a client looks like any stranger.
func TestKnownBugAFloodOfHandshakesSlowsNewConnections(t *testing.T) {
	knownbug.Shows(t, waitsBehindAFlood(t, untried, untried))
}

func TestStrangersCostNoAddressItsProof(t *testing.T) {
	var r record
	r.note(hostNumbered(0), failed)
	r.note(hostNumbered(0), proven)
	for host := range 3 * remembered {
		r.note(hostNumbered(host), failed)
	}
	if r.of(hostNumbered(0)) != proven || len(r[failed]) > remembered {
		t.Error(r.of(hostNumbered(0)), len(r[failed]))
	}
}
