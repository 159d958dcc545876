package listener

import (
	"net"
	"strings"
	"testing"
	"testing/synctest"
)

func TestOrderOfTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &Listener{turns: newTurns(1)}
		from := func(host byte, port int) *net.TCPAddr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, host), Port: port} }
		p.ExpectProbe(from(1, 99))
		p.turns.acquire(p.sourceOf(from(1, 1)), false, nil, nil)
		var order []string
		evicted := make(chan struct{})
		for _, w := range []struct {
			name   string
			from   net.Addr
			begun  bool
			closed chan struct{}
		}{
			{"old", from(1, 2), false, nil},
			{"begun", from(1, 3), true, nil},
			{"new", from(1, 4), false, nil},
			{"evicted", from(3, 1), false, evicted},
			{"elsewhere", from(2, 1), false, nil},
			{"probe", from(1, 99), false, nil},
		} {
			go func() {
				if p.turns.acquire(p.sourceOf(w.from), w.begun, w.closed, nil) {
					order = append(order, w.name)
					p.turns.release()
				}
			}()
			synctest.Wait()
		}
		close(evicted)
		synctest.Wait()
		p.turns.release()
		synctest.Wait()
		if got := strings.Join(order, " "); got != "probe begun elsewhere new old" || p.turns.free != 1 || len(p.turns.sources) != 0 {
			t.Errorf("the order was %q, and left %d turns and %d sources", got, p.turns.free, len(p.turns.sources))
		}
	})
}
