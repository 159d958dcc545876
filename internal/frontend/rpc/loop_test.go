package rpc

import (
	"net"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/keelhaul/keelhaul/internal/base/poll"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/listener/wiretest"
)

func TestManyConnectionsOfOneClientHoldUpNoOther(t *testing.T) {
	play(t, func(s *scene) {
		const flood, size = 100, bulkBytes * 3 / 4
		var clients []*wiretest.Client
		for i := range flood + 1 {
			go func() {
				socket, from := poll.Wrap(must(s.listener.Accept())), &net.TCPAddr{IP: net.IPv4(10, 0, 0, byte(i/flood))}
				s.server.Adopt(socket, socket, &access.Address{Caller: s.controller.Enter(socket, from, 0)})
			}()
			c := wiretest.Greet(must(s.listener.Dial(s.Context())))
			defer c.Conn.Close()
			c.Open(1, quick)
			clients = append(clients, c)
			synctest.Wait()
		}
		arrived := make(chan struct{})
		s.server.loops[0].post(func() { <-arrived })
		for i, c := range clients {
			if synctest.Wait(); i < flood {
				c.Send(1, messageOf(size), true)
			} else {
				c.Send(1, small, true)
			}
		}
		synctest.Wait()
		close(arrived)
		synctest.Wait()
		if ahead := slices.Index(s.sizes, len(small)-prefixBytes); len(s.sizes) != len(clients) || ahead*size > 2*poll.ReadBytes {
			s.Errorf("%d calls were served, %d of them ahead of the other client's", len(s.sizes), ahead)
		}
	})
}
