package inject

import (
	"fmt"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

func onMark(fault func(*job, openLog, *protocol.Mark) error) func(*job, openLog) error {
	return func(j *job, log openLog) error {
		var mark protocol.Mark
		if protocol.Decode(log.Mark, &mark) != nil {
			return fmt.Errorf("%w: there is no good mark", ErrNoTarget)
		}
		return fault(j, log, &mark)
	}
}

func (j *job) signer(seat int) *protocol.Signer {
	return j.Manifest().Signer(j.Secret[:], protocol.Seat(seat))
}

func (j *job) writeMark(log openLog, mark *protocol.Mark) error {
	j.signer(j.Seat).SignMark(mark)
	return log.Append(nil, protocol.Encode(nil, mark))
}

// forgeMark is what a replica would write if it signed its mark just after a
// number in it went wrong. The others' signatures in it are not renewed.
func forgeMark(j *job, log openLog, mark *protocol.Mark) error {
	fields := []struct {
		name  string
		value *uint64
	}{
		{"incarnation", (*uint64)(&mark.Incarnation)},
		{"promised era", &mark.Promise.Ballot.Era},
		{"promised round", &mark.Promise.Ballot.Round},
		{"head's round", &mark.Head.Certificate.Ballot.Round},
		{"head's position", &mark.Head.Position},
		{"head's epoch", &mark.Head.Epoch},
		{"checkpoint's position", &mark.Saved.Position},
		{"sealed position", &mark.Seal.Position},
		{"sealed index", &mark.Seal.Index},
	}
	for _, i := range j.some(len(fields)) {
		was := *fields[i].value
		// A number that is only a little too high is the hardest to tell from a good one.
		*fields[i].value = []uint64{j.nearMaximum(), j.random.Uint64(), was + 1 + j.random.Uint64N(1000)}[j.random.IntN(3)]
		j.say("the mark's %s was %d, and is %d", fields[i].name, was, *fields[i].value)
	}
	return j.writeMark(log, mark)
}

// overflow is a group that really did count that far, which no accident could fake.
func overflow(j *job, log openLog, mark *protocol.Mark) error {
	mark.Promise.Ballot.Round = j.nearMaximum()
	for seat := range j.Replicas {
		j.signer(seat).AddPreVote(&mark.Promise)
	}
	j.say("the mark promises the certified ballot %v", mark.Promise.Ballot)
	return j.writeMark(log, mark)
}

// forgeTail makes this replica's log the longest of its ballot. All that is
// wrong with the new entries is that the leader did not sign them.
func forgeTail(j *job, log openLog, mark *protocol.Mark) error {
	entry := mark.Head
	impostor := j.signer((int(entry.Certificate.Ballot.Seat) + 1) % len(j.Replicas))
	var records []wal.Record
	for range min(j.Count, 1<<16) {
		entry.Position, entry.Prev, entry.Batches, entry.Reset = entry.Position+1, entry.Hash, nil, protocol.Reset{}
		impostor.SignEntry(&entry)
		records = append(records, wal.Record{Name: entry.Hash, Position: entry.Position, Data: protocol.Encode(nil, &protocol.Record{Entry: entry})})
	}
	j.say("the log ended at position %d, and ends at %d", mark.Head.Position, entry.Position)
	return log.Append(records, nil)
}
