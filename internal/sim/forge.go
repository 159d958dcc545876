package sim

import (
	"bytes"
	"cmp"
	"math"
	"reflect"
	"slices"

	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/store"
	"github.com/keelhaul/keelhaul/internal/sum"
	"github.com/keelhaul/keelhaul/internal/wal"
)

// Forgeries have valid checksums. Those of a minority are signed with no key but
// the victim's own; those that make an arbitrary state are signed with them all.

func (g *Group) notary(seat core.Seat) *core.Notary {
	return core.NewNotary(secret, len(g.nodes), seat)
}

// rewriteDisk stops a node, and lets edit change its mark and its records.
func (n *node) rewriteDisk(edit func(mark *core.Mark, records []core.Record) []core.Record) {
	wasUp := n.up()
	n.kill()
	var records []core.Record
	log, found, err := wal.Open(n.log, n.marks, markName, n.config.Binding, n.config.WAL, func(_ sum.Hash, data []byte) (uint64, bool) {
		var record core.Record
		if core.Decode(bytes.Clone(data), &record) == nil {
			records = append(records, record)
		}
		return record.Position, true
	})
	var mark core.Mark
	if err == nil && core.Decode(found.Mark, &mark) == nil {
		_ = log.Close()
		slices.SortFunc(records, func(a, b core.Record) int {
			return cmp.Or(cmp.Compare(a.Position, b.Position), bytes.Compare(a.Hash[:], b.Hash[:]))
		})
		var rewritten []wal.Record
		for _, record := range edit(&mark, records) {
			rewritten = append(rewritten, wal.Record{Name: record.Hash, Position: record.Position, Data: core.Encode(nil, &record)})
		}
		n.log.Restore(disk.NewMemory(0))
		if log, _, err = wal.Open(n.log, n.marks, markName, n.config.Binding, n.config.WAL, nil); err == nil {
			_ = log.Append(rewritten, core.Encode(nil, &mark)) // a full disk just makes the damage worse
		}
	}
	if wasUp {
		n.start()
	}
}

// forgeMark puts nonsense in a mark's evidence, and signs it as its owner would.
func (g *Group) forgeMark(n *node, mark *core.Mark) {
	field := pick(g, &mark.Promise.Ballot.Era, &mark.Promise.Ballot.Round, &mark.Head.Position, &mark.Head.Epoch,
		&mark.Head.Certificate.Ballot.Round, &mark.Head.Base.Position, &mark.Saved.Position,
		&mark.Seal.Position, &mark.Seal.Index, &mark.Seal.Epoch, &mark.Seal.Ballot.Round)
	*field = g.badNumber(*field, 64)
	g.notary(n.seat).SignMark(mark)
}

// forgeTail adds entries that no leader made, with every hash in order.
func (g *Group) forgeTail(n *node, mark *core.Mark, records []core.Record) []core.Record {
	head := mark.Head
	if len(records) == 0 || head.Certificate.Ballot.Seat == n.seat {
		return records // under its own ballot, that would be a lie told on purpose
	}
	for range 1 + g.random.IntN(20) {
		old := pick(g, records...)
		head.Position, head.Prev, head.Batches, head.Reset = head.Position+1, head.Hash, old.Batches, core.Reset{}
		g.notary(n.seat).SignEntry(&head)
		records = append(records, core.Record{Entry: head, Bodies: old.Bodies})
	}
	if g.chance(0.5) {
		mark.Head = head
		g.notary(n.seat).SignMark(mark)
	}
	return records
}

// forgeRecord changes a key in a live store through the store's own door, so that
// every hash is right. Half the time the machine's stamp is made to match too.
func (g *Group) forgeRecord(n *node) {
	if !n.up() {
		return
	}
	owner := n.machine()
	s := find[store.Store](owner)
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
		find[core.Stamp](owner).Root = s.Root()
	}
}

// rotRecord changes a value's bytes, leaves every hash as it was, and reads it.
func (g *Group) rotRecord(n *node) {
	if !n.up() || n.scrambled {
		return
	}
	if s := find[store.Store](n.machine()); s != nil {
		key := keyName(g.random.IntN(keys))
		value, _ := s.Get([]byte("k" + key))
		if i := bytes.LastIndexByte(value, 'v'); i >= 0 {
			value[i] = 'R'
			g.get(n, key)
		}
	}
}

// forgeState edits a running node's store, and every copy of its root. Just before
// an entry is applied, that is the same as a flip while it is: only peers can tell.
func (n *node) forgeState(edit func(*store.Store)) {
	owner := n.machine()
	if s := find[store.Store](owner); s != nil {
		edit(s)
		find[core.Progress](find[core.Replica](n.replica)).Stamp.Root = s.Root()
		find[core.Stamp](owner).Root = s.Root()
	}
}

