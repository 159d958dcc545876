package server

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/sum"
)

// watchdog lets the core vouch for the goroutines beside it. It counts the
// core's ticks, so that a pause of the whole process is held against nobody.
type watchdog struct {
	// idle is the ticks since each actor, the client port and the front were seen at work.
	idle [replica.Front + 1]atomic.Int64
}

const (
	// mostIdle is how long a goroutine may be stuck.
	mostIdle = int64(8 * time.Second / core.TickInterval)
	// clientPort takes the place of the network, whose links watch themselves.
	clientPort = replica.Network
)

func (w *watchdog) fed(actor replica.Address) { w.idle[actor].Store(0) }

// content counts a tick, and reports whether all have been at work lately.
func (w *watchdog) content() bool {
	content := true
	for actor := range w.idle {
		idle := w.idle[actor].Add(1)
		content = content && idle < mostIdle && idle > -mostIdle
	}
	return content
}

// observe makes reading count as work. No fixed time will do for a whole log or
// checkpoint: on a slow disk the worker would be replaced again and again.
func (w *watchdog) observe(c *replica.Config) *replica.Config {
	c.Log = disk.Observed(c.Log, func() { w.fed(replica.Scribe) })
	c.Checkpoints = disk.Observed(c.Checkpoints, func() { w.fed(replica.Keeper) })
	c.Loading = func() { w.fed(replica.Machine) }
	return c
}

// applying makes each entry count as work. A mailbox full of costly ones keeps the
// machine from its ticks, and would do the same to each worker that replayed them.
func (w *watchdog) applying(post func(any)) func(any) {
	var position uint64
	return func(mail any) {
		if progress, ok := mail.(core.Progress); ok && progress.Stamp.Position != position {
			position = progress.Stamp.Position
			w.fed(replica.Machine)
		}
		post(mail)
	}
}

// errDamaged ends a worker for damage that only its successor will be free of.
var errDamaged = errors.New("the memory is damaged")

// settings sums up what was configured. The protocol trusts that, and it rots
// like any other memory. So does the flag that closes the front, which is not set
// until the server is stopping. It is for the core's goroutine.
func (s *server) settings() sum.Hash {
	c := s.config
	return sum.Of(fmt.Append(nil, s.replica.Settings(), c.Seat, c.Group, c.Replicas, c.InsecureClients, c.SecureClients, c.ServerCertificate.Certificate,
		s.front.Closed()))
}
