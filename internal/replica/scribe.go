package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/sum"
	"github.com/keelhaul/keelhaul/internal/wal"
)

const (
	// supplyBytes bounds one answer to a fetch, past its first record.
	supplyBytes = 1 << 20
	// mostSupplies bounds the peers' fetches that wait. They ask again for the rest.
	mostSupplies = 256
	// logScrubBytes is read again each tick.
	logScrubBytes = 64 << 10
	// recoverPause is how many ticks must pass between two readings of the whole
	// log. The core asks again while it waits, and those requests pile up.
	recoverPause = 8
)

// scribe keeps the log and the mark.
type scribe struct {
	config *Config
	log    *wal.Log
	pause  uint8
	// epoch is that of the mark on disk.
	epoch uint64
	// best is the highest entry on disk, and head the one that the mark there names.
	// If their checksum fails, the disk is read again.
	best     core.Entry
	head     core.Point
	checksum uint64
}

func (s *scribe) sum() uint64 {
	of := func(p core.Point) uint64 {
		return sum.OfNumbers(p.Ballot.Era, p.Ballot.Round, uint64(p.Ballot.Seat), uint64(p.Ballot.Nonce), p.Position)
	}
	return sum.OfNumbers(of(s.best.Point()), of(s.head))
}

// handleAll reads for one peer between two writes, and puts the other peers' fetches
// back in the mailbox. When four replicas catch up at once, every request needs the
// writes of all the five that they are asking.
func (s *scribe) handleAll(mail []any, post func(any)) {
	forPeer := func(piece any) bool {
		supply, ok := piece.(core.Supply)
		return ok && supply.To != s.config.Seat
	}
	var first any
	waiting := 0
	for _, piece := range mail {
		switch {
		case !forPeer(piece):
		case first == nil:
			first = piece
		case waiting < mostSupplies:
			waiting++
			post(piece)
		}
	}
	for _, piece := range mail {
		if !forPeer(piece) {
			s.handle(piece, post)
		}
	}
	if first != nil {
		s.handle(first, post)
	}
}

func (s *scribe) handle(mail any, post func(any)) {
	_, recovering := mail.(core.Recover)
	var err error
	switch {
	case recovering && s.pause > 0:
		return
	case recovering || s.log == nil || s.checksum != s.sum():
		var found core.Recovered
		if found, err = s.open(); err == nil && recovering {
			s.pause = recoverPause
			post(found)
		}
	}
	if err == nil {
		err = s.serve(mail, post)
	}
	if errors.Is(err, wal.ErrReopen) {
		s.close()
	}
	if err != nil {
		post(Trouble{fmt.Errorf("log: %w", err)})
	}
}

func (s *scribe) serve(mail any, post func(any)) (err error) {
	var lost []sum.Hash
	switch mail := mail.(type) {
	case Tick:
		s.pause = max(min(s.pause, recoverPause), 1) - 1
		lost, err = s.log.Scrub(logScrubBytes)
		err = errors.Join(err, s.log.Maintain(), s.remind(post))
	case core.Write:
		if err := s.setAsideDropped(&mail); err != nil {
			post(Trouble{fmt.Errorf("setting aside a superseded log: %w", err)}) // the group comes first
		}
		if err = s.write(&mail); err == nil {
			post(core.Written{Write: mail})
			if s.checksum != s.sum() { // a sync is long enough for rot
				return wal.ErrReopen
			}
			for i := range slices.Backward(mail.Records) {
				s.rank(&mail.Records[i].Entry)
			}
			s.noteMark(&mail.Mark)
		}
	case unapplied:
		if err := s.setAsideUnapplied(mail); err != nil {
			post(Trouble{fmt.Errorf("setting aside what was not replayed: %w", err)})
		}
	case core.Supply:
		lost, err = s.supply(mail, post)
	case core.Check:
		for _, name := range mail.Records {
			if !s.log.Has(name) {
				lost = append(lost, name)
			}
		}
	}
	if len(lost) == 0 {
		return err
	}
	if confused := s.log.Err(); confused != nil {
		return confused // the audit asks again, of a log that has been read afresh
	}
	post(core.Lost{Records: lost})
	return err
}

