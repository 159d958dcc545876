package lab

import (
	"context"
	"net"
	"sync"
	"time"
)

// gate is one direction between two replicas. Cuts may overlap, so it counts them.
type gate struct {
	mutex  sync.Mutex
	cuts   int
	opened chan struct{} // nil while open
}

func (g *gate) cut() (mend func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.cuts++; g.cuts == 1 {
		g.opened = make(chan struct{})
	}
	return func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if g.cuts--; g.cuts == 0 {
			close(g.opened)
			g.opened = nil
		}
	}
}

// pass waits until the gate is open, and reports false if ctx ended first.
func (g *gate) pass(ctx context.Context) bool {
	g.mutex.Lock()
	opened := g.opened
	g.mutex.Unlock()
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
// bytes back and tells neither end, and delivers them late when it is mended,
// as TCP does over a dead wire.
func relay(ctx context.Context, listener net.Listener, target string, out, back *gate) {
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

func pump(ctx context.Context, to, from net.Conn, g *gate) {
	defer to.Close()
	buffer := make([]byte, 64<<10)
	for {
		n, err := from.Read(buffer)
		if !g.pass(ctx) || err != nil {
			return
		}
		if _, err := to.Write(buffer[:n]); err != nil {
			from.Close()
			return
		}
	}
}
