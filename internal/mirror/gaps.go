package mirror

import (
	"context"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// accountForGap is for the first piece after a break in the chain. If the group may have lost what the files have, later ones go elsewhere.
func (f *follower) accountForGap(ctx context.Context, now *pb.Cursor) error {
	if f.last == nil {
		f.newFolder(now.Epoch)
		return nil
	}
	response, err := f.Ask(ctx, &pb.Request{Op: &pb.Request_Epochs{Epochs: &pb.EpochsRequest{After: f.last.To.GetEpoch()}}})
	if err != nil {
		return err
	}
	if f.Gaps.Add(1); f.last.Group == f.Group() && keeps(f.last.To, now, response.GetEpochs().GetEpochs()) {
		f.Log.Warn("the group's history does not reach back to the last cut, so the mirror has a gap until a new base is whole", "event", "gap", "since", Time(f.last.time()))
		return nil
	}
	f.Log.Error("an epoch may have lost data, so the files from before it are kept until you remove them", "event", "loss", "epoch", now.Epoch, "kept", f.folder, "until", Time(f.last.time()))
	f.newFolder(now.Epoch)
	return nil
}

// keeps reports whether the records of epochs vouch that all which was seen at one cursor led to another.
func keeps(seen, now *pb.Cursor, epochs []*pb.Epoch) bool {
	epoch := seen.GetEpoch()
	for _, e := range epochs {
		if e.Epoch > now.Epoch {
			break
		}
		if e.PreviousEpoch != epoch || e.PreviousIndex < seen.GetIndex() || e.Lossy && !e.RollCall {
			return false
		}
		epoch = e.Epoch
	}
	return epoch == now.Epoch && seen.GetIndex() <= now.Index
}
