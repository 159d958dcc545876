package bench

import (
	"context"
	"errors"
	"slices"
	"sync"

	keelhaulv1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// eras tells the epochs that excuse loss from those that roll calls opened. A roll call can lose
// a write only if most disks were damaged, so the bench takes such a loss for a wrong answer.
type eras struct {
	first   uint64
	records func() []*keelhaulv1.Epoch
	// known has an *era for each epoch, so that the group is asked about it once.
	known sync.Map
}

// of is 0 until the run's first reset, and rises with each. An epoch without a record counts as a reset.
func (e *eras) of(epoch uint64) uint32 {
	if epoch <= e.first {
		return 0
	}
	stored, found := e.known.LoadOrStore(epoch, &era{told: make(chan struct{})})
	known := stored.(*era)
	if !found {
		began := epoch
		for _, record := range slices.Backward(e.records()) {
			if record.Epoch == began && record.RollCall {
				began = record.PreviousEpoch
			}
		}
		known.number = uint32(max(began, e.first) - e.first)
		close(known.told)
	}
	<-known.told
	return known.number
}

// era is waited for by a channel, since simulated time stands still while anyone waits for a mutex.
type era struct {
	told   chan struct{}
	number uint32
}

// epochRecords returns the group's records of its latest epochs, or none if it does not answer.
func (r *region) epochRecords(ctx context.Context) (records []*keelhaulv1.Epoch) {
	_ = r.persist(ctx, func(ctx context.Context) error {
		response, err := r.driver.Ask(ctx, &keelhaulv1.Request{Op: &keelhaulv1.Request_Epochs{Epochs: &keelhaulv1.EpochsRequest{}}})
		records = response.GetEpochs().GetEpochs()
		return err
	})
	return records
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
