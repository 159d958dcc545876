package mirror

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"filippo.io/age"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

const (
	// cutEvery is the time between two cuts. Of those that change nothing, the first and the last are stored, and one in idleEvery.
	// That is within slack, since nothing shows that a mirror went on after its last cut.
	cutEvery, idleEvery = 500 * time.Millisecond, 1250 * time.Millisecond
	// While cuts can be restored, a base rests for so many times as long as each of its parts has taken, or until the next cut.
	baseRest = 2
	// A base is due when the files since the last are so many times its size, and at least leastCutBytes.
	cutsPerBase, leastCutBytes = 2, 64 << 20
	// So many are taken within Keep in any case, and one at least in baseAge.
	basesPerKeep, baseAge = 4, 24 * time.Hour
	// One call is in flight, so that quick retries add nothing to an overload.
	retryAfter = 50 * time.Millisecond
)

// Options say what to mirror, and how.
type Options struct {
	Dir string
	Ask backup.Ask
	// Group returns the id of the group that has answered.
	Group func() uint64
	// Keep is how far back cuts can be had, unless that takes more than MaxBytes.
	Keep     time.Duration
	MaxBytes int64
	// Recipients can decrypt. Without any, nothing is encrypted.
	Recipients []age.Recipient
	// Signer may be nil, and nothing is then signed.
	Signer *tls.Certificate
	// Fatal reports whether an error of Ask will last until somebody acts. That ends a mirror which has had no answer yet,
	// and one that is Restarted whenever it ends, perhaps with new keys.
	Fatal     func(error) bool
	Restarted bool
	Log       *slog.Logger

	// wall stands in for time.Now, where that labels a cut.
	wall func() time.Time
	// disk stands in for the system's.
	disk volume
}

// follower is the mirror. Only its clock, figures, tip, spoiled and trouble are shared with other goroutines.
type follower struct {
	Options
	*Figures
	writer
	clock  clock
	rooms  rooms
	ledger ledger
	// connected says that the group has answered, and adrift that the next piece begins at the present.
	connected, adrift bool
	// accounted is the epoch up to which the present gap has been accounted for, though no piece has been stored yet.
	accounted uint64
	// restorable says that the chain leads back to a whole base, and behind that the last changes had no cut.
	restorable, behind bool
	// next is the kind of the next piece of changes.
	next kind
	// scan is the wrapped request for the base's next part, if one is under way. That is not due before scanAt.
	scan          []byte
	scanAt, cutAt time.Time
	// The latest base has this first file, and took so long to come. cutBytes have been written since.
	// Cuts are restored from the one whose first file is whole.
	base, whole         uint64
	baseBegan           time.Duration
	baseBytes, cutBytes int64
	// idle is the last cut, if that changed nothing and has not been stored. The last that was stored arrived at cutStored.
	idle      *arrival
	cutStored time.Duration
	// clockLogged is when the clock was last said to differ from the group's.
	clockLogged time.Time

	tip atomic.Pointer[tip]
	// spoiled is the first file of a base whose chain is broken.
	spoiled atomic.Uint64
	// trouble is the likeliest reason, should there be no recent cut.
	trouble atomic.Pointer[error]
}

// An arrival is a piece, and when it was asked for and came.
type arrival struct {
	*pb.Piece
	wrapped         []byte
	group           uint64
	asked, answered reading
}

var errOtherGroup = errors.New("use another directory")

