package sim

import (
	"bytes"
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/shelf"
	"github.com/keelhaul/keelhaul/internal/store"
	"github.com/keelhaul/keelhaul/internal/wal"
)

// Everything is tiny, so that a few hundred operations fill every window, split
// chunks, take checkpoints and trim the log many times over.
var (
	secret = []byte("simulated")
	limits = core.Limits{
		Pipeline: 4, EntryBytes: 512, Window: 8, Confirmations: 32, Log: 256, SaveBytes: 24 << 10, Unwritten: 64 << 10,
		FewStrays: core.DefaultLimits.FewStrays, ManyStrays: core.DefaultLimits.ManyStrays,
	}
	walOptions = wal.Options{Secret: secret, Block: 64, Segment: 32 << 10, Spares: 1, Slice: 16 << 10, LargestMark: 1536}
)

const (
	markName    = "mark"
	mailboxSize = 2048
	// dawn is the wall clock when a run begins.
	dawn = core.Built + 1e12
)

// disks is all that a node keeps through a crash.
type disks struct{ log, checkpoints, marks *disk.Memory }

func emptyDisks() disks { return disks{disk.NewMemory(0), disk.NewMemory(0), disk.NewMemory(0)} }

func (d disks) all() []*disk.Memory { return []*disk.Memory{d.log, d.checkpoints, d.marks} }
func (d disks) clone() disks        { return disks{d.log.Clone(), d.checkpoints.Clone(), d.marks.Clone()} }

func (d disks) restore(from disks) {
	for i, disk := range d.all() {
		disk.Restore(from.all()[i])
	}
}

// deface spoils every copy of a put's value, and reports whether there was one.
func (d disks) deface(put *operation) (found bool) {
	value := []byte(put.value)
	for _, disk := range d.all() {
		names, _ := disk.List()
		for _, name := range names {
			found = found || bytes.Contains(disk.Bytes(name), value)
			disk.Overwrite(name, bytes.ReplaceAll(disk.Bytes(name), value, bytes.ToUpper(value)))
		}
	}
	return found
}

func (d disks) powerIsOff() bool {
	return d.log.PowerIsOff() || d.checkpoints.PowerIsOff() || d.marks.PowerIsOff()
}

// process is all that a node loses in a crash.
type process struct {
	replica   *replica.Replica
	mailboxes [replica.Actors][]any
}

// node is one machine.
type node struct {
	group  *Group
	seat   core.Seat
	config *replica.Config
	disks
	// process is nil while the node is down.
	*process
	// turns run the actors, and scheduled says which are on the agenda.
	turns     [replica.Actors]call
	scheduled [replica.Actors]bool
	// emptied is a mailbox for reuse.
	emptied []any
	// opened are the envelopes whose pulses the core has yet to see.
	opened []*envelope
	paused bool
	// scrambled is set once the process's memory has been tampered with.
	scrambled bool

	clockOffset  core.Time
	tickInterval time.Duration
	diskDelay    time.Duration
	toil         toil
	// state and trouble are the last that the trace told of.
	state   core.State
	trouble string
}

func newNode(g *Group, seat core.Seat, seats int) *node {
	n := &node{group: g, seat: seat, disks: emptyDisks(), diskDelay: time.Millisecond}
	n.tickInterval = g.between(core.TickInterval*98/100, core.TickInterval*102/100)
	n.clockOffset = core.Time(g.random.IntN(100_000))
	n.config = &replica.Config{
		Secret: secret, Binding: [16]byte{byte(seat)}, Seats: seats, Seat: seat,
		Log: n.log, Checkpoints: n.checkpoints, Marks: n.marks, MarkName: markName, Superseded: disk.NewMemory(0),
		Random: g.random.Uint64, GiveUpAfter: g.giveUpAfter,
		Core: limits, KV: kv.Limits{HistoryBytes: 2 << 10}, Store: store.Options{ChunkSize: 256},
		WAL: walOptions, Shelf: shelf.Options{SliceSize: 4 << 10},
	}
	n.format()
	for actor := range replica.Actors {
		n.turns[actor] = func() { n.run(actor) }
	}
	g.after(g.between(0, core.TickInterval), n.tick)
	return n
}

func (n *node) format() {
	if err := replica.Format(n.config); err != nil {
		n.group.fail("formatting %v: %w", n, err)
	}
}

func (n *node) String() string { return n.seat.String() }
func (n *node) up() bool       { return n.process != nil }
func (n *node) running() bool  { return n.up() && !n.paused }

func (n *node) start() {
	if !n.up() {
		n.group.tell(n, "starts")
		n.process, n.paused, n.scrambled = &process{replica: replica.New(n.config)}, false, false
	}
}

// kill ends the process. What it wrote is still with the operating system.
func (n *node) kill() {
	if n.up() {
		n.process, n.state = nil, ""
	}
}

// cutPower also loses any part of what was not synced.
func (n *node) cutPower() {
	n.kill()
	for _, d := range n.all() {
		d.CutPowerAt(0)
		d.Crash(n.group.random)
	}
}

