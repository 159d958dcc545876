package rpc

import (
	"encoding/binary"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
)

func TestAFreshCallOvertakesStaleOnesAndCountsAsStale(t *testing.T) {
	play(t, func(s *scene) {
		const staleOnes, pause = 40, 5 * time.Second
		var conns []net.Conn
		for range staleOnes + 1 {
			s.Open(1, quick)
			conns, s.Client = append(conns, s.Conn), nil
			s.connect()
		}
		send := func(conn net.Conn, size int) {
			message := binary.BigEndian.AppendUint32([]byte{0}, uint32(size))
			http2.NewFramer(conn, nil).WriteData(1, true, append(message, make([]byte, size)...))
		}
		s.server.loops[0].post(func() {
			s.received = func() {
				s.received = nil
				send(conns[0], 1)
				time.Sleep(time.Millisecond)
			}
			time.Sleep(pause)
		})
		synctest.Wait()
		for _, conn := range conns[1:] {
			send(conn, 8<<10)
		}
		time.Sleep(2 * pause)
		s.inside(func(*conn) {})
		if i := slices.Index(s.sizes, 1); len(s.sizes) != staleOnes+1 || i > staleOnes/2 || s.ages[i] < pause {
			t.Errorf("the fresh call is number %d, and the ages are %v", i, s.ages)
		}
		for _, conn := range conns {
			conn.Close()
		}
	})
}
