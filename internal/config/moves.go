package config

import (
	"slices"
	"sync"
	"time"
)

// moves follows the addresses in a configuration's file.
type moves struct {
	path   string
	loaded []Replica

	mutex  sync.Mutex
	latest []Replica
	read   time.Time
}

// Current returns where a seat is now. Its addresses may be edited while the
// replica runs, so that a seat can move with no restart of the others.
func (c *Config) Current(seat int) Replica {
	m := c.moves
	if m == nil {
		return c.Replicas[seat]
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.read).Abs() > time.Second {
		// A file that is half written, or is not this group's, changes nothing.
		if now, _, err := read(m.path); err == nil && now.Group == c.Group && len(now.Replicas) == len(m.loaded) {
			m.latest = now.Replicas
		}
		m.read = time.Now()
	}
	if m.latest == nil || seat == c.Seat || m.latest[seat] == m.loaded[seat] {
		return c.Replicas[seat]
	}
	return m.latest[seat]
}

func (c *Config) followMoves(path string) {
	c.moves = &moves{path: path, loaded: slices.Clone(c.Replicas)}
}
