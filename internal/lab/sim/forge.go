package sim

import (
	"bytes"
	"cmp"
	"math"
	"reflect"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// Forgeries have valid checksums. Those of a minority are signed with no key but
// the victim's own; those that make an arbitrary state are signed with them all.

func (g *Group) signer(seat protocol.Seat) *protocol.Signer {
	if g.operator != nil {
		return g.operator.latest().Signer(secret, seat)
	}
	return protocol.NewSigner(secret, len(g.nodes), seat)
}

// rewriteDisk stops a node, and lets edit change its mark and its records.
func (n *node) rewriteDisk(edit func(mark *protocol.Mark, records []protocol.Record) []protocol.Record) {
	wasUp := n.up()
	n.kill()
	var records []protocol.Record
	log, found, err := wal.Open(n.log, n.marks, markName, n.config.Binding, n.config.WAL, func(_ checksum.Hash, data []byte) (uint64, bool) {
		var record protocol.Record
		if protocol.Decode(bytes.Clone(data), &record) == nil {
			records = append(records, record)
		}
		return record.Position, true
	})
	// The copy in the run directory is forged too, or it would undo the forgery. But a
	// machine that has booted gets no copy.
	options := n.config.WAL
	if found.InMemory != nil {
		found.Mark = found.InMemory
	} else {
		options.Run = nil
	}
	var mark protocol.Mark
	if err == nil && protocol.Decode(found.Mark, &mark) == nil {
		_ = log.Close()
		slices.SortFunc(records, func(a, b protocol.Record) int {
			return cmp.Or(cmp.Compare(a.Position, b.Position), bytes.Compare(a.Hash[:], b.Hash[:]))
		})
		var rewritten []wal.Record
		for _, record := range edit(&mark, records) {
			rewritten = append(rewritten, wal.Record{Name: record.Hash, Position: record.Position, Data: protocol.Encode(nil, &record)})
		}
		n.log.Restore(disk.NewMemory(0))
		if log, _, err = wal.Open(n.log, n.marks, markName, n.config.Binding, options, nil); err == nil {
			_ = log.Append(rewritten, protocol.Encode(nil, &mark)) // a full disk just makes the damage worse
		}
	}
	if wasUp {
		n.start()
	}
}

// forgeMark puts nonsense in a mark's evidence, and signs it as its owner would.
func (g *Group) forgeMark(n *node, mark *protocol.Mark) {
	field := pick(g, &mark.Promise.Ballot.Era, &mark.Promise.Ballot.Round, &mark.Head.Position, &mark.Head.Epoch,
		&mark.Head.Certificate.Ballot.Round, &mark.Head.Base.Position, &mark.Saved.Position,
		&mark.Seal.Position, &mark.Seal.Index, &mark.Seal.Epoch, &mark.Seal.Ballot.Round)
	*field = g.badNumber(*field, 64)
	g.signer(n.seat).SignMark(mark)
}

// forgeTail adds entries that no leader made, with every hash in order.
func (g *Group) forgeTail(n *node, mark *protocol.Mark, records []protocol.Record) []protocol.Record {
	head := mark.Head
	if len(records) == 0 || head.Certificate.Ballot.Seat == n.seat {
		return records // under its own ballot, that would be a lie told on purpose
	}
	for range 1 + g.random.IntN(20) {
		old := pick(g, records...)
		head.Position, head.Prev, head.Batches, head.Reset = head.Position+1, head.Hash, old.Batches, protocol.Reset{}
		g.signer(n.seat).SignEntry(&head)
		records = append(records, protocol.Record{Entry: head, Bodies: old.Bodies})
	}
	if g.chance(0.5) {
		mark.Head = head
		g.signer(n.seat).SignMark(mark)
	}
	return records
}

// forgeRecord changes a key in a live store through the store's own methods, so that every hash is
// right. Half the time the state machine's applied state is changed to match.
func (g *Group) forgeRecord(n *node) {
	if !n.up() {
		return
	}
	owner := n.stateMachine()
	s := find[merkle.Store](owner)
	if s == nil || n.scrambled {
		return
	}
	key := []byte("k" + keyName(g.random.IntN(hotKeys)))
	if value, ok := s.Get(key); ok && g.chance(0.7) {
		s.Put(key, bytes.Replace(value, []byte("v"), []byte("F"), 1))
	} else {
		s.Delete(key)
	}
	if g.chance(0.5) {
		find[protocol.AppliedState](owner).Root = s.Root()
	}
}

// corruptRecord changes a value's bytes, leaves every hash as it was, and reads the value.
func (g *Group) corruptRecord(n *node) {
	if !n.up() || n.scrambled {
		return
	}
	if s := find[merkle.Store](n.stateMachine()); s != nil {
		key := keyName(g.random.IntN(keys))
		value, _ := s.Get([]byte("k" + key))
		if i := bytes.LastIndexByte(value, 'v'); i >= 0 {
			value[i] = pick[byte](g, 'R', 'V') // two bits, or one, which is mended
			g.get(n, key)
		}
	}
}

// forgeState edits a running node's store, and every copy of its root hash. Done just before an
// entry is applied, this is the same as a bit flip during the apply: only peers can detect it.
func (n *node) forgeState(edit func(*merkle.Store)) {
	owner := n.stateMachine()
	if s := find[merkle.Store](owner); s != nil {
		edit(s)
		find[protocol.Progress](find[consensus.Node](n.replica)).State.Root = s.Root()
		find[protocol.AppliedState](owner).Root = s.Root()
	}
}

// stateMachine returns the actor that owns a running node's store.
func (n *node) stateMachine() any { return field(n.replica, "stateMachine").Addr().Interface() }

// forgeChannels scrambles the messages on their way from a node.
func (g *Group) forgeChannels(from *node) {
	for _, a := range g.agenda {
		p, ok := a.action.(*envelope)
		if !ok || p.from != from.seat {
			continue
		}
		p.packet = p.encoded()
		p.bytes = bytes.Clone(p.bytes)
		if message, err := protocol.DecodeMessage(p.bytes); err == nil && !p.blobs {
			g.scrambleSome(message, 1+g.random.IntN(4))
			p.bytes = protocol.Encode(nil, message)
		} else {
			g.corruptBytes(p.bytes)
		}
	}
}

// certify gives an entry a majority's certificate and its leader's signature.
func (g *Group) certify(e *protocol.Entry) {
	g.signCertificate(&e.Certificate)
	g.signer(e.Certificate.Ballot.Seat % protocol.Seat(len(g.nodes))).SignEntry(e)
}

func (g *Group) signCertificate(c *protocol.Certificate) {
	for _, n := range g.nodes {
		g.signer(n.seat).AddPreVote(c)
	}
}

func (g *Group) seal(s *protocol.Seal) {
	for _, n := range g.nodes {
		g.signer(n.seat).Confirm(s)
	}
}

// shift is a rewriting of history that leaves it well formed.
type shift struct {
	era, round, position, sequences uint64
	// From this position on, the entries are different ones, with this roster.
	fork   uint64
	roster *protocol.Roster
}

func (g *Group) anyShift() shift {
	// Each counter stays, or moves a little, or to just inside or outside its
	// horizon, or near 2^63 or 2^64.
	far := func(horizon uint64) uint64 {
		return pick(g, 0, 0, 0, 0, 0, 0, g.random.Uint64N(5), g.random.Uint64N(horizon),
			horizon-g.random.Uint64N(50), math.MaxInt64-g.random.Uint64N(1000), math.MaxUint64-2000)
	}
	horizon := uint64(dawn) + 100*365*24*3600*1e6
	s := shift{era: far(horizon / 1e6), round: far(horizon), position: far(horizon), sequences: far(horizon), fork: math.MaxUint64}
	if g.chance(0.5) {
		s.fork = g.random.Uint64N(uint64(len(g.clients.history))/2 + 2)
	}
	if g.chance(0.3) {
		s.roster = new(protocol.Roster)
		for seat := range s.roster {
			s.roster[seat] = protocol.Incarnation(pick[uint64](g, 1, 1, 2, g.random.Uint64()))
		}
	}
	return s
}

// rewriteHistory applies a shift to a node's disk, and has everybody sign for it.
func (g *Group) rewriteHistory(n *node, s shift) {
	n.rewriteDisk(func(mark *protocol.Mark, records []protocol.Record) []protocol.Record {
		renamed := map[checksum.Hash]checksum.Hash{}
		rename := func(h *checksum.Hash) { *h = cmp.Or(renamed[*h], *h) }
		ballot := func(b *protocol.Ballot) { b.Era, b.Round = b.Era+s.era, b.Round+s.round }
		entry := func(e *protocol.Entry) {
			old := e.Hash
			if e.Position >= s.fork {
				e.Weight++
				e.Roster = *cmp.Or(s.roster, &e.Roster)
			}
			ballot(&e.Certificate.Ballot)
			e.Position, e.Saving, e.Base.Position = e.Position+s.position, e.Saving+s.position, e.Base.Position+s.position
			for seat := range e.LastSequence {
				e.LastSequence[seat] += s.sequences
			}
			rename(&e.Prev)
			rename(&e.Base.Entry)
			g.certify(e)
			renamed[old] = e.Hash
		}
		for i := range records {
			entry(&records[i].Entry)
		}
		entry(&mark.Head)
		ballot(&mark.Promise.Ballot)
		g.signCertificate(&mark.Promise)
		ballot(&mark.Seal.Ballot)
		mark.Seal.Position += s.position
		rename(&mark.Seal.Hash)
		if g.chance(0.2) {
			g.scrambleSome(mark, 1+g.random.IntN(3))
			g.certify(&mark.Head)
			g.signCertificate(&mark.Promise)
		}
		g.seal(&mark.Seal)
		g.signer(n.seat).SignMark(mark)
		return records
	})
}

// forgeMemory scrambles a replica's consensus.Node, and then signs all that can be signed.
func (g *Group) forgeMemory(n *node) {
	if !n.up() {
		return
	}
	n.scrambled = true
	c := find[consensus.Node](n.replica)
	g.scrambleSome(c, 1+g.random.IntN(200))
	walk(c, func(v reflect.Value) bool {
		if !v.CanAddr() || v.IsZero() {
			return !v.CanAddr()
		}
		switch value := v.Addr().Interface().(type) {
		case *protocol.Entry:
			g.certify(value)
		case *protocol.Certificate:
			g.signCertificate(value)
		case *protocol.Seal:
			g.seal(value)
		case *protocol.Confirmation:
		default:
			return !isBytes(v)
		}
		return false
	})
	g.signer(n.seat).SignMark(find[protocol.Mark](c))
}