// Follow mirrors a group until the context ends. It outlasts every outage of the group and the disk.
func Follow(ctx context.Context, options Options, figures *Figures) error {
	lock, err := claim(options.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	f := &follower{Options: options, Figures: figures, writer: writer{volume: cmp.Or[volume](options.disk, system{}), dir: options.Dir}, next: opensBase, rooms: rooms{fits: kvapi.MostRoom}}
	if f.clock = (clock{wall: options.wall, started: time.Now()}); options.wall == nil {
		f.clock.wall = time.Now
	}
	defer f.close()
	if err := f.resume(); err != nil {
		return err
	}
	f.trouble.Store(&errSlow)
	ctx, stop := context.WithCancel(ctx)
	var others sync.WaitGroup
	defer others.Wait()
	defer stop()
	others.Go(func() { f.keepUp(ctx) })
	others.Go(func() { f.report(ctx) })
	others.Go(func() { f.watch(ctx) })

	var failing time.Time
	for {
		switch err := f.step(ctx); {
		case ctx.Err() != nil:
			return f.storeIdle()
		case err == nil:
			failing = time.Time{}
			f.trouble.Store(f.hindrance())
		case errors.Is(err, errOtherGroup) || (!f.connected || f.Restarted) && f.Fatal(err):
			return errors.Join(err, f.storeIdle())
		default:
			failing = cmp.Or(failing, time.Now())
			f.trouble.Store(&err)
			sleep(ctx, min(max(time.Since(failing)/20, retryAfter), cutEvery))
		}
	}
}

func (f *follower) hindrance() *error {
	switch {
	case f.behind:
		return &errBehind
	case !f.restorable:
		return &errNoBase
	}
	return &errSlow
}

func sleep(ctx context.Context, pause time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(pause):
	}
	return ctx.Err() == nil
}

// resume goes on from the files. A base that was under way begins again, since its cursor is a key, and so is encrypted.
func (f *follower) resume() error {
	folders, err := list(f.dir)
	if f.adrift = true; err != nil || len(folders) == 0 {
		return err
	}
	current := folders[len(folders)-1]
	last, sound := current.last()
	if last != nil && last.Recipients != 0 && len(f.Recipients) == 0 {
		return fmt.Errorf("%s: %w; give --encrypt-to, or use another directory for a mirror in the clear", f.dir, backup.ErrEncrypted)
	}
	if current.mingled {
		return fmt.Errorf("%s has the files of several runs, which can be restored but not added to; move it elsewhere, or use another directory", current.path)
	}
	f.folder, f.number, f.last, f.adrift = current.path, current.files[len(current.files)-1].number, last, last == nil
	if last != nil {
		f.clock.ranBefore = ranOf(last.RanMillis)
	}
	if !sound {
		f.noteDamage(damage(current.files[len(current.files)-1].path, "it does not end as it was written"))
		return nil
	}
	bases := current.bases()
	if len(bases) == 0 {
		return nil
	}
	latest := bases[len(bases)-1]
	saved := last.asked()
	if f.restorable = last.Restorable; !f.restorable || !last.Cut {
		saved = current.files[latest.closes].began // or later
	}
	if f.restorable {
		f.whole = current.files[latest.opens].number
	}
	if age := f.clock.wall().Sub(saved); age >= 0 {
		saved = time.Now().Add(-age)
		f.saved.Store(&saved)
	}
	// The last frames may have new recipients, or signatures, while the base does not.
	since, opening, recipients := current.files[latest.closes:], current.files[latest.opens].label(), hashOf(f.Recipients)
	if !slices.ContainsFunc(since, func(one file) bool {
		return one.kind == opensBase || one.label().GetRecipients() != recipients || f.leftUnsigned(one)
	}) &&
		f.restorable && opening != nil && !f.leftUnsigned(current.files[latest.opens]) {
		f.next, f.base, f.baseBegan = goesOn, current.files[latest.opens].number, ranOf(opening.RanMillis)
		f.baseBytes, f.cutBytes = sizeOf(current.files[latest.opens:latest.closes]), sizeOf(since)
	}
	return nil
}

// leftUnsigned reports whether a file lacks the signatures that this mirror gives.
func (f *follower) leftUnsigned(one file) bool {
	return f.Signer != nil && len(one.label().GetSignature()) == 0
}

func (f *follower) noteDamage(err error) {
	f.Damages.Add(1)
	f.Log.Error("the files are damaged, so a new base begins", "event", "damage", "error", err)
}

