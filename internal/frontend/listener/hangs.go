package listener

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/rpc"
)

// endUnreadConnections is a witness that shares no state with the servers: it asks the kernel for
// received bytes that nobody reads. Package rpc looks at its connections from within.
//
// Invariant: what a client sends is read.
// Restored: after [rpc.Patience] looks without progress the socket is shut down, and the client
// reconnects. Nothing is owed while the client is not reading.
func (l *Listener) endUnreadConnections(witness func() (ended int)) {
	for {
		select {
		case <-l.life.Done():
			return
		case <-time.After(rpc.LookInterval):
		}
		if ended := witness(); ended > 0 && l.config.Hung != nil {
			l.config.Hung(ended)
		}
	}
}
