package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/corrupt"
	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

const (
	// maxFetchBytes bounds the reply to one fetch. The first record is sent whatever its size.
	maxFetchBytes = 1 << 20
	// maxWaitingFetches bounds the queue of peers' fetches. Further fetches are dropped, and the
	// peers repeat them.
	maxWaitingFetches = 256
	// logScrubBytes is how much of the log is read back and verified each tick.
	logScrubBytes = 64 << 10
	// recoverPause is how many ticks must pass between two recoveries of the log. The node repeats
	// its Recover while it waits, so those requests pile up.
	recoverPause = 8
)

// logWriter is the actor that stores the log and the mark.
type logWriter struct {
	config *Config
	log    *wal.Log
	pause  uint8
	// sparing is the node's word that requests wait for a cold store to be read from the same disk.
	sparing atomic.Bool

	rescuer rescuer
	// owed is the mark's head while the log cannot be opened, for the node's goroutine: the log has
	// nothing beyond it that this replica has acknowledged.
	owed shared[protocol.Point]
	// best is the highest entry on disk, and head is the entry that the mark on disk names. If the
	// two no longer match checksum, the log writer reads the disk again.
	best     protocol.Entry
	head     protocol.Point
	checksum uint64

	encoded []byte // the last write's records, whose memory the next reuses
}

func (s *logWriter) sum() uint64 {
	of := func(p protocol.Point) uint64 {
		return checksum.OfNumbers(p.Ballot.Era, p.Ballot.Round, uint64(p.Ballot.Seat), uint64(p.Ballot.Nonce), p.Position)
	}
	return checksum.OfNumbers(of(s.best.Point()), of(s.head))
}

// handleAll handles all of this replica's own mail and then one peer's fetch, and puts the other
// fetches back in the mailbox. Fetches must not delay writes: when four of nine replicas are
// catching up, every client request needs a write from each of the five that they fetch from.
func (s *logWriter) handleAll(mail []any, post func(any)) {
	forPeer := func(item any) bool {
		request, ok := item.(protocol.ReadRecords)
		return ok && request.To != s.config.Seat
	}
	var first any
	waiting := 0
	for _, item := range mail {
		switch {
		case !forPeer(item):
		case first == nil:
			first = item
		case waiting < maxWaitingFetches:
			waiting++
			post(item)
		}
	}
	for _, item := range mail {
		if !forPeer(item) {
			s.handle(item, post)
		}
	}
	if first != nil {
		s.handle(first, post)
	}
}

