package sim

import (
	"bytes"
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/config/manifest"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// Everything is tiny, so that a few hundred operations fill every window, split
// chunks, take checkpoints and trim the log many times over.
var (
	secret = []byte("simulated")
	limits = protocol.Limits{
		Pipeline: 4, EntryBytes: 512, Window: 8, Confirmations: 32, Log: 256, SaveBytes: 24 << 10, Unwritten: 64 << 10,
		FewUnlinked: protocol.DefaultLimits.FewUnlinked, ManyUnlinked: protocol.DefaultLimits.ManyUnlinked,
	}
	walOptions = wal.Options{Secret: secret, Block: 64, Segment: 32 << 10, Spares: 1, Slice: 16 << 10, LargestMark: 1856}
)

const (
	markName     = "mark"
	landmarkName = "epoch"
	mailboxSize  = 2048
	// dawn is the wall-clock time at which every run begins.
	dawn = protocol.Built + 1e12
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

// deface corrupts every copy of a put's value beyond repair, and reports whether it found any.
func (d disks) deface(put *operation) (found bool) {
	value := []byte(put.value)
	for _, disk := range d.all() {
		names, _ := disk.List()
		for _, name := range names {
			found = found || bytes.Contains(disk.Bytes(name), value)
			if disk == d.checkpoints && bytes.Contains(disk.Bytes(name), value) {
				spoilParity(disk.Bytes(name))
			}
			disk.Overwrite(name, bytes.ReplaceAll(disk.Bytes(name), value, bytes.ToUpper(value)))
		}
	}
	return found
}

// spoilParity spoils the parity blobs in a checkpoint's file, from which a value could be mended. It
// knows their frames by the shape: a short length, and the highest height.
func spoilParity(file []byte) {
	for at := 0; at+24 <= len(file); at += 8 {
		if string(file[at+1:at+4]) == "\x00\x00\xf0" {
			file[at+23] = 0xff
		}
	}
}

func (d disks) powerIsOff() bool {
	return d.log.PowerIsOff() || d.checkpoints.PowerIsOff() || d.marks.PowerIsOff()
}

// process is all that a node loses in a crash.
type process struct {
	replica   *replica.Replica
	mailboxes [replica.Actors][]any
	pacing
	// unkept is the landmark that waits for the keys' disk.
	unkept *protocol.Keep
}

// node is one machine.
type node struct {
	group  *Group
	seat   protocol.Seat
	config *replica.Config
	disks
	// manifest is nil unless the members change. It is kept with the keys, as is the tenure.
	manifest *manifest.Manifest
	tenure   manifest.Tenure
	signer   *protocol.Signer
	pledge   []byte
	// keys has the landmark. It outlives whatever is done to the other disks.
	keys *disk.Memory
	// keysDelay is added to diskDelay for it.
	keysDelay time.Duration
	// runDir outlives the process, but not a boot.
	runDir *disk.Memory
	// diskReads counts the turns of the actors that use the disk.
	diskReads uint64
	// process is nil while the node is down.
	*process
	// turns run the actors, and scheduled says which are on the agenda.
	turns     [replica.Actors]call
	scheduled [replica.Actors]bool
	// alarm is when the pacer wants its next turn, and ring gives it.
	alarm time.Duration
	ring  call
	// emptied is a mailbox for reuse.
	emptied []any
	// opened are the envelopes whose heartbeats the consensus actor has not handled yet.
	opened []*envelope
	paused bool
	// stoodStill is the time that the machine's uptime has missed.
	stoodStill time.Duration
	// scrambled is set once the process's memory has been tampered with.
	scrambled bool
	// resumed is set once the process has been seen to start cold.
	resumed bool

	clockOffset  protocol.Time
	tickInterval time.Duration
	diskDelay    time.Duration
	// saveDelay is added to it for the checkpointer.
	saveDelay time.Duration
	toil      toil
	// state and trouble are the last state and the last error that the trace reported.
	state   consensus.State
	trouble string
}

func newNode(g *Group, seat protocol.Seat, seats int) *node {
	n := &node{group: g, seat: seat, disks: emptyDisks(), keys: disk.NewMemory(0), runDir: disk.NewMemory(0), diskDelay: time.Millisecond}
	n.tickInterval = g.between(protocol.TickInterval*98/100, protocol.TickInterval*102/100)
	n.clockOffset = protocol.Time(g.random.IntN(100_000))
	n.config = &replica.Config{
		Secret: secret, HashKey: checksum.NewKey([32]byte{1}), Binding: [16]byte{byte(seat)}, Seats: seats, Seat: seat,
		Log: n.log, Checkpoints: n.checkpoints, Marks: n.marks, MarkName: markName, Superseded: disk.NewMemory(0),
		Keys: n.keys, LandmarkName: landmarkName,
		Random: g.random.Uint64, GiveUpAfter: g.giveUpAfter, OldDisks: protocol.DefaultOldDisks(seats),
		DiskReads: func() uint64 { return n.diskReads },
		Consensus: limits, KV: kv.Limits{HistoryBytes: 2 << 10}, Store: merkle.Options{ChunkSize: 256},
		WAL: walOptions, CheckpointStore: checkpoint.Options{SliceSize: 4 << 10},
		Savepoints: replica.Savepoints{From: 1, Chunks: 12},
	}
	n.config.WAL.Run = n.runDir
	if g.mix != nil {
		g.mix.configure(n)
	}
	ticket := true
	n.config.FirstStart = func() (first bool) {
		first, ticket = ticket && n.config.WAL.Boot == 0, false
		return first
	}
	n.signer, n.config.Signer = protocol.NewSigner(secret, seats, seat), func() *protocol.Signer { return n.signer }
	if int(seat) < seats {
		n.format()
	}
	for actor := range replica.Actors {
		n.turns[actor] = func() { n.run(actor) }
	}
	n.ring = n.onAlarm
	g.after(g.between(0, protocol.TickInterval), n.tick)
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
	if !n.up() && n.listed() {
		n.group.tell(n, "starts")
		n.process, n.paused, n.scrambled, n.resumed = &process{replica: replica.New(n.config)}, false, false, false
	}
}

// kill ends the process. What it wrote is still with the operating system.
func (n *node) kill() {
	if n.up() {
		n.process, n.state = nil, ""
	}
}

// cutPower makes the next start a boot. The run directory survives every other boot, as it
// would if an operator had put it on a disk.
func (n *node) cutPower() {
	n.cutDiskPower()
	if n.config.WAL.Boot++; n.config.WAL.Boot%2 == 1 {
		n.runDir.Restore(disk.NewMemory(0))
	}
}

// cutDiskPower ends the process, and loses any part of what was not synced.
func (n *node) cutDiskPower() {
	n.kill()
	for _, d := range append(n.all(), n.keys) {
		d.CutPowerAt(0)
		d.Crash(n.group.random)
	}
}

func (n *node) view() consensus.View {
	if !n.up() {
		return consensus.View{}
	}
	return n.replica.View()
}

func (n *node) clock() protocol.Time {
	return dawn + protocol.Time(n.group.now.Microseconds()) + n.clockOffset
}

func (n *node) tick() {
	n.group.after(n.tickInterval, n.tick)
	n.group.checker.recordReach(n)
	n.passManifestOn()
	tick := any(replica.Tick{Clock: n.clock(), Elapsed: protocol.TickInterval, Uptime: n.group.now - n.stoodStill})
	for actor := range replica.Actors {
		// Ticks that are missed are not made up for.
		if n.running() && !slices.ContainsFunc(n.mailboxes[actor], is[replica.Tick]) {
			n.deliver(actor, tick)
		}
	}
	if n.group.trace != nil && n.up() {
		if view := n.view(); view.State != n.state {
			n.state = view.State
			n.group.tell(n, "is %s at %v, epoch %d", view.State, view.Applied.Point, view.Applied.Epoch)
		}
	}
}

// post takes what an actor sends.
func (n *node) post(mail any) {
	g := n.group
	if g.onMail != nil {
		g.onMail(n, mail)
	}
	g.checker.watch(n, mail)
	switch address := replica.AddressOf(mail); address {
	case replica.Network:
		g.send(n, mail)
	case replica.Frontend:
		g.onFrontend(n, mail)
	case replica.Keeper:
		n.keep(mail.(protocol.Keep))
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

// wake schedules an actor to run after a short delay, so the seed chooses the order of the four
// actors.
func (n *node) wake(actor replica.Address) {
	if n.scheduled[actor] {
		return
	}
	delay := 300 * time.Microsecond
	if actor == replica.LogWriter || actor == replica.Checkpointer {
		delay = n.diskDelay
	}
	if actor == replica.Checkpointer {
		delay += n.saveDelay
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
	if len(mail) > 0 && (actor == replica.LogWriter || actor == replica.Checkpointer) {
		n.diskReads++
	}
	switch actor {
	case replica.Consensus:
		n.paceNode(mail, post)
	case replica.StateMachine:
		n.paceMachine(mail, post)
	default:
		p.replica.Handle(actor, mail, post)
	}
	n.emptied = mail[:0]
	if actor == replica.Consensus {
		n.group.envelopes, n.opened = append(n.group.envelopes, n.opened...), n.opened[:0]
	}
	if actor == replica.Checkpointer && p.replica.Work(post) && n.up() {
		n.wake(actor)
	}
	if actor != replica.Consensus && n.powerIsOff() {
		n.group.tell(n, "loses power in the middle of a write")
		n.cutPower()
		n.group.after(n.group.between(0, time.Second), n.restart)
	}
}

// restart is what a supervisor does, unless the node is to stay down.
func (n *node) restart() {
	if !n.group.checker.away.Has(n.seat) {
		n.start()
	}
}

// survive turns a panic into a crash, as the supervisor would. A panic is allowed only after memory
// has been scrambled, and never in the consensus actor.
func (n *node) survive(actor replica.Address) {
	cause := recover()
	if cause == nil {
		return
	}
	if !n.scrambled || actor == replica.Consensus {
		n.group.fail("%v panics: %v\n%s", n, cause, debug.Stack())
	}
	n.group.checker.notice(n, protocol.Notice{Kind: noticeCrashed, Detail: fmt.Sprint(cause)})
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
