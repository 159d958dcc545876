package client

import (
	"context"
	"fmt"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// Epoch is a group's record of one reset.
type Epoch struct {
	// Opened is the epoch's number, and the index at which it opened.
	Opened Stamp
	// Previous is the epoch that it went on from, and the index up to which it kept
	// every confirmed write, outside LostKeys; zero if even that is unknown.
	// What was written after Previous and before Opened may be lost.
	Previous Stamp
	// Lossy is whether confirmed writes may have been lost, and LostFrom the position
	// at which the epoch's own log begins. Only Previous bounds the loss: if the epoch
	// went on from a deposed leader's log, writes at earlier positions are lost too.
	Lossy    bool
	LostFrom uint64
	// LostKeys are spans in which keys may be missing, however old.
	LostKeys []Span
	// LostLeases is whether leases, and their keys with them, may be missing.
	LostLeases bool
	// LostProducers is whether producers are missing, so that a repeated [Op.Once] may apply again.
	// If Previous is zero, that is unknown too.
	LostProducers bool
	// Restored is where the backup stood, if the epoch ended a restore. Unless
	// Complete is set too, the restore was cut short, and none of the backup was taken.
	Restored Stamp
	Complete bool
	// RollCall is whether a roll call opened it, as after a blackout. It kept keys, leases
	// and history. It is Lossy all the same, since a majority of old disks would look no different.
	// LastIndex is then that of the last write that it kept.
	RollCall  bool
	LastIndex uint64
}

// EpochChange says that a group was reset, and what that may have cost. It is
// given to [Config.OnEpoch], and is the error that ends a watch which cannot go on.
type EpochChange struct {
	// From is the last stamp seen before the change, and To is one after it.
	From, To Stamp
	// Epochs are the resets in between that the group has a record of.
	Epochs []Epoch
}

func (e *EpochChange) Error() string {
	cost := "nothing was lost"
	switch {
	case e.FromLost():
		cost = fmt.Sprintf("the write at index %d, which this client had seen, is lost", e.From.Index)
	case e.RollCall() && e.MayHaveLost("", e.From):
		cost = fmt.Sprintf("after a blackout, it cannot vouch for index %d, which this client had seen", e.From.Index)
	case e.RollCall():
		cost = "after a blackout, it has kept all that this client had seen"
	case e.Lossy():
		cost = "confirmed writes may have been lost"
	}
	return fmt.Sprintf("keelhaul: the group went from epoch %d to epoch %d; %s", e.From.Epoch, e.To.Epoch, cost)
}

// RollCall reports whether the change is what blackouts cause: see [Epoch.RollCall].
func (e *EpochChange) RollCall() bool {
	return e.accounted() && !slices.ContainsFunc(e.Epochs, func(epoch Epoch) bool { return !epoch.RollCall })
}

// FromLost reports whether the write at From is surely lost, although a roll call found no sign of it. A majority
// of the group's disks has then gone back in time. If it is false, MayHaveLost says whether From is surely kept.
func (e *EpochChange) FromLost() bool {
	return slices.ContainsFunc(e.Epochs, func(epoch Epoch) bool {
		return epoch.RollCall && epoch.LastIndex < e.From.Index && e.From.Index < epoch.Opened.Index
	})
}

// Lossy reports whether any confirmed write may have been lost. After a roll call that cannot be ruled out.
func (e *EpochChange) Lossy() bool {
	return !e.accounted() || e.MayHaveLost("", e.From) ||
		slices.ContainsFunc(e.Epochs, func(epoch Epoch) bool { return epoch.Lossy })
}

// MayHaveLost reports whether a write to a key, confirmed with a stamp, may
// have been lost. It does not know which keys had leases; see [Epoch.LostLeases].
// It cannot vouch for a stamp of an epoch before From's: ask [Client.Since] about that.
func (e *EpochChange) MayHaveLost(key string, written Stamp) bool {
	if written.Epoch >= e.To.Epoch {
		return false
	}
	return written.Epoch < e.From.Epoch || !e.accounted() || slices.ContainsFunc(e.Epochs, func(epoch Epoch) bool {
		inLostSpan := slices.ContainsFunc(epoch.LostKeys, func(span Span) bool { return span.Contains(key) })
		// The index alone counts too: if the previous epoch never served, it is one of an earlier epoch.
		later := epoch.Previous.Before(written) || epoch.Previous.Index < written.Index
		return written.Epoch < epoch.Opened.Epoch && (inLostSpan || later)
	})
}

// accounted reports whether the records lead from one epoch to the other. A
// reset can lose records too, and then anything else may have gone with them.
func (e *EpochChange) accounted() bool {
	reached := e.From.Epoch
	for _, epoch := range e.Epochs {
		if epoch.Previous.Epoch != reached {
			return false
		}
		reached = epoch.Opened.Epoch
	}
	return reached == e.To.Epoch
}

// Epochs returns the group's records of its latest resets, oldest first, and
// where it stands now. A group that was never reset has none.
func (c *Client) Epochs(ctx context.Context) ([]Epoch, Stamp, error) { return c.epochsAfter(ctx, 0) }

// Since says what resets there have been since a stamp, which may be one that an
// earlier run of the program saved. It returns nil if there were none.
func (c *Client) Since(ctx context.Context, stamp Stamp) (*EpochChange, error) {
	epochs, now, err := c.epochsAfter(ctx, stamp.Epoch)
	if err != nil || now.Epoch == stamp.Epoch {
		return nil, err
	}
	return &EpochChange{From: stamp, To: now, Epochs: epochs}, nil
}

func (c *Client) epochsAfter(ctx context.Context, epoch uint64) ([]Epoch, Stamp, error) {
	response, err := c.Ask(ctx, &pb.Request{Op: &pb.Request_Epochs{Epochs: &pb.EpochsRequest{After: epoch}}})
	return convert(response.GetEpochs().GetEpochs(), epochOf), stampOf(response), err
}

func epochOf(record **pb.Epoch) Epoch {
	r := *record
	return Epoch{
		Opened: Stamp{r.Epoch, r.Index}, Previous: Stamp{r.PreviousEpoch, r.PreviousIndex},
		Lossy: r.Lossy, LostFrom: r.LostFrom, LostLeases: r.LostLeases, LostProducers: r.LostProducers,
		RollCall: r.RollCall, LastIndex: r.LastIndex,
		Restored: Stamp{r.Restore.GetBackup().GetEpoch(), r.Restore.GetBackup().GetIndex()}, Complete: r.Restore.GetComplete(),
		LostKeys: convert(r.LostKeys, func(keys **pb.KeyRange) Span {
			return Range(string((*keys).Start), string((*keys).End))
		}),
	}
}