// step makes one call, and stores what it brings. Changes that have no cut yet come before a base.
func (f *follower) step(ctx context.Context) error {
	spoiled := f.spoiled.Load()
	if f.whole != 0 && spoiled == f.whole {
		f.restorable, f.whole = false, 0
	}
	if f.base != 0 && spoiled == f.base {
		f.beginAgain()
	} else if f.next == goesOn && f.scan == nil && f.baseIsDue() {
		f.next = opensBase
	}
	scans, wake := f.scan != nil && !f.behind, f.cutAt
	if scans && f.scanAt.Before(wake) {
		wake = f.scanAt
	}
	if !sleep(ctx, min(time.Until(wake), cutEvery)) {
		return nil
	}
	request := new(pb.MirrorRequest)
	if scans {
		wrapped, err := pb.UnwrapRequest(f.scan)
		if err != nil {
			f.scan, f.next = nil, opensBase
			return err
		}
		// A part takes a cut along if that would be late after it, so a base costs a cut no round trip.
		request = wrapped.GetMirror()
		request.ScanRoom, request.ThenChanges = f.rooms.forPart(), time.Until(f.cutAt) <= f.rooms.took
	}
	return f.read(ctx, request)
}

func (f *follower) baseIsDue() bool {
	age := f.clock.read().ran - f.baseBegan
	return f.cutBytes > max(min(max(cutsPerBase*f.baseBytes, leastCutBytes), f.MaxBytes/4), f.baseBytes/2) || age.Abs() > min(f.Keep/basesPerKeep, baseAge)
}

// beginAgain gives up the chain.
func (f *follower) beginAgain() {
	f.next, f.scan, f.restorable, f.base, f.whole, f.idle = opensBase, nil, false, 0, 0, nil
}

func (f *follower) read(ctx context.Context, request *pb.MirrorRequest) error {
	if !request.Scan || request.ThenChanges {
		if f.next == opensBase {
			f.ledger = ledger{}
		}
		f.ledger.describe(request)
		request.ChangesRoom = f.rooms.forChanges()
	}
	began := time.Now()
	pieces, err := f.ask(ctx, request)
	for _, a := range pieces {
		if err == nil && a.Scan {
			err = f.takePart(a, began)
		} else if err == nil {
			err = f.takeChanges(ctx, a, began)
		}
	}
	return err
}

// ask returns no piece, and no error, if the group cannot go on from the cursor.
func (f *follower) ask(ctx context.Context, request *pb.MirrorRequest) (pieces []*arrival, _ error) {
	if !f.adrift {
		request.From = f.last.To
	}
	asked := f.clock.read()
	response, err := f.Ask(ctx, &pb.Request{Op: &pb.Request_Mirror{Mirror: request}})
	answered := f.clock.read()
	if response != nil && !f.connected && f.last != nil && f.last.Group != f.Group() {
		return nil, fmt.Errorf("%s is a mirror of group %016x, but this is group %016x; %w", f.dir, f.last.Group, f.Group(), errOtherGroup)
	}
	if response.GetError() == pb.Error_ERROR_COMPACTED && !f.adrift {
		err := f.storeIdle()
		f.adrift = true
		f.beginAgain()
		return nil, err
	} else if err != nil {
		f.rooms.onFailure(answered.ran - asked.ran)
		return nil, err
	}
	f.connected = true
	for i, wrapped := range [][]byte{response.GetMirror().GetPiece(), response.GetMirror().GetChanges()} {
		if i > 0 && len(wrapped) == 0 {
			break
		}
		piece, err := kvapi.UnwrapPiece(wrapped)
		if err != nil {
			return nil, err
		}
		pieces = append(pieces, &arrival{piece, wrapped, f.Group(), asked, answered})
	}
	return pieces, nil
}

func (f *follower) takePart(a *arrival, began time.Time) error {
	next, took := scanRequest(a.ScanTo), a.answered.ran-a.asked.ran
	if err := f.store(a, goesOn); err != nil {
		return err
	}
	if f.scan, f.scanAt = next, time.Now(); len(a.ScanTo) == 0 {
		f.scan, f.next, f.cutAt = nil, closesBase, time.Now()
	} else if f.restorable {
		f.scanAt = began.Add(min((1+baseRest)*took, cutEvery))
		f.rooms.onPart(time.Since(began), callBetweenCuts)
	} else {
		f.rooms.onPart(took, longestCall)
	}
	return nil
}

func scanRequest(from []byte) []byte {
	return pb.WrapRequest(&pb.Request{Op: &pb.Request_Mirror{Mirror: &pb.MirrorRequest{Scan: true, ScanFrom: from}}})
}