func (s *scribe) open() (found core.Recovered, err error) {
	s.close()
	c := s.config
	s.best = core.Entry{}
	log, marks, err := wal.Open(c.Log, c.Marks, c.MarkName, c.Binding, c.WAL, func(name sum.Hash, data []byte) (uint64, bool) {
		record, ok := decodeRecord(name, data)
		if ok {
			found.Entries = append(found.Entries, record.Entry)
			s.rank(&record.Entry)
		}
		return record.Position, ok
	})
	if err != nil {
		return found, err
	}
	s.log, found.Mark, found.Copy = log, decodeMark(marks.Mark), decodeMark(marks.Copy)
	s.noteMark(&found.Mark)
	return found, nil
}

func (s *scribe) noteMark(mark *core.Mark) {
	s.epoch, s.head = mark.Head.Epoch, mark.Head.Point()
	s.checksum = s.sum()
}

// remind tells the core of an entry on disk that outranks its head. If the core has
// forgotten it, it would lie in wait, and undo all that was written since at the next start.
func (s *scribe) remind(post func(any)) error {
	switch {
	case s.best.Point().Compare(s.head) <= 0:
	case !s.best.Sound(s.config.notary):
		return wal.ErrReopen
	default:
		post(core.Received{From: s.config.Seat, Message: new(s.best)})
	}
	return nil
}

// rank passes over what may be void, which the core has a rule for when it starts.
func (s *scribe) rank(e *core.Entry) {
	if point := e.Point(); point.Compare(s.best.Point()) > 0 && !point.Disputable() && e.Sound(s.config.notary) {
		s.best = *e
	}
}

func (s *scribe) close() {
	if s.log != nil {
		_ = s.log.Close() // nothing is buffered
		s.log = nil
	}
}

func decodeRecord(name sum.Hash, data []byte) (record core.Record, ok bool) {
	return record, core.Decode(data, &record) == nil && record.Hash == name && record.Intact()
}

func decodeMark(data []byte) (mark core.Mark) {
	if core.Decode(data, &mark) != nil {
		return core.Mark{}
	}
	return mark
}

var errRotten = errors.New("a record or the mark rotted on its way to the disk")

func (s *scribe) write(w *core.Write) error {
	records := make([]wal.Record, len(w.Records))
	for i := range w.Records {
		record, size := &w.Records[i], 1024
		for _, body := range record.Bodies {
			size += len(body.Data) + 64
		}
		records[i] = wal.Record{Name: record.Hash, Position: record.Position, Data: core.Encode(make([]byte, 0, size), record)}
		// The log is about to checksum these bytes, which must not bless damage.
		if !record.Intact() || !s.config.notary.Authenticates(&record.Entry) {
			return errRotten
		}
	}
	// A good mark must not give way to a bad one, which would cost the replica its vote.
	mark := core.Encode(make([]byte, 0, 1024), &w.Mark)
	if !s.config.notary.Owns(&w.Mark) {
		return errRotten
	}
	if err := s.log.Append(records, mark); err != nil {
		return err
	}
	s.log.Drop(w.Drop...)
	if w.Trim > 0 {
		s.log.Trim(min(w.Trim, w.Mark.Anchor.Position+1))
	}
	return nil
}

// supply reads the bodies that records lack, and leaves out those that are lost.
func (s *scribe) supply(supply core.Supply, post func(any)) (lost []sum.Hash, err error) {
	for i := range supply.Records {
		if record := &supply.Records[i]; len(record.Bodies) != len(record.Batches) {
			s.log.Expect(record.Hash)
		}
	}
	reply, size := &core.Fetched{Fetch: supply.Fetch}, 0
	for _, record := range supply.Records {
		if len(record.Bodies) != len(record.Batches) {
			name := record.Hash
			data, err := s.log.Read(name)
			if err != nil && !errors.Is(err, wal.ErrDamaged) && !errors.Is(err, wal.ErrMissing) {
				return nil, err // and no refusal, since the record may be there
			}
			var ok bool
			if record, ok = decodeRecord(name, data); !ok {
				s.log.Drop(name)
				lost = append(lost, name)
				continue
			}
		}
		if supply.Omit != 0 {
			record.Bodies = slices.DeleteFunc(slices.Clone(record.Bodies), func(b core.Batch) bool { return supply.Omit.Has(b.Seat) })
		}
		reply.Records = append(reply.Records, record)
		for _, body := range record.Bodies {
			size += len(body.Data)
		}
		if size > supplyBytes {
			break
		}
	}
	switch {
	case supply.To == s.config.Seat:
		post(core.Received{From: supply.To, Message: reply})
	case supply.Omit != 0:
		post(core.Send{To: 1 << supply.To, Message: &core.FetchedPart{Fetched: *reply}})
	default:
		post(core.Send{To: 1 << supply.To, Message: reply})
	}
	return lost, nil
}