func (s *logWriter) handle(mail any, post func(any)) {
	if _, ticked := mail.(Tick); ticked && s.rescuer.tick(s.config, post, s.config.Log, s.config.Superseded) {
		s.close()
	}
	_, recovering := mail.(protocol.Recover)
	var err error
	switch {
	case recovering && s.pause > 0:
		return
	case recovering || s.log == nil || s.checksum != s.sum():
		var found protocol.Recovered
		if found, err = s.open(); err == nil && recovering {
			s.pause, found.FirstStart = recoverPause, s.config.FirstStart != nil && s.config.FirstStart()
			found.Landmarks = readLandmarks(s.config)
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
		s.rescuer.note(err)
		post(Trouble{fmt.Errorf("log: %w", err)})
	}
}

func (s *logWriter) serve(mail any, post func(any)) (err error) {
	var lost []checksum.Hash
	switch mail := mail.(type) {
	case Tick:
		s.pause = max(min(s.pause, recoverPause), 1) - 1
		budget := logScrubBytes
		if s.sparing.Load() { // or it would take a sixth of a cheap disk
			budget /= 8
		}
		lost, err = s.log.Scrub(budget)
		err = errors.Join(err, s.log.Maintain(), s.reportBestEntry(post))
	case protocol.Write:
		for i := range mail.SetAside {
			if err := s.setAside(&mail.SetAside[i], post); err != nil {
				return fmt.Errorf("setting a superseded history aside: %w", err) // the write would delete that history
			}
		}
		if err = s.write(&mail); err == nil {
			post(protocol.Written{Write: mail})
			if s.checksum != s.sum() { // memory may have been corrupted during the sync
				return wal.ErrReopen
			}
			for i := range slices.Backward(mail.Records) {
				s.updateBest(&mail.Records[i].Entry)
			}
			s.recordHead(&mail.Mark)
		}
	case protocol.ReadRecords:
		lost, err = s.readRecords(mail, post)
	case protocol.Check:
		for _, name := range mail.Records {
			if !s.log.Has(name) {
				lost = append(lost, name)
			}
		}
	}
	if len(lost) == 0 {
		return err
	}
	if corruption := s.log.Err(); corruption != nil {
		return corruption // the node repeats its Check, by when the log has been reopened
	}
	post(protocol.Lost{Records: lost})
	return err
}

// open reads the marks and the entries. The entries of full segments come from the log's tables, and
// their batches are verified later, by a read or the scrub. But no record counts as missing on a
// table's word: unless the entries lead from the mark's anchor to its head, every segment is searched.
func (s *logWriter) open() (found protocol.Recovered, err error) {
	var marks wal.Recovered
	found.Entries, marks, err = s.openLog()
	if s.noteOwed(); err != nil {
		return found, err
	}
	found.Mark, found.Copy = decodeMark(marks.Mark), decodeMark(marks.Copy)
	found.InMemory, found.Behind = decodeMark(marks.InMemory), decodeMark(marks.Behind)
	if !leadToHead(found.Entries, &found.Mark) && s.log.EraseTables() {
		if found.Entries, _, err = s.openLog(); err != nil {
			return found, err
		}
	}
	s.recordHead(&found.Mark)
	return found, nil
}

func (s *logWriter) noteOwed() {
	var owed protocol.Point
	if c := s.config; s.log == nil {
		if mark := decodeMark(wal.PeekMark(c.Marks, c.MarkName, c.Binding, c.WAL)); c.Signer().Owns(&mark) {
			owed = mark.Head.Point()
		}
	}
	s.owed.set(owed)
}

func (s *logWriter) openLog() (entries []protocol.Entry, marks wal.Recovered, err error) {
	s.close()
	c, options := s.config, s.config.WAL
	if err := c.Claim(); err != nil {
		return nil, marks, err
	}
	s.best, options.Summary = protocol.Entry{}, encodedEntry
	s.log, marks, err = wal.Open(c.Log, c.Marks, c.MarkName, c.Binding, options, func(name checksum.Hash, data []byte) (uint64, bool) {
		record, ok := decodeRecord(name, data)
		if !ok { // perhaps a summary
			record = protocol.Record{}
			ok = protocol.Decode(data, &record.Entry) == nil && record.Hash == name && c.Signer().Authenticates(&record.Entry)
		}
		if ok {
			entries = append(entries, record.Entry)
			s.updateBest(&record.Entry)
		}
		return record.Position, ok
	})
	return entries, marks, err
}

// encodedEntry returns the encoding of an encoded record's entry, which is the record's summary.
func encodedEntry(data []byte) []byte {
	var record protocol.Record
	_ = protocol.Decode(data, &record) // the log is given, and keeps, only records that decode
	return protocol.Encode(make([]byte, 0, 1024), &record.Entry)
}

// leadToHead reports whether the mark has a head, and the entries include every entry from the mark's
// anchor to that head.
func leadToHead(entries []protocol.Entry, mark *protocol.Mark) bool {
	parents := make(map[checksum.Hash]checksum.Hash, len(entries))
	for i := range entries {
		parents[entries[i].Hash] = entries[i].Prev
	}
	hash := mark.Head.Hash
	for position := mark.Head.Position; position > mark.Anchor.Position; position-- {
		parent, ok := parents[hash]
		if !ok {
			return false
		}
		delete(parents, hash) // so that the loop ends whatever the mark says
		hash = parent
	}
	return mark.Head.Position > 0
}

func (s *logWriter) recordHead(mark *protocol.Mark) {
	s.head = mark.Head.Point()
	s.checksum = s.sum()
}

// reportBestEntry tells the node about an entry on disk that outranks the mark's head. If the node
// had forgotten that entry, it would be found at the next start, and would displace everything
// written in the meantime.
func (s *logWriter) reportBestEntry(post func(any)) error {
	switch {
	case s.best.Point().Compare(s.head) <= 0:
	case !s.best.Sound(s.config.Signer()):
		return wal.ErrReopen
	default:
		post(protocol.Received{From: s.config.Seat, Message: new(s.best)})
	}
	return nil
}

// updateBest makes e the best entry if it is valid and outranks the current best. It skips entries
// that may be beyond the horizon, which the node deals with when it starts.
func (s *logWriter) updateBest(e *protocol.Entry) {
	if point := e.Point(); point.Compare(s.best.Point()) > 0 && !point.Disputable() && e.Sound(s.config.Signer()) {
		s.best = *e
	}
}

func (s *logWriter) close() {
	if s.log != nil {
		_ = s.log.Close() // nothing is buffered
		s.log = nil
	}
}

func decodeRecord(name checksum.Hash, data []byte) (record protocol.Record, ok bool) {
	return record, protocol.Decode(data, &record) == nil && record.Hash == name && record.Intact()
}

// RulesOnDisk returns the rules of the last entry that a replica has acknowledged, or zero if its mark does not show them. It changes nothing.
func RulesOnDisk(config *Config) format.Rules {
	config.complete()
	mark := decodeMark(wal.PeekMark(config.Marks, config.MarkName, config.Binding, config.WAL))
	if !config.Signer().Owns(&mark) || !config.Signer().Authenticates(&mark.Head) {
		return 0
	}
	return mark.Head.Rules
}

func decodeMark(data []byte) (mark protocol.Mark) {
	if protocol.Decode(data, &mark) != nil {
		return protocol.Mark{}
	}
	return mark
}

var errCorruptWrite = corrupt.MemoryError("a record or the mark rotted on its way to the disk")

// maxKeptBytes is a full pipeline of entries.
const maxKeptBytes = 4 << 20

func (s *logWriter) write(w *protocol.Write) error {
	records := make([]wal.Record, len(w.Records))
	size := 0
	for i := range w.Records {
		size += 1024
		for _, body := range w.Records[i].Bodies {
			size += len(body.Data) + 64
		}
	}
	encoded := slices.Grow(s.encoded[:0], size)
	if cap(encoded) <= maxKeptBytes {
		s.encoded = encoded
	}
	for i := range w.Records {
		record, start := &w.Records[i], len(encoded)
		encoded = protocol.Encode(encoded, record)
		records[i] = wal.Record{Name: record.Hash, Position: record.Position, Data: slices.Clip(encoded[start:])}
		// The log is about to checksum these bytes, which would make any earlier corruption look
		// valid.
		if !record.Intact() || !s.config.Signer().Authenticates(&record.Entry) {
			return errCorruptWrite
		}
	}
	// An intact mark must not be overwritten by a corrupt one, which would cost the replica its
	// vote.
	mark := protocol.Encode(make([]byte, 0, 1024), &w.Mark)
	if !s.config.Signer().Owns(&w.Mark) {
		return errCorruptWrite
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

// readRecords reads the batches that the requested records lack, and posts the completed records. It
// leaves out the records that the disk has lost, and returns their hashes.
func (s *logWriter) readRecords(request protocol.ReadRecords, post func(any)) (lost []checksum.Hash, err error) {
	for i := range request.Records {
		if record := &request.Records[i]; len(record.Bodies) != len(record.Batches) {
			s.log.Expect(record.Hash)
		}
	}
	reply, size := &protocol.Fetched{Fetch: request.Fetch}, 0
	for _, record := range request.Records {
		if len(record.Bodies) != len(record.Batches) {
			name := record.Hash
			data, err := s.log.Read(name)
			if err != nil && !errors.Is(err, wal.ErrDamaged) && !errors.Is(err, wal.ErrMissing) {
				return nil, err // send no reply, which would claim that the record is missing
			}
			var ok bool
			if record, ok = decodeRecord(name, data); !ok {
				s.log.Drop(name)
				lost = append(lost, name)
				continue
			}
		}
		if request.Omit != 0 {
			record.Bodies = slices.DeleteFunc(slices.Clone(record.Bodies), func(b protocol.Batch) bool { return request.Omit.Has(b.Seat) })
		}
		reply.Records = append(reply.Records, record)
		for _, body := range record.Bodies {
			size += len(body.Data)
		}
		if size > maxFetchBytes {
			break
		}
	}
	switch {
	case request.To == s.config.Seat:
		post(protocol.Received{From: request.To, Message: reply})
	case request.Omit != 0:
		post(protocol.Send{To: 1 << request.To, Message: &protocol.FetchedPart{Fetched: *reply}})
	default:
		post(protocol.Send{To: 1 << request.To, Message: reply})
	}
	return lost, nil
}