func (f *follower) takeChanges(ctx context.Context, a *arrival, began time.Time) error {
	f.behind = a.Cut == nil
	if f.rooms.onChanges(a.answered.ran-a.asked.ran, f.behind); f.behind {
		f.cutAt = began
		return f.store(a, goesOn)
	}
	if ahead := a.ahead(); ahead != 0 && time.Since(f.clockLogged) > reportEvery {
		f.clockLogged = time.Now()
		f.Log.Warn("this machine's clock differs from the group's, so cuts can be restored only by their exact times", "event", "clock", "ahead", ahead.Round(time.Second))
	}
	leases, producers := f.ledger.leaseSum(), f.ledger.producerSum
	if !f.ledger.take(a.Cut) { // as when a producer has been retired
		if f.cutAt = began; a.Cut.Whole {
			return pb.Error_ERROR_CHECKSUM
		}
		return nil
	}
	if f.adrift && f.accounted != a.To.GetEpoch() {
		if err := f.accountForGap(ctx, a.To); err != nil {
			return err
		}
		f.accounted = a.To.GetEpoch()
	}
	same := sameCursor(a.From, a.To) && !a.Cut.Whole && leases == a.Cut.LeaseSum && producers == a.Cut.ProducerSum && len(a.Cut.Revocations) == 0
	if same && f.next == goesOn && f.last.idle() && a.answered.ran-f.cutStored < idleEvery {
		f.idle = a
	} else {
		if same {
			f.idle = nil // This one says more.
		}
		if err := f.store(a, f.next); err != nil {
			return err
		}
	}
	f.passCut(a.Cut.Summary)
	if f.cutAt = began.Add(cutEvery); f.restorable {
		f.saved.Store(&began)
	}
	return nil
}

func (f *follower) passCut(summary *pb.Summary) {
	switch f.next {
	case opensBase:
		f.scan, f.scanAt, f.adrift, f.accounted = scanRequest(nil), time.Now(), false, 0
		f.rooms.onBase()
	case closesBase:
		f.restorable, f.baseBytes, f.cutBytes = true, f.cutBytes, 0
		f.Bases.Add(1)
		f.Log.Info("a base is whole", "event", "base", "keys", summary.GetKeys(), "bytes", f.baseBytes, "took", (f.clock.read().ran - f.baseBegan).Round(time.Millisecond))
	}
	f.next = goesOn
}

// storeIdle records until when nothing had changed.
func (f *follower) storeIdle() error {
	idle := f.idle
	if f.idle = nil; idle == nil {
		return nil
	}
	return f.store(idle, goesOn)
}

func (f *follower) store(a *arrival, k kind) error {
	if err := f.storeIdle(); err != nil {
		return err
	}
	label := &pb.Label{
		From: a.From, To: a.To, Group: a.group, Restorable: f.restorable || k == closesBase,
		Millis: a.answered.wall.UnixMilli(), TookMillis: a.answered.since(a.asked).Milliseconds() + 1, RanMillis: a.answered.ran.Milliseconds(),
	}
	if a.From != nil {
		label.Follows, label.Keys = f.last.sum, f.last.Keys
	}
	if cut := a.Cut; cut != nil {
		label.Cut, label.Keys, label.HasRevocations, f.cutStored = true, cut.Summary.GetKeys(), len(cut.Revocations) > 0, a.answered.ran
	}
	label.HasEndings, label.Unswept, label.AheadMillis = len(a.Endings) > 0, a.Cut.GetUnswept(), a.ahead().Milliseconds()
	if f.Signer != nil && (k == opensBase || f.tip.Load() == nil) {
		label.Signer = f.Signer.Leaf.Raw
	}
	next, encoded, err := newFrame(label, a.wrapped, f.Recipients, f.Signer)
	if err == nil {
		err = f.append(next, encoded, k)
	}
	if err != nil {
		f.beginAgain()
		return err
	}
	if k == opensBase {
		f.base, f.baseBegan, f.cutBytes = f.number, a.answered.ran, 0
	}
	if k == closesBase {
		f.whole = f.base
	}
	f.cutBytes += int64(len(encoded))
	f.tip.Store(&tip{f.folder, f.base, f.whole, next.sum})
	return nil
}
