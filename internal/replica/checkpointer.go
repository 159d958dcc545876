package replica

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// NoticeWrongPatch reports a patch that did not make its chunk. The chunk was saved whole, or is fetched.
const NoticeWrongPatch protocol.NoticeKind = "wrong-patch"

// checkpointer is the actor that saves, keeps and repairs checkpoints. The node tells it by mail
// which to retain and which to fetch. The state machine calls it directly, as its [storage].
type checkpointer struct {
	// unsaved is where the state machine leaves a snapshot to be saved, without taking mu. Every
	// replica takes its snapshot at the same position, so waiting for mu there would stall the whole
	// group.
	unsaved handover
	// cuts is the same for savepoints.
	cuts cuts
	// lent is the same for the chunks from which a refill is served, and wouldBorrow asks for them.
	lent        handover
	wouldBorrow atomic.Bool
	// pressed is set while the store must write as fast as it can.
	pressed atomic.Bool
	// offered is the root of [consensus.Node.Offer]. The state machine serves that.
	offered shared[checksum.Hash]

	mu          sync.Mutex
	config      *Config
	checkpoints *checkpoint.Store
	cold        coldStart
	order       protocol.RetainCheckpoints
	// salvaged is the root that resulted from salvaging order.Salvage, and since counts ticks, to
	// time the next attempt.
	salvaged checksum.Hash
	since    uint8
	// superseded are the checkpoints of the histories that were set aside.
	superseded []checksum.Hash
	stray      stray
	// unlisted is the error of Config.Superseded, if the store was opened without knowing them.
	unlisted error
	// loaded is set once the state machine has asked for a checkpoint to be loaded.
	loaded bool

	// wrongPatches is the store's count at the last report.
	wrongPatches uint64

	rescuer rescuer
	// pause is how many ticks must pass before the store is opened again, after an error of the disk.
	pause uint8
}

