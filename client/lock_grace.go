package client

import (
	"context"
	"fmt"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/leads"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
)

// After a loss, a lock waits for any holder that the group has forgotten. Only this client knows its
// grace, so it notes on its key whether that is over, and whoever asks who leads goes by the note.

// settleInterval is about how often the group brings its time since a loss up to date.
const settleInterval = 500 * time.Millisecond

// A graceLeft says how much longer a forgotten holder can be at work in an epoch.
type graceLeft struct {
	epoch, loss uint64
	left        time.Duration
}

func (l *Lock) graceLeft(ctx context.Context, grace time.Duration) (graceLeft, error) {
	if newest, _ := l.client.newestEpoch(); timeline.IsFirst(newest.Epoch, newest.Index) {
		return graceLeft{epoch: newest.Epoch}, nil
	}
	response, err := l.client.Ask(ctx, &pb.Request{Op: &pb.Request_Epochs{Epochs: &pb.EpochsRequest{Lock: []byte(l.name)}}})
	if err != nil {
		return graceLeft{}, err
	}
	// A forgotten holder's last good renewal was before the epoch opened, and so before this client first saw it.
	epochs := response.GetEpochs()
	_, seen := l.client.newestEpoch()
	return graceLeft{stampOf(response).Epoch, epochs.LastLoss(), min(epochs.GraceLeft(grace), epochs.Grace(grace)-time.Since(seen))}, nil
}

// newestEpoch returns the newest stamp, and when its epoch was first seen.
func (c *Client) newestEpoch() (Stamp, time.Time) {
	c.mutex.Lock()
	defer c.unlock()
	return c.witness.newest, c.witness.epochSeen
}

// pause waits for some of the grace, if any is left.
func (g graceLeft) pause(ctx context.Context) error {
	if g.left <= 0 {
		return nil
	} else if err := sleep(ctx, min(g.left, settleInterval)); err != nil {
		return fmt.Errorf("keelhaul: waiting out a reset that lost data: %w", err)
	}
	return nil
}

// join puts the lock's key. During the grace it does so only behind another.
func (l *Lock) join(ctx context.Context, value []byte, grace time.Duration) error {
	for {
		g, err := l.graceLeft(ctx, grace)
		if err != nil {
			return err
		}
		put := &pb.PutRequest{Key: []byte(l.key), Value: value, Lease: int64(l.lease.id), QueuedAt: leads.SettledNote}
		var also []*pb.Compare
		if g.left > 0 {
			put.QueuedAt, also = leads.WaitingNote, append(also, leads.InUse([]byte(l.name)))
		}
		joined, err := l.putIn(ctx, g.epoch, put, also...)
		if err != nil {
			return err
		} else if joined.Succeeded {
			if l.token = joined.Stamp.Index; g.left <= 0 {
				l.settledIn = g.epoch
			}
			l.lease.guardWith(l.queued(), joined.Stamp.Epoch)
			return nil
		} else if err := g.pause(ctx); err != nil {
			return err
		}
	}
}

// putIn writes the lock's key in one epoch only, and only if that key is as this lock left it.
func (l *Lock) putIn(ctx context.Context, epoch uint64, put *pb.PutRequest, also ...*pb.Compare) (Result, error) {
	own := &pb.Compare{Key: put.Key, Target: pb.CompareTarget_COMPARE_TARGET_CREATE, Number: int64(l.token), Epoch: epoch}
	txn := &pb.TxnRequest{Compare: append(also, own), Success: []*pb.Op{{Op: &pb.Op_Put{Put: put}}}}
	return resultOf(l.client.Ask(ctx, &pb.Request{Op: &pb.Request_Txn{Txn: txn}}))
}

// settle reports whether no forgotten holder can still be at work in an epoch. If one can,
// it waits for a while, and the queue has to be looked at again.
// A key from before a loss never wins, since the lost writes may have passed the lock to one behind it.
func (l *Lock) settle(ctx context.Context, epoch uint64, grace time.Duration) (bool, error) {
	if l.settledIn == epoch {
		return true, nil
	}
	g, err := l.graceLeft(ctx, grace)
	switch {
	case err != nil || g.epoch != epoch:
		return false, err
	case l.token <= g.loss:
		return false, errLostPlace
	case g.left > 0:
		return false, g.pause(ctx)
	}
	noted, err := l.putIn(ctx, epoch, &pb.PutRequest{Key: []byte(l.key), IgnoreValue: true, IgnoreLease: true, QueuedAt: leads.SettledNote})
	if noted.Succeeded {
		l.settledIn = epoch
	}
	return noted.Succeeded, err
}
