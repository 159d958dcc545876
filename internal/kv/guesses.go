package kv

import (
	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// These are the steps of a request that a salvage can pass, although they meet a lost key. Each is made of the same parts as the
// step of the same name that it takes over. Any other access to a lost range stops the replay.

func (s *salvage) put(r *pb.PutRequest) *pb.PutResponse {
	guesses := s.store.Guesses()
	before := s.keys.latest(r.Key)
	response := s.operations.putOver(&before, r)
	blind := !r.IgnoreValue && !r.IgnoreLease && r.OnlyIf == 0
	if response != nil && s.touchedLoss(guesses) && !r.Anew && (blind || s.knowsValue(&before)) {
		s.passOver(guesses, r.Key, &before, use{replaces: true, returns: r.PrevKv})
	}
	s.keys.noteQueued(r)
	return response
}

func (s *salvage) add(r *pb.AddRequest) *pb.AddResponse {
	guesses := s.store.Guesses()
	before := s.keys.latest(r.Key)
	s.keys.awaitSweep(r.Key, &before)
	if s.touchedLoss(guesses) && !s.knowsValue(&before) && !isRecording(s.audit.trailOf(r.Key)) {
		if accepted, ok := s.suppose(); ok {
			return s.addToLostValue(guesses, r.Key, before, accepted)
		}
	}
	response := s.operations.addTo(&before, r)
	if response != nil && s.touchedLoss(guesses) && s.knowsValue(&before) {
		s.passOver(guesses, r.Key, &before, use{replaces: true})
	}
	return response
}

// addToLostValue is an add in a trial. One that is accepted takes its revision, and the value stays lost.
func (s *salvage) addToLostValue(guesses uint64, key []byte, before Record, accepted bool) *pb.AddResponse {
	if !accepted {
		s.passOver(guesses, key, &before, use{})
		s.fail(pb.Error_ERROR_NOT_A_NUMBER)
		s.unsure.supposedToFail = true
		return nil
	}
	if s.keys.set(key, &before, make([]byte, longestCounter), 0, s.meta.index+1); s.failed() {
		return nil
	}
	if isTrace(&before) {
		trace := Record{Written: Moment{Revision: s.meta.index + 1, Step: traceStep}, Created: before.Created, Version: before.Version + 1}
		s.store.Put(s.key(records, key), trace.AppendHead(nil))
	} else {
		s.store.Delete(s.key(records, key))
	}
	s.passOver(guesses, key, &before, use{replaces: true})
	return &pb.AddResponse{Value: -1} // which has the longest encoding
}

// find returns a key's record, or if that is lost whatever is known of it: see traces.go.
func (s *salvage) find(key []byte) (found Record, lost bool) {
	guesses := s.store.Guesses()
	if found = s.keys.current(key); s.touchedLoss(guesses) {
		return s.keys.latest(key), true
	}
	return found, false
}

func (s *salvage) deleteRange(r *pb.DeleteRangeRequest) *pb.DeleteRangeResponse {
	if len(r.RangeEnd) > 0 {
		return s.operations.deleteKeys(r)
	}
	guesses := s.store.Guesses()
	before, lost := s.find(r.Key)
	response := s.operations.deleteKeys(r)
	if lost && !before.Live() && !s.knowsValue(&before) {
		s.keys.remove(r.Key, before)
		s.unsure.changes++
	}
	if s.touchedLoss(guesses) {
		s.passOver(guesses, r.Key, &before, use{replaces: true, returns: r.PrevKv})
	}
	return response
}

func (s *salvage) sweep(id int64, key []byte) (swept bool) {
	guesses := s.store.Guesses()
	found, lost := s.find(key)
	if !s.hasRoomFor(key, &found) {
		return false
	}
	unchanged := lost && hasNoValue(&found) // since it was attached
	if unchanged || found.OnLease(id) {
		s.keys.remove(key, found)
	}
	if !found.OnLease(id) {
		s.keys.detach(key, id)
	}
	if s.touchedLoss(guesses) {
		s.passOver(guesses, key, &found, use{replaces: true})
	}
	return true
}

// isLive passes a key that is, since the put that follows makes the same access again.
func (s *salvage) isLive(key []byte) bool {
	guesses := s.store.Guesses()
	found := s.keys.current(key)
	if found.Live() {
		s.excuse(guesses, 1)
	}
	return found.Live()
}

// rangeInTxn passes a read of one lost key, on which only the response depends.
func (s *salvage) rangeInTxn(r *pb.RangeRequest) *pb.RangeResponse {
	guesses := s.store.Guesses()
	response := s.operations.rangeKeys(r)
	if s.touchedLoss(guesses) && len(r.RangeEnd) == 0 && r.Revision <= 0 && r.MinCreateRevision|r.MaxCreateRevision == 0 {
		found := s.keys.latest(r.Key)
		s.passOver(guesses, r.Key, &found, use{returns: true})
	}
	return response
}

func (s *salvage) holds(c *pb.Compare) bool {
	guesses := s.store.Guesses()
	holds := s.operations.compare(c)
	if s.touchedLoss(guesses) && len(c.RangeEnd) == 0 {
		if found := s.keys.latest(c.Key); s.decides(c, &found) {
			s.passOver(guesses, c.Key, &found, use{})
		} else if held, ok := s.suppose(); ok {
			s.passOver(guesses, c.Key, &found, use{})
			return held
		}
	}
	return holds
}

// trimHistory keeps the tombstones once the replay is approximate: see traces.go.
func (s *salvage) trimHistory() {
	guesses := s.store.Guesses()
	deletions := s.history.trim()
	if s.excuse(guesses, int64(s.store.Guesses()-guesses)); s.approximate() {
		s.store.Charge(int64(len(deletions)) * 4 * tombstoneWork)
	} else {
		s.keys.dropTombstones(deletions)
	}
}