func (k *checkpointer) handle(mail any, post func(any)) {
	if request, ok := mail.(BlobsReceived); ok && checkpoint.AsksFor(request.Data, k.offered.get()) {
		post(offerAsked(request))
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if _, ticked := mail.(Tick); ticked {
		k.pause = max(min(k.pause, recoverPause), 1) - 1
		k.rescuer.replaced.Store(k.checkpoints != nil && k.unlisted == nil && k.checkpoints.Complete())
		if k.rescuer.tick(k.config, post, k.config.Checkpoints, k.config.Superseded) || k.canListAgain() {
			k.close()
			k.pause = 0
		}
	}
	if k.checkpoints != nil && k.checkpoints.Err() != nil {
		k.fail(k.checkpoints.Err(), post)
	}
	k.tendStart(mail)
	if k.checkpoints == nil && k.cold.opening == nil && k.pause == 0 {
		if err := k.open(post); err != nil {
			k.fail(err, post)
		}
	}
	if k.cold.opening != nil && k.presume(mail, post) || k.checkpoints == nil {
		return
	}
	k.checkpoints.Save(k.unsaved.swap(nil))
	switch mail := mail.(type) {
	case Tick:
		k.checkpoints.Tick(uint16(k.order.Present))
		k.borrow()
		k.salvage()
		k.judgeStray(post)
		k.report(checksum.Hash{}, post)
	case protocol.RetainCheckpoints:
		if mail.Salvage != k.order.Salvage {
			k.salvaged = checksum.Hash{}
		}
		changed := mail.Order != k.order.Order
		k.order = mail
		// The node asks to keep a superseded checkpoint only until the history's file exists, so the
		// files must be listed again for each order.
		_ = k.listSuperseded() // the log writer reports the error
		older := max(len(k.superseded)-maxPinned, 0)
		k.checkpoints.Archive(k.superseded[:older])
		// Wanted checkpoints are kept too. Otherwise the store would forget them between the two
		// calls.
		k.checkpoints.Keep(roots(slices.Concat(k.stray.roots, mail.Keep, mail.Want, k.superseded[older:])))
		k.checkpoints.Want(roots(mail.Want))
		k.checkpoints.SaveChanges(k.cuts.take(&mail))
		if changed {
			k.report(checksum.Hash{}, post)
		}
	case protocol.FindCheckpoint:
		k.checkpoints.Seek(mail.Root)
		k.adoptStray(mail.Strays, post)
		k.report(mail.Root, post)
	case BlobsReceived:
		k.checkpoints.Receive(int(mail.From), mail.Data)
	}
	k.send(post)
}

// open opens the store, once it is known which checkpoints the superseded histories need. If that is
// still not known after the patience, any blob on the disk may be theirs, and all of those stay.
func (k *checkpointer) open(post func(any)) error {
	if k.config.Claim() != nil { // the log writer reports the error, and deals with it
		k.pause = recoverPause
		return nil
	}
	err, options := k.listSuperseded(), k.config.CheckpointStore
	if options.Partly = k.rescuer.waited >= patience; err != nil && !options.Partly {
		return err
	}
	options.Preserve = err != nil
	k.unlisted, options.Nonce, options.Clock = err, k.config.Random(), k.config.Uptime
	if options.Partly {
		if shelf := disk.Shelve(k.config.Checkpoints); shelf != "" {
			post(protocol.Notice{Kind: NoticeUnreadable, Detail: shelf})
		}
	}
	if !k.loaded {
		options.PreloadCache = new(k.config.Store)
	}
	if k.findStart(options) {
		return nil
	}
	k.checkpoints, err = checkpoint.Open(k.config.Checkpoints, options)
	return err
}

// canListAgain reports whether the store has to be opened again, now that the histories can be known.
func (k *checkpointer) canListAgain() bool {
	if k.unlisted == nil {
		return false
	}
	_, k.unlisted = k.config.Superseded.List()
	return k.unlisted == nil
}

// fail closes the store after an error.
func (k *checkpointer) fail(err error, post func(any)) {
	post(Trouble{fmt.Errorf("checkpoints: %w", err)})
	if _, unreadable := disk.Unreadable(err); unreadable {
		k.pause = recoverPause
	}
	k.rescuer.note(err)
	k.close()
}

// roots returns the distinct hashes, without the zero hash, which stands for the empty state.
func roots(hashes []checksum.Hash) (distinct []checksum.Hash) {
	for _, hash := range hashes {
		if hash != (checksum.Hash{}) && !slices.Contains(distinct, hash) {
			distinct = append(distinct, hash)
		}
	}
	return distinct
}

func (k *checkpointer) borrow() {
	if chunks := k.lent.swap(nil); chunks != nil {
		k.checkpoints.Borrow(chunks)
	}
	k.wouldBorrow.Store(k.checkpoints.WouldBorrow())
}

func (k *checkpointer) salvage() {
	if k.order.Salvage == (checksum.Hash{}) {
		return
	}
	// The counter wraps around, so an attempt whose result turned out useless is repeated.
	if k.since++; k.salvaged == (checksum.Hash{}) || k.since == 0 {
		k.salvaged, _ = k.checkpoints.Salvage(k.order.Salvage) // on failure there is more to fetch first
	}
}

func (k *checkpointer) report(sought checksum.Hash, post func(any)) {
	report := k.checkpoints.Report()
	if k.checkpoints.Err() != nil {
		return // a corrupt store reports nothing as held, which would look like the loss of every checkpoint
	}
	reply := protocol.CheckpointReport{Order: k.order.Order, Held: slices.Clone(report.Held), Busy: report.Saving != checksum.Hash{}, LastSave: uint64(report.LastSave), Sought: sought}
	reply.Progress, reply.Savepoint, reply.Stranded = report.Progress, k.savepoint(), k.stray.stranded()
	reply.Remains = slices.DeleteFunc(report.Remains, k.isSetAside)
	for _, lack := range report.Lacking {
		if lack.Stuck {
			stuck := protocol.Stuck{Root: lack.Root, Refused: protocol.Seats(lack.Refused), Surviving: uint64(max(lack.Surviving, 0))}
			stuck.Gaps = uint64(max(lack.Gaps, 0))
			if stuck.Unread = report.Unread != nil; lack.Root == k.order.Salvage {
				stuck.Salvaged = k.salvaged
			}
			reply.Stuck = append(reply.Stuck, stuck)
		} else if lack.Ignored {
			reply.Ignored = append(reply.Ignored, lack.Root)
		}
	}
	post(reply)
	if report.WrongPatches > k.wrongPatches {
		post(protocol.Notice{Kind: NoticeWrongPatch})
	}
	k.wrongPatches = report.WrongPatches
	// The rescuer keeps the last. A write may fail for a file that was never made, of which nothing can be rescued.
	for _, err := range []error{k.unlisted, report.WriteErr, report.Unread} {
		if err != nil {
			k.rescuer.note(err)
			post(Trouble{fmt.Errorf("checkpoints: %w", err)})
		}
	}
}

func (k *checkpointer) send(post func(any)) {
	for _, message := range k.checkpoints.Messages() {
		post(Blobs{protocol.Seat(message.To), message.Data})
	}
}

func (k *checkpointer) work(post func(any)) (more bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if more = k.warm(); k.checkpoints == nil {
		return more
	}
	k.pressed.Store(k.checkpoints.Pressed() || k.cuts.overdue.Load())
	disk.Hurry(k.config.Checkpoints, k.pressed.Load())
	_, stepped := k.checkpoints.Step()
	k.cuts.note(k.checkpoints, k.config.Savepoints)
	k.send(post)
	return more || stepped
}

func (k *checkpointer) close() {
	k.abandonOpening()
	if k.checkpoints != nil {
		k.checkpoints.Close()
		k.checkpoints, k.stray.search = nil, nil
	}
}
