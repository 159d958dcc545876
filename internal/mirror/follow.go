package mirror

import (
	"cmp"
	"context"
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
	// cutEvery is the time between two cuts. One that changes nothing is stored only after idleEvery.
	cutEvery, idleEvery = 500 * time.Millisecond, 10 * time.Second
	// While cuts can be restored, a base rests for so many times as long as each of its parts has taken.
	baseRest = 2
	// A base is due when the files since the last are so many times its size, and at least leastCutBytes.
	cutsPerBase, leastCutBytes = 2, 64 << 20
	// So many are taken within Keep in any case, and one at least in baseAge.
	basesPerKeep, baseAge = 4, 24 * time.Hour
	// One call is in flight, so that quick retries add nothing to an overload.
	retryAfter = 50 * time.Millisecond
	// reportEvery is how often the group's metrics are told that it has a backup, and a lasting trouble is logged.
	reportEvery = time.Minute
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
	// Fatal reports whether an error of Ask will last until somebody acts.
	Fatal func(error) bool
	Log   *slog.Logger
}

// Figures are what a running mirror's metrics show.
type Figures struct {
	// Saved is when the last restorable cut was asked for, and Oldest the time of the first, in milliseconds since 1970.
	Saved, Oldest atomic.Int64
	Bytes, Losses atomic.Int64
	// These count since the start.
	Bases, Gaps, Damages atomic.Int64
}

// follower is the mirror. Only its figures, tip and spoiled are shared with the upkeep.
type follower struct {
	Options
	*Figures
	writer
	ledger ledger
	// connected says that the group has answered, and adrift that the next piece begins at the present.
	connected, adrift bool
	// restorable says that the chain leads back to a whole base.
	restorable bool
	// next is the kind of the next piece of changes.
	next kind
	// scan is the wrapped request for the base's next part, if one is under way. That is not due before scanAt.
	scan          []byte
	scanAt, cutAt time.Time
	// The latest base has this first file, and took so long to come. cutBytes have been written since.
	base                uint64
	baseBegan           time.Time
	baseBytes, cutBytes int64

	tip atomic.Pointer[tip]
	// spoiled is the first file of a base whose chain is broken.
	spoiled atomic.Uint64
}

var errOtherGroup = errors.New("use another directory")

