package server

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/gate"
)

func (s *server) newGate() *gate.Gate {
	c := s.config
	config := gate.Config{
		Limits: gate.Limits{Standing: c.ConnectionMemory},
		Evicted: func(party string, connections int) {
			s.metrics.evicted.Add(float64(connections))
			s.story.tell(time.Now(), kindEvicted, "", "of", party, "connections", connections)
		},
	}
	if c.ClientsNeedTLS() {
		config.Authority, config.Installed = c.AuthorityKey, c.InstalledRevocations
	}
	return gate.New(config)
}

// siteConnections is enough for a few scrapers and browsers, and the other replicas.
const siteConnections = 128

// serveSite serves the HTTP port until ctx ends. It has a gate of its own, so that
// a host that floods it loses its own connections, and the watchdog still gets in.
func (s *server) serveSite(ctx context.Context, listener net.Listener) error {
	g := gate.New(gate.Config{Limits: gate.Limits{Connections: siteConnections}})
	var callers sync.Map
	site := &http.Server{
		Handler: s.site(), MaxHeaderBytes: 8 << 10,
		ReadTimeout: 5 * time.Second, WriteTimeout: 10 * time.Second, IdleTimeout: time.Minute,
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateNew {
				callers.Store(conn, g.Enter(conn, conn.RemoteAddr(), 0))
			} else if state == http.StateClosed {
				if caller, found := callers.LoadAndDelete(conn); found {
					caller.(*gate.Caller).Close()
				}
			}
		},
	}
	defer context.AfterFunc(ctx, func() { site.Close() })()
	defer site.Close()
	return site.Serve(listener)
}
