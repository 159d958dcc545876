package client

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/leads"
)

// Leader is a lock's holder, as the group sees it. One that has died leads until its TTL has run out.
type Leader struct {
	// Found is false if the lock is free, or the next holder is waiting out a new epoch.
	Found bool
	// Value is its [LockOptions.Value], and Token its [Lock.Token].
	Value []byte
	Token uint64
	Stamp Stamp
}

// Leader reads who holds a lock. It needs the right to read the keys under name + "/".
func (c *Client) Leader(ctx context.Context, name string) (Leader, error) {
	leader, _, err := c.leader(ctx, name)
	return leader, err
}

// leader also returns how soon to ask again, if the answer can change while no key does.
func (c *Client) leader(ctx context.Context, name string) (Leader, time.Duration, error) {
	response, err := c.Ask(ctx, leads.Leader([]byte(name)))
	if err != nil {
		return Leader{}, 0, err
	}
	if holder := leads.Holder([]byte(name), response); holder != nil {
		return Leader{true, holder.Value, uint64(holder.CreateRevision), stampOf(response)}, 0, nil
	}
	return Leader{Stamp: stampOf(response)}, leads.Pause(response), nil
}

// WatchLeader yields who holds a lock: at once, and after each change, through any outage. It skips a holder
// that has gone already. It ends as [Client.Watch] does, but outlives compactions and epochs.
func (c *Client) WatchLeader(ctx context.Context, name string) iter.Seq2[Leader, error] {
	return func(yield func(Leader, error) bool) {
		var told *Leader
		for {
			leader, pause, err := c.leader(ctx, name)
			if err == nil && (told == nil || told.Token != leader.Token || !bytes.Equal(told.Value, leader.Value)) {
				if told = (&Leader{Token: leader.Token, Value: bytes.Clone(leader.Value)}); !yield(leader, nil) {
					return
				}
			}
			switch {
			case errors.Is(err, ErrUnavailable) || errors.Is(err, ErrBusy):
				err = sleep(ctx, longestSleep)
			case err == nil && pause > 0:
				err = sleep(ctx, pause)
			case err == nil:
				err = c.awaitChange(ctx, Prefix(name+"/"), leader.Stamp, false)
			}
			if err != nil {
				yield(Leader{}, err)
				return
			}
		}
	}
}
