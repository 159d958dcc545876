package nativetest

import (
	"net"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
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

type listener struct {
	net.Listener
	replica *Replica
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.replica.Accepted.Add(1)
	l.replica.mutex.Lock()
	defer l.replica.mutex.Unlock()
	l.replica.sockets = append(l.replica.sockets, conn)
	return socket{conn, l.replica}, nil
}

type socket struct {
	net.Conn
	replica *Replica
}

// LocalAddr gives the client all rights, with TLS too.
func (s socket) LocalAddr() net.Addr {
	return &access.Address{Addr: s.Conn.LocalAddr(), Caller: new(access.Caller)}
}

func (s socket) Read(buffer []byte) (int, error) {
	defer s.replica.waitWhilePaused()
	return s.Conn.Read(buffer)
}

func (s socket) Write(data []byte) (int, error) {
	s.replica.waitWhilePaused()
	return s.Conn.Write(data)
}
