package cluster

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// valve is one direction between two replicas. Cuts may overlap, so it counts them.
type valve struct {
	mutex  sync.Mutex
	cuts   int
	opened chan struct{} // nil while open
	rate   atomic.Int64  // bytes a second; zero is no limit
	// sender and receiver are nil unless links are capped.
	sender, receiver *link
}

func (v *valve) cut() (reconnect func()) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.cuts++; v.cuts == 1 {
		v.opened = make(chan struct{})
	}
	return func() {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		if v.cuts--; v.cuts == 0 {
			close(v.opened)
			v.opened = nil
		}
	}
}

// pass waits until the valve is open, and reports false if ctx ended first.
func (v *valve) pass(ctx context.Context) bool {
	v.mutex.Lock()
	opened := v.opened
	v.mutex.Unlock()
	if opened == nil {
		return true
	}
	select {
	case <-opened:
		return true
	case <-ctx.Done():
		return false
	}
}

// relay carries the connections that one replica makes to another. A cut holds
// bytes back and tells neither end, and delivers them late when it is reconnected,
// as TCP does over a dead wire.
func relay(ctx context.Context, listener net.Listener, target string, out, back *valve) {
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer near.Close()
			if !out.pass(ctx) {
				return
			}
			far, err := net.DialTimeout("tcp", target, time.Second)
			if err != nil {
				back.pass(ctx)
				return
			}
			defer context.AfterFunc(ctx, func() { far.Close() })()
			go pump(ctx, far, near, out)
			pump(ctx, near, far, back)
		}()
	}
}

func pump(ctx context.Context, to io.WriteCloser, from net.Conn, v *valve) {
	if v.sender != nil {
		to = newSlowWriter(to, v.sender, v.receiver)
	}
	defer to.Close()
	buffer := make([]byte, 64<<10)
	for {
		n, err := from.Read(buffer)
		if !v.pass(ctx) || err != nil {
			return
		}
		if _, err := to.Write(buffer[:n]); err != nil {
			from.Close()
			return
		}
		if rate := v.rate.Load(); rate > 0 && n > 4<<10 {
			time.Sleep(time.Duration(n) * time.Second / time.Duration(rate))
		}
	}
}

// reroute rewrites a replica's configuration so that it dials its peers through relays.
func (g *Group) reroute(ctx context.Context, from int) error {
	s := g.seats[from]
	text, err := os.ReadFile(s.path)
	if err != nil {
		return err
	}
	for to, peer := range s.Replicas {
		if to == from {
			continue
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		go relay(ctx, listener, peer.Peer, &g.valves[from][to], &g.valves[to][from])
		address := []byte(strconv.Quote(peer.Peer))
		if !bytes.Contains(text, address) {
			return fmt.Errorf("%s does not name %s", s.path, address)
		}
		text = bytes.ReplaceAll(text, address, []byte(strconv.Quote(listener.Addr().String())))
	}
	// The empty line confirms an edit that keeps the length.
	return os.WriteFile(s.path, append(text, '\n'), 0o644)
}