// machine returns the actor that owns a running node's store.
func (n *node) machine() any { return field(n.replica, "machine").Addr().Interface() }

// forgeChannels scrambles the messages on their way from a node.
func (g *Group) forgeChannels(from *node) {
	for _, a := range g.agenda {
		p, ok := a.action.(*envelope)
		if !ok || p.from != from.seat {
			continue
		}
		p.packet = p.spelled()
		p.bytes = bytes.Clone(p.bytes)
		if message, err := core.DecodeMessage(p.bytes); err == nil && !p.pieces {
			g.scrambleSome(message, 1+g.random.IntN(4))
			p.bytes = core.Encode(nil, message)
		} else {
			g.rot(p.bytes)
		}
	}
}

// certify gives an entry a majority's certificate and its leader's signature.
func (g *Group) certify(e *core.Entry) {
	g.endorse(&e.Certificate)
	g.notary(e.Certificate.Ballot.Seat % core.Seat(len(g.nodes))).SignEntry(e)
}

func (g *Group) endorse(c *core.Certificate) {
	for _, n := range g.nodes {
		g.notary(n.seat).Endorse(c)
	}
}

func (g *Group) seal(s *core.Seal) {
	for _, n := range g.nodes {
		g.notary(n.seat).Confirm(s)
	}
}

// shift is a rewriting of history that leaves it well formed.
type shift struct {
	era, round, position, lanes uint64
	// From this position on, the entries are different ones, with this roster.
	fork   uint64
	roster *core.Roster
}

func (g *Group) anyShift() shift {
	// Each counter stays, or moves a little, or to just inside or outside its
	// horizon, or near 2^63 or 2^64.
	far := func(horizon uint64) uint64 {
		return pick(g, 0, 0, 0, 0, 0, 0, g.random.Uint64N(5), g.random.Uint64N(horizon),
			horizon-g.random.Uint64N(50), math.MaxInt64-g.random.Uint64N(1000), math.MaxUint64-2000)
	}
	horizon := uint64(dawn) + 100*365*24*3600*1e6
	s := shift{era: far(horizon / 1e6), round: far(horizon), position: far(horizon), lanes: far(horizon), fork: math.MaxUint64}
	if g.chance(0.5) {
		s.fork = g.random.Uint64N(uint64(len(g.clients.history))/2 + 2)
	}
	if g.chance(0.3) {
		s.roster = new(core.Roster)
		for seat := range s.roster {
			s.roster[seat] = core.Incarnation(pick[uint64](g, 1, 1, 2, g.random.Uint64()))
		}
	}
	return s
}

// rewriteHistory applies a shift to a node's disk, and has everybody sign for it.
func (g *Group) rewriteHistory(n *node, s shift) {
	n.rewriteDisk(func(mark *core.Mark, records []core.Record) []core.Record {
		renamed := map[sum.Hash]sum.Hash{}
		rename := func(h *sum.Hash) { *h = cmp.Or(renamed[*h], *h) }
		ballot := func(b *core.Ballot) { b.Era, b.Round = b.Era+s.era, b.Round+s.round }
		entry := func(e *core.Entry) {
			old := e.Hash
			if e.Position >= s.fork {
				e.Weight++
				e.Roster = *cmp.Or(s.roster, &e.Roster)
			}
			ballot(&e.Certificate.Ballot)
			e.Position, e.Saving, e.Base.Position = e.Position+s.position, e.Saving+s.position, e.Base.Position+s.position
			for seat := range e.Lanes {
				e.Lanes[seat] += s.lanes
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
		g.endorse(&mark.Promise)
		ballot(&mark.Seal.Ballot)
		mark.Seal.Position += s.position
		rename(&mark.Seal.Hash)
		if g.chance(0.2) {
			g.scrambleSome(mark, 1+g.random.IntN(3))
			g.certify(&mark.Head)
			g.endorse(&mark.Promise)
		}
		g.seal(&mark.Seal)
		g.notary(n.seat).SignMark(mark)
		return records
	})
}

// forgeMemory scrambles a node's core, and then signs all that can be signed.
func (g *Group) forgeMemory(n *node) {
	if !n.up() {
		return
	}
	n.scrambled = true
	c := find[core.Replica](n.replica)
	g.scrambleSome(c, 1+g.random.IntN(200))
	walk(c, func(v reflect.Value) bool {
		if !v.CanAddr() || v.IsZero() {
			return !v.CanAddr()
		}
		switch value := v.Addr().Interface().(type) {
		case *core.Entry:
			g.certify(value)
		case *core.Certificate:
			g.endorse(value)
		case *core.Seal:
			g.seal(value)
		case *core.Confirmation:
		default:
			return !isBytes(v)
		}
		return false
	})
	g.notary(n.seat).SignMark(find[core.Mark](c))
}
