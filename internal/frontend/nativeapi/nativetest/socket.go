package nativetest

import (
	"context"
	"crypto/tls"
	"net"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/poll"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi"
	"github.com/keelhaul/keelhaul/internal/frontend/rpc"
)

// Disconnect closes the replica's connections, as a restart would.
func (r *Replica) Disconnect() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, socket := range r.sockets {
		socket.Close()
	}
	r.sockets = nil
}

func (r *Replica) waitWhilePaused() {
	for faults, changed := r.current(); faults.Paused; faults, changed = r.current() {
		<-changed
	}
}

// serve gives every client all rights, with TLS too.
func (r *Replica) serve(listener net.Listener) {
	server := rpc.New(rpc.Config{}, nativeapi.New(r, r.broker))
	controller := access.New(access.Config{Limits: access.Limits{Standing: 1 << 40, Passing: 1 << 40}})
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	r.stop = func() {
		listener.Close()
		r.Disconnect()
		cancel()
		running.Wait()
	}
	running.Go(func() { _ = server.Run(ctx) }) // the test sees its connections end
	running.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			r.Accepted.Add(1)
			r.mutex.Lock()
			r.sockets = append(r.sockets, conn)
			r.mutex.Unlock()
			polled := poll.Wrap(socket{conn, r})
			address := &access.Address{Caller: controller.Enter(polled, conn.RemoteAddr(), 0)}
			if r.security == nil {
				server.Adopt(polled, polled, address)
				continue
			}
			running.Go(func() {
				if secure := tls.Server(polled, r.security); secure.HandshakeContext(ctx) == nil {
					server.Adopt(polled, secure, address)
				} else {
					address.Caller.Close()
				}
			})
		}
	})
}

type socket struct {
	net.Conn
	replica *Replica
}

func (s socket) Read(buffer []byte) (int, error) {
	defer s.replica.waitWhilePaused()
	return s.Conn.Read(buffer)
}

func (s socket) Write(data []byte) (int, error) {
	s.replica.waitWhilePaused()
	return s.Conn.Write(data)
}
