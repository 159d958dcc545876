package listener

import (
	"fmt"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
)

// Until its handshake is over, a client looks like any stranger.
func TestKnownBugAFloodOfHandshakesSlowsNewConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const strangers = 3000
		turns := newTurns(1)
		shakeHands := func(host int) {
			turns.acquire(netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, byte(host >> 8), byte(host)}), 32), false, nil, nil)
			time.Sleep(time.Millisecond)
			turns.release()
		}
		for host := range strangers {
			go shakeHands(host)
		}
		synctest.Wait()
		began := time.Now()
		var wrong error
		if shakeHands(strangers); time.Since(began) > time.Second {
			wrong = fmt.Errorf("a client's handshake waited %v behind strangers at %d addresses", time.Since(began), strangers)
		}
		knownbug.Shows(t, wrong)
		time.Sleep(strangers * time.Millisecond)
	})
}