func (n *node) view() core.View {
	if !n.up() {
		return core.View{}
	}
	return n.replica.View()
}

func (n *node) clock() core.Time {
	return dawn + core.Time(n.group.now.Microseconds()) + n.clockOffset
}

func (n *node) tick() {
	n.group.after(n.tickInterval, n.tick)
	tick := any(replica.Tick{Clock: n.clock(), Elapsed: core.TickInterval})
	for actor := range replica.Actors {
		// Ticks that are missed are not made up for.
		if n.running() && !n.hasTick(actor) {
			n.deliver(actor, tick)
		}
	}
	if n.running() && n.group.network.thin {
		n.deliver(replica.Core, core.Carry{})
	} else if n.running() {
		// A leader is no hub, a hub for small batches or one for all, and changes often.
		sizes := [...]uint64{0, 40, 1 << 20, 0, 1 << 20}
		turn := uint64(n.group.now/(300*time.Millisecond)) + uint64(n.tickInterval)
		n.deliver(replica.Core, core.Carry{Bytes: sizes[turn%uint64(len(sizes))]})
	}
	if n.group.trace != nil && n.up() {
		if view := n.view(); view.State != n.state {
			n.state = view.State
			n.group.tell(n, "is %s at %v, epoch %d", view.State, view.Applied.Point, view.Applied.Epoch)
		}
	}
}

func (n *node) hasTick(actor replica.Address) bool {
	return slices.ContainsFunc(n.mailboxes[actor], func(mail any) bool {
		_, ok := mail.(replica.Tick)
		return ok
	})
}

// post takes what an actor sends.
func (n *node) post(mail any) {
	g := n.group
	if g.onMail != nil {
		g.onMail(n, mail)
	}
	g.referee.watch(n, mail)
	switch address := replica.AddressOf(mail); address {
	case replica.Network:
		g.send(n, mail)
	case replica.Front:
		g.onFront(n, mail)
	default:
		n.deliver(address, mail)
	}
}

func (n *node) deliver(actor replica.Address, mail any) (taken bool) {
	if taken = n.up() && len(n.mailboxes[actor]) < mailboxSize; taken {
		n.mailboxes[actor] = append(n.mailboxes[actor], mail)
		n.wake(actor)
	}
	return taken
}

// wake has an actor run after a while: the order of the four is the seed's to choose.
func (n *node) wake(actor replica.Address) {
	if n.scheduled[actor] {
		return
	}
	delay := 300 * time.Microsecond
	if actor == replica.Scribe || actor == replica.Keeper {
		delay = n.diskDelay
	}
	n.scheduled[actor] = true
	n.group.schedule(n.group.between(0, delay), n.turns[actor])
}

func (n *node) run(actor replica.Address) {
	if n.scheduled[actor] = false; !n.running() {
		return
	}
	defer n.survive(actor)
	p := n.process
	mail := p.mailboxes[actor]
	done := n.getsThrough(actor, mail)
	mail, p.mailboxes[actor], n.emptied = mail[:done], append(n.emptied, mail[done:]...), nil
	// What an actor sends after the power has failed never leaves the machine.
	post := func(mail any) {
		if n.process == p && !n.powerIsOff() {
			n.post(mail)
		}
	}
	if actor == replica.Core && len(mail) > 0 && n.group.chance(0.1) {
		mail = append(mail, core.Hush{Pulses: len(mail)%2 == 0})
		n.wake(actor)
	}
	p.replica.Handle(actor, mail, post)
	n.emptied = mail[:0]
	if actor == replica.Core {
		n.group.envelopes, n.opened = append(n.group.envelopes, n.opened...), n.opened[:0]
	}
	if actor == replica.Keeper && p.replica.Work(post).More && n.up() {
		n.wake(actor)
	}
	if actor != replica.Core && n.powerIsOff() {
		n.group.tell(n, "loses power in the middle of a write")
		n.cutPower()
		n.group.after(n.group.between(0, time.Second), n.restart)
	}
}

// restart is what a supervisor does, unless the node is to stay down.
func (n *node) restart() {
	if !n.group.referee.away.Has(n.seat) {
		n.start()
	}
}

// survive turns a panic into a crash, as the supervisor would. That is allowed
// only after memory has been scrambled, and never in the core.
func (n *node) survive(actor replica.Address) {
	cause := recover()
	if cause == nil {
		return
	}
	if !n.scrambled || actor == replica.Core {
		n.group.fail("%v panics: %v\n%s", n, cause, debug.Stack())
	}
	n.group.referee.note(n, core.Note{Kind: noteCrashed, Detail: fmt.Sprint(cause)})
	n.kill()
	n.group.after(100*time.Millisecond, n.restart)
}

func (n *node) resume() {
	if n.paused = false; n.up() {
		for actor := range replica.Actors {
			n.wake(actor)
		}
	}
}