// Follow mirrors a group until the context ends. It outlasts every outage of the group and the disk.
func Follow(ctx context.Context, options Options, figures *Figures) error {
	lock, err := claim(options.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	f := &follower{Options: options, Figures: figures, writer: writer{dir: options.Dir}, next: opensBase}
	defer f.close()
	if err := f.resume(); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	var others sync.WaitGroup
	defer others.Wait()
	defer stop()
	others.Go(func() { f.keepUp(ctx) })
	others.Go(func() { f.report(ctx) })

	var failing, logged time.Time
	for {
		switch err := f.step(ctx); {
		case ctx.Err() != nil:
			return nil
		case err == nil:
			if !logged.IsZero() {
				f.Log.Info("the mirror goes on", "event", "resumed", "after", time.Since(failing).Round(time.Millisecond))
			}
			failing, logged = time.Time{}, time.Time{}
		case errors.Is(err, errOtherGroup) || !f.connected && f.Fatal(err):
			return err
		default:
			if failing = cmp.Or(failing, time.Now()); time.Since(failing) > 2*cutEvery && time.Since(logged) > reportEvery {
				logged = time.Now()
				f.Log.Warn("the mirror is held up", "event", "held-up", "error", err)
			}
			sleep(ctx, min(max(time.Since(failing)/20, retryAfter), cutEvery))
		}
	}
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
	sound := f.writer.resume(current)
	if f.last != nil && f.last.Recipients != 0 && len(f.Recipients) == 0 {
		return fmt.Errorf("%s: %w; give --encrypt-to, or use another directory for a mirror in the clear", f.dir, backup.ErrEncrypted)
	}
	if f.adrift = f.last == nil; !sound {
		f.noteDamage(damage(current.files[len(current.files)-1].path, "it does not end as it was written"))
		return nil
	}
	bases := current.bases()
	if len(bases) == 0 {
		return nil
	}
	latest := bases[len(bases)-1]
	if f.restorable = f.last.Restorable; f.restorable {
		f.Saved.Store(f.last.Millis)
	} else {
		f.Saved.Store(current.files[latest.closes].began.UnixMilli()) // or later
	}
	since := current.files[latest.closes:]
	if !slices.ContainsFunc(since, func(one file) bool { return one.kind == opensBase }) && f.restorable && f.last.Recipients == hashOf(f.Recipients) {
		f.next, f.base, f.baseBegan = goesOn, current.files[latest.opens].number, current.files[latest.opens].began
		f.baseBytes, f.cutBytes = sizeOf(current.files[latest.opens:latest.closes]), sizeOf(since)
	}
	return nil
}

func (f *follower) noteDamage(err error) {
	f.Damages.Add(1)
	f.Log.Error("the files are damaged, so a new base begins", "event", "damage", "error", err)
}

// step reads one piece, and stores it.
func (f *follower) step(ctx context.Context) error {
	if f.base != 0 && f.spoiled.Load() == f.base {
		f.beginAgain()
	} else if f.next == goesOn && f.scan == nil && f.baseIsDue() {
		f.next = opensBase
	}
	wake := f.cutAt
	if f.scan != nil && f.scanAt.Before(wake) {
		wake = f.scanAt
	}
	if sleep(ctx, min(time.Until(wake), cutEvery)); f.scan != nil && time.Now().Before(f.cutAt) {
		return f.readBase(ctx)
	}
	return f.readChanges(ctx)
}

func (f *follower) baseIsDue() bool {
	age := time.Since(f.baseBegan).Abs()
	return f.cutBytes > max(min(max(cutsPerBase*f.baseBytes, leastCutBytes), f.MaxBytes/4), f.baseBytes/2) || age > min(f.Keep/basesPerKeep, baseAge)
}

// beginAgain gives up the chain.
func (f *follower) beginAgain() {
	f.next, f.scan, f.restorable, f.base = opensBase, nil, false, 0
}

// ask returns nil, and no error, if the group cannot go on from the cursor.
func (f *follower) ask(ctx context.Context, request *pb.MirrorRequest) (piece *pb.Piece, wrapped []byte, err error) {
	if !f.adrift {
		request.From = f.last.To
	}
	response, err := f.Ask(ctx, &pb.Request{Op: &pb.Request_Mirror{Mirror: request}})
	if response != nil && !f.connected && f.last != nil && f.last.Group != f.Group() {
		return nil, nil, fmt.Errorf("%s is a mirror of group %016x, but this is group %016x; %w", f.dir, f.last.Group, f.Group(), errOtherGroup)
	}
	if response.GetError() == pb.Error_ERROR_COMPACTED && !f.adrift {
		f.adrift = true
		f.beginAgain()
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	f.connected, wrapped = true, response.GetMirror().GetPiece()
	piece, err = kvapi.UnwrapPiece(wrapped)
	return piece, wrapped, err
}

func (f *follower) readBase(ctx context.Context) error {
	request, err := pb.UnwrapRequest(f.scan)
	if err != nil {
		f.scan, f.next = nil, opensBase
		return err
	}
	began := time.Now()
	piece, wrapped, err := f.ask(ctx, request.GetMirror())
	if piece == nil {
		return err
	}
	next := scanRequest(piece.ScanTo)
	if err := f.store(piece, wrapped, goesOn); err != nil {
		return err
	}
	if f.scan, f.scanAt = next, time.Now(); len(piece.ScanTo) == 0 {
		f.scan, f.next, f.cutAt = nil, closesBase, time.Now()
	} else if f.restorable {
		f.scanAt = f.scanAt.Add(baseRest * time.Since(began))
	}
	return nil
}

func scanRequest(from []byte) []byte {
	return pb.WrapRequest(&pb.Request{Op: &pb.Request_Mirror{Mirror: &pb.MirrorRequest{Scan: true, ScanFrom: from}}})
}

func (f *follower) readChanges(ctx context.Context) error {
	request, began := new(pb.MirrorRequest), time.Now()
	if f.next == opensBase {
		f.ledger = ledger{}
	}
	f.ledger.describe(request)
	piece, wrapped, err := f.ask(ctx, request)
	if piece == nil {
		return err
	}
	if piece.Cut == nil {
		return f.store(piece, wrapped, goesOn)
	}
	leases, producers := f.ledger.leaseSum(), f.ledger.producerSum
	if !f.ledger.take(piece.Cut) { // as when a producer has been retired
		if piece.Cut.Whole {
			return pb.Error_ERROR_CHECKSUM
		}
		return nil
	}
	if f.adrift {
		if err := f.accountForGap(ctx, piece.To); err != nil {
			return err
		}
	}
	same := sameCursor(piece.From, piece.To) && !piece.Cut.Whole && leases == piece.Cut.LeaseSum && producers == piece.Cut.ProducerSum && len(piece.Cut.Revocations) == 0
	if !same || f.next != goesOn || time.Since(f.last.time()).Abs() >= idleEvery {
		if err := f.store(piece, wrapped, f.next); err != nil {
			return err
		}
	}
	f.passCut(piece.Cut.Summary)
	if f.restorable {
		f.Saved.Store(began.UnixMilli())
	}
	// However long cuts take, a base gets a turn between two.
	if f.cutAt = began.Add(cutEvery); f.scan != nil && time.Until(f.cutAt) < cutEvery/5 {
		f.cutAt = time.Now().Add(cutEvery / 5)
	}
	return nil
}

func (f *follower) passCut(summary *pb.Summary) {
	switch f.next {
	case opensBase:
		f.scan, f.scanAt, f.adrift = scanRequest(nil), time.Now(), false
	case closesBase:
		f.restorable, f.baseBytes, f.cutBytes = true, f.cutBytes, 0
		f.Bases.Add(1)
		f.Log.Info("a base is whole", "event", "base", "keys", summary.GetKeys(), "bytes", f.baseBytes, "took", time.Since(f.baseBegan).Round(time.Millisecond))
	}
	f.next = goesOn
}

func (f *follower) store(piece *pb.Piece, wrapped []byte, k kind) error {
	label := &pb.Label{From: piece.From, To: piece.To, Millis: time.Now().UnixMilli(), Group: f.Group(), Restorable: f.restorable || k == closesBase}
	if piece.From != nil {
		label.Follows, label.Keys = f.last.sum, f.last.Keys
	}
	if cut := piece.Cut; cut != nil {
		label.Cut, label.Keys, label.HasRevocations = true, cut.Summary.GetKeys(), len(cut.Revocations) > 0
	}
	label.HasEndings, label.Unswept = len(piece.Endings) > 0, piece.Cut.GetUnswept()
	next, encoded, err := newFrame(label, wrapped, f.Recipients)
	if err == nil {
		err = f.append(next, encoded, k)
	}
	if err != nil {
		f.beginAgain()
		return err
	}
	if k == opensBase {
		f.base, f.baseBegan, f.cutBytes = f.number, next.time(), 0
	}
	f.cutBytes += int64(len(encoded))
	f.tip.Store(&tip{f.folder, f.base, next.sum})
	return nil
}

// accountForGap is for the first piece after a break in the chain. If the group may have lost what the files have, later ones go elsewhere.
func (f *follower) accountForGap(ctx context.Context, now *pb.Cursor) error {
	if f.last == nil {
		f.newFolder(now.Epoch)
		return nil
	}
	response, err := f.Ask(ctx, &pb.Request{Op: &pb.Request_Epochs{Epochs: &pb.EpochsRequest{After: f.last.To.GetEpoch()}}})
	if err != nil {
		return err
	}
	if f.Gaps.Add(1); f.last.Group == f.Group() && keeps(f.last.To, now, response.GetEpochs().GetEpochs()) {
		f.Log.Warn("the group's history does not reach back to the last cut, so the mirror has a gap until a new base is whole", "event", "gap", "since", Time(f.last.time()))
		return nil
	}
	f.Log.Error("an epoch may have lost data, so the files from before it are kept until you remove them", "event", "loss", "epoch", now.Epoch, "kept", f.folder, "until", Time(f.last.time()))
	f.newFolder(now.Epoch)
	return nil
}

// keeps reports whether the records of epochs vouch that all which was seen at one cursor led to another.
func keeps(seen, now *pb.Cursor, epochs []*pb.Epoch) bool {
	epoch := seen.GetEpoch()
	for _, e := range epochs {
		if e.Epoch > now.Epoch {
			break
		}
		if e.PreviousEpoch != epoch || e.PreviousIndex < seen.GetIndex() || e.Lossy && !e.RollCall {
			return false
		}
		epoch = e.Epoch
	}
	return epoch == now.Epoch && seen.GetIndex() <= now.Index
}

// report keeps the group's alert for old backups quiet, while it is mirrored.
func (f *follower) report(ctx context.Context) {
	for pause := 2 * cutEvery; sleep(ctx, pause); {
		if time.Since(time.UnixMilli(f.Saved.Load())) < reportEvery && backup.Report(ctx, f.Ask) == nil {
			pause = reportEvery
		}
	}
}
