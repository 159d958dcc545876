package cli

import (
	"fmt"
	"maps"
	"slices"
	"strconv"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
)

// A counter is the sum of its producers' writes up to their sequences. Ordinary writes can put a counter back, but not
// a producer, and the group does not record which keys a producer adds to. So a number may be put back to an
// earlier moment only if every producer is as it was then, and only while nobody has written it since that was checked.

// possibleCounters collects the keys that may be counters, among those that a command is about to put back.
// It has the index at which each was last written, or 0 if it is missing.
type possibleCounters map[string]uint64

// isNumber reports whether a value can be added to.
func isNumber(value []byte) bool {
	_, err := strconv.ParseInt(string(value), 10, 64)
	return err == nil
}

// guard returns the condition on which a key may be put back, if it is one of them.
func (n possibleCounters) guard(key string) (client.Condition, bool) {
	modified, found := n[key]
	return client.Modified(client.Key(key), client.Equal, modified), found
}

// check fails unless they may go back to a moment that had this state. It must be called after they were read.
func (n possibleCounters) check(r *run, then *backup.Verified) error {
	if len(n) == 0 {
		return nil
	}
	moved, err := r.movedProducer(then)
	if err != nil || moved == "" {
		return err
	}
	first := slices.Min(slices.Collect(maps.Keys(n)))
	return fmt.Errorf(`nothing was changed, since %d of the keys to put back hold numbers, such as %s, and %s
A counter that goes back without its producers loses readings, or counts them twice. Choose a prefix without
counters, or restore the whole backup. If no producer adds to these keys, as with setpoints, add --not-counters`, len(n), show(first), moved)
}

// movedProducer describes one that is not as it was, if there is any.
func (r *run) movedProducer(then *backup.Verified) (string, error) {
	response, err := r.Ask(r.ctx, &pb.Request{Op: &pb.Request_ProducerList{ProducerList: new(pb.ProducerListRequest)}})
	if err != nil {
		return "", err
	}
	listed := response.GetProducerList()
	unseen := maps.Clone(then.Produced.Sequences)
	for _, p := range listed.GetProducers() {
		if was := unseen[string(p.Name)]; p.Sequence != was {
			return fmt.Sprintf("the producer %s has gone from sequence %d to %d", show(p.Name), was, p.Sequence), nil
		}
		delete(unseen, string(p.Name))
	}
	if len(unseen) > 0 {
		return fmt.Sprintf("the producer %s is not in this group, or is another client's", show(slices.Min(slices.Collect(maps.Keys(unseen))))), nil
	}
	// A retirement takes no index, so one at the moment's own may have come after it. Another group's indexes say nothing.
	if retired := listed.GetRetiredAt(); retired != 0 && (retired >= then.Index || then.Group != r.Group()) {
		return "a producer has been retired since", nil
	}
	// No backup says whom its group had retired.
	epochs, _, err := r.Epochs(r.ctx)
	if err != nil {
		return "", err
	}
	moment := client.Stamp{Epoch: then.Epoch, Index: then.Index}
	if slices.ContainsFunc(epochs, func(e client.Epoch) bool { return e.Complete && moment.Before(e.Restored) }) {
		return "the group was restored from a later backup, before which a producer may have come and gone", nil
	}
	// A client with limited rights is shown only its own producers, but the size of all.
	state, err := r.state()
	if err == nil && state.GetStatus().GetProducerBytes() != then.Produced.Bytes {
		return "the group has other producers than it had", nil
	}
	return "", err
}
