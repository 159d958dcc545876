package server

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/server/worker"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// watchdog detects stuck goroutines, so that the node's goroutine reports progress to the supervisor
// only while all are working. It measures time in the node's ticks, so a pause of the whole process
// does not count as a hang.
type watchdog struct {
	// idle counts the ticks since each actor, the client port and the frontend were last seen
	// working.
	idle [replica.Frontend + 1]atomic.Int64
	// reads counts the completed reads of the log and the checkpoints.
	reads atomic.Uint64
}

const (
	// maxIdle is for how many ticks a goroutine may be stuck.
	maxIdle = int64(8 * time.Second / protocol.TickInterval)
	// clientPort uses the network's slot in idle. The network needs none, because its links have
	// their own checks.
	clientPort = replica.Network
)

func (w *watchdog) markAlive(actor replica.Address) { w.idle[actor].Store(0) }

// healthy counts a tick, and reports whether every goroutine has worked recently.
func (w *watchdog) healthy() bool {
	healthy := true
	for actor := range w.idle {
		idle := w.idle[actor].Add(1)
		healthy = healthy && idle < maxIdle && idle > -maxIdle
	}
	return healthy
}

// observe hooks into a replica's configuration, so that progress within a long task counts as work.
// No fixed timeout suits a whole log, checkpoint or entry: on a slow machine the worker would be
// replaced again and again.
func (w *watchdog) observe(c *replica.Config) *replica.Config {
	c.Log = disk.Observed(c.Log, func() { w.read(replica.LogWriter, replica.Checkpointer) })
	c.Checkpoints = disk.Observed(c.Checkpoints, func() { w.read(replica.Checkpointer, replica.LogWriter) })
	c.DiskReads = w.reads.Load
	c.Working = func() { w.markAlive(replica.StateMachine) }
	started := time.Now()
	c.Uptime = func() time.Duration { return time.Since(started) }
	return c
}

// read counts a disk read by one actor, unless the other actor has been stuck for a second. The
// group waits for a replica whose count keeps growing, so the scrubbing of one file must not hide a
// hang on another.
func (w *watchdog) read(reader, other replica.Address) {
	if w.markAlive(reader); w.idle[other].Load() < int64(time.Second/protocol.TickInterval) {
		w.reads.Add(1)
	}
}

// applying wraps post so that each applied entry counts as work. A mailbox full of costly entries
// delays the state machine's ticks. Restarting would not help, because each new worker would replay
// the same entries.
func (w *watchdog) applying(post func(any)) func(any) {
	var position uint64
	return func(mail any) {
		if progress, ok := mail.(protocol.Progress); ok && progress.State.Position != position {
			position = progress.State.Position
			w.markAlive(replica.StateMachine)
		}
		post(mail)
	}
}

var errDamaged = worker.ErrDamaged

// settings returns a hash of the configuration. The protocol trusts the configuration, but it can be
// corrupted like any other memory. The hash also covers the flag that closes the batcher, which must
// stay clear until the server stops. Only the node's goroutine may call settings.
func (s *server) settings() checksum.Hash {
	c := s.config
	return checksum.Of(fmt.Append(nil, s.replica.Settings(), c.Seat, c.Group, c.Replicas, c.InsecureClients, c.SecureClients, c.ServerCertificate.Certificate,
		c.DataDir, c.Mark, s.batcher.Closed(), s.access.Limits()))
}
