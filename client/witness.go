package client

import (
	"fmt"
	"slices"
	"strconv"
	"time"
)

// witness is what the client can testify to about its group.
type witness struct {
	// group is the id that it was given, or of the group that most endpoints belonged to when it first reached one.
	group string
	// succession is that of the latest site that has answered.
	succession uint32
	newest     Stamp
	// epochSeen is when the newest epoch was first seen. It opened no later.
	epochSeen time.Time
	seals     seals
	// announcing is whether a goroutine is busy telling OnEpoch.
	announcing bool
}

// seals are the newest seal, and the newest from another replica. The client
// cannot verify one, so it does not let a single replica spoil its only proof.
type seals struct {
	newest, other []byte
	from          *replica
}

func (s *seals) keep(seal []byte, from *replica) {
	if len(seal) == 0 {
		return
	}
	if from != s.from {
		s.other = s.newest
	}
	s.newest, s.from = seal, from
}

func (s seals) list() [][]byte {
	return slices.DeleteFunc([][]byte{s.newest, s.other}, func(seal []byte) bool { return seal == nil })
}

// observe takes note of a verified stamp.
func (c *Client) observe(stamp Stamp, now time.Time) {
	w := &c.witness
	before := w.newest
	if !before.Before(stamp) {
		return
	}
	w.newest = stamp
	if stamp.Epoch == before.Epoch {
		return
	}
	w.epochSeen = now
	if c.session.epoch != 0 && c.session.epoch < stamp.Epoch {
		c.session = session{}
	}
	if before.Epoch != 0 && c.config.OnEpoch != nil && !w.announcing && !c.closed {
		w.announcing = true
		c.goroutines.Go(func() { c.announce(before) })
	}
}

// announce tells OnEpoch of every change since a stamp, however long it takes.
func (c *Client) announce(told Stamp) {
	for announcing := true; announcing; {
		if change, _ := c.Since(c.life, told); change != nil {
			c.config.OnEpoch(change)
			told = change.To
		} else if sleep(c.life, 100*time.Millisecond) != nil {
			return
		}
		c.mutex.Lock()
		announcing = told.Epoch < c.witness.newest.Epoch
		c.witness.announcing = announcing
		c.unlock()
	}
}

// Group returns the id of the client's group, or zero before it knows.
func (c *Client) Group() uint64 {
	c.mutex.Lock()
	defer c.unlock()
	id, _ := strconv.ParseUint(c.witness.group, 16, 64)
	return id
}

// checkGroup keeps a wrong endpoint from mixing two groups' answers.
func (c *Client) checkGroup(from *replica, group string) error {
	c.mutex.Lock()
	defer c.unlock()
	if group != c.witness.group {
		from.foreign = time.Now()
		return fmt.Errorf("it belongs to group %s, and the client to group %s", group, c.witness.group)
	}
	c.replicas.admitted()
	return nil
}

// metStranger counts an endpoint of another authority as another group's, once the client knows its own.
func (c *Client) metStranger(at *replica) {
	c.mutex.Lock()
	defer c.unlock()
	if c.witness.group != "" {
		at.foreign = time.Now()
	}
}

// Stamp returns the newest stamp that the client has seen.
func (c *Client) Stamp() Stamp {
	c.mutex.Lock()
	defer c.unlock()
	return c.witness.newest
}
