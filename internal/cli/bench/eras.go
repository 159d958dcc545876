package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	keelhaulv1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
)

// eras tells the epochs that excuse loss from those that announce none, or that roll calls opened. A roll call
// can lose a write only if most disks were damaged, so the bench takes such a loss for a wrong answer.
type eras struct {
	first   uint64
	records func() ([]*keelhaulv1.Epoch, error)
	// known has an *era for each epoch, so that the group is asked about it once.
	known sync.Map
	// unjudged says why an epoch could not be told. It fails the run.
	unjudged atomic.Pointer[error]
}

// of is 0 until the run's first lossy reset, and rises with each.
func (e *eras) of(epoch uint64) uint32 {
	if epoch <= e.first {
		return 0
	}
	stored, found := e.known.LoadOrStore(epoch, &era{told: make(chan struct{})})
	known := stored.(*era)
	if !found {
		began, err := e.lastLoss(epoch)
		if err != nil {
			e.unjudged.Store(new(fmt.Errorf("cannot tell whether epoch %d excuses a loss: %w", began, err)))
		}
		known.number = uint32(timeline.Era(max(began, e.first)) - timeline.Era(e.first))
		close(known.told)
	}
	<-known.told
	return known.number
}

// lastLoss goes back from an epoch to the nearest that excuses loss, or that cannot be told, or to the run's first.
func (e *eras) lastLoss(epoch uint64) (uint64, error) {
	records, err := e.records()
	for _, record := range slices.Backward(records) {
		switch excuses := record.Lossy && !record.RollCall || record.Restore.GetComplete(); {
		case excuses && record.Epoch >= epoch && record.PreviousEpoch < epoch: // its own, or that of the loss of its record
			return epoch, nil
		case record.Epoch == epoch:
			epoch = record.PreviousEpoch
		}
	}
	if epoch <= e.first {
		return epoch, nil
	}
	return epoch, cmp.Or(err, errors.New("the group has no record of it"))
}

// era is waited for by a channel, since simulated time stands still while anyone waits for a mutex.
type era struct {
	told   chan struct{}
	number uint32
}

// epochRecords returns the group's records of its latest epochs.
func (r *region) epochRecords(ctx context.Context) (records []*keelhaulv1.Epoch, err error) {
	err = r.persist(ctx, func(ctx context.Context) error {
		response, err := r.driver.Ask(ctx, &keelhaulv1.Request{Op: &keelhaulv1.Request_Epochs{Epochs: &keelhaulv1.EpochsRequest{}}})
		records = response.GetEpochs().GetEpochs()
		return err
	})
	return records, err
}

func (d keelhaulDriver) Ask(ctx context.Context, request *keelhaulv1.Request) (*keelhaulv1.Response, error) {
	return d.client(0).Ask(ctx, request)
}

func (d etcdDriver) Ask(ctx context.Context, request *keelhaulv1.Request) (*keelhaulv1.Response, error) {
	wrapped := keelhaulv1.WrapRequest(request)
	replies, _, err := invoke[keelhaulv1.Replies](ctx, d, 0, keelhaulv1.Keelhaul_Do_FullMethodName, &keelhaulv1.Call{Wrapped: wrapped})
	if err != nil {
		return nil, err
	}
	if len(replies.Replies) != 1 {
		return nil, errors.New("a call did not get one reply")
	}
	return keelhaulv1.UnwrapResponse(replies.Replies[0].Wrapped, wrapped)
}
