package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// Ask puts a request to a group. An error in the response is its error.
type Ask func(context.Context, *pb.Request) (*pb.Response, error)

// leastRestarts is how often a backup begins again, however long that takes. The file keeps what each try had read.
const leastRestarts = 2

// Take reads a backup from a group, which goes on serving. If a compaction takes the changes
// that it needs, it begins again. A new epoch ends it, since that may have lost data.
func Take(ctx context.Context, ask Ask) Pages { return TakeWithin(ctx, ask, 0) }

// TakeWithin is Take, and goes on beginning again until so long after the first time.
func TakeWithin(ctx context.Context, ask Ask, patience time.Duration) Pages {
	return func(yield func(*pb.Page, error) bool) {
		// The next request waits for as long as a page takes to send, so it has a checksum.
		wrap := func(next *pb.BackupRequest) []byte {
			return pb.WrapRequest(&pb.Request{Op: &pb.Request_Backup{Backup: next}})
		}
		var epoch uint64
		var overtaken time.Time
		restarts := 0
		for wrapped, more := wrap(new(pb.BackupRequest)), true; more; {
			var response *pb.Response
			request, err := pb.UnwrapRequest(wrapped)
			if err == nil {
				response, err = ask(ctx, request)
			}
			page, next := response.GetBackup().GetPage(), response.GetBackup().GetNext()
			if err == nil {
				epoch = cmp.Or(epoch, response.GetHeader().GetEpoch())
			} else if response.GetError() == pb.Error_ERROR_COMPACTED && response.GetHeader().GetEpoch() == epoch && (restarts < leastRestarts || time.Since(overtaken) < patience) {
				page, next, err = &pb.Page{Afresh: true}, new(pb.BackupRequest), nil
				overtaken, restarts = cmp.Or(overtaken, time.Now()), restarts+1
			}
			if summary := page.GetSummary(); summary != nil {
				summary.Taken = time.Now().Unix()
			}
			if wrapped, more = wrap(next), next != nil; !yield(page, err) || err != nil {
				return
			}
		}
	}
}

// Report tells a replica's metrics that a backup has been saved.
func Report(ctx context.Context, ask Ask) error {
	_, err := ask(ctx, &pb.Request{Op: &pb.Request_Backup{Backup: &pb.BackupRequest{Saved: true}}})
	return err
}

// Of names the group in a backup's summary, so that a restore can tell whose it is.
func Of(group uint64, pages Pages) Pages {
	return func(yield func(*pb.Page, error) bool) {
		for page, err := range pages {
			if summary := page.GetSummary(); summary != nil {
				summary.Group = group
			}
			if !yield(page, err) {
				return
			}
		}
	}
}

var (
	// ErrUnfinished is wrapped by the error of a restore that may have begun.
	ErrUnfinished = errors.New("the restore was not finished")
	// ErrUnconfirmed is wrapped instead if all was sent, and the group has not said what came of it.
	ErrUnconfirmed = errors.New(`the whole backup was sent, but the group has not said what came of it; "keelhaul epochs" will say whether it was restored`)
)

// A step must cross the link well before its call times out, or the group gives the restore up.
// So steps begin small, and their size follows the time that they take.
const (
	// stepBytes holds a whole page of an idle group, and is below the limit on a request.
	stepBytes      = 5 << 18
	firstStepBytes = 16 << 10
	stepTime       = time.Second
)

// Restore replaces all that a group holds with a backup that has been verified,
// and returns the record of the epoch that says so.
func Restore(ctx context.Context, ask Ask, summary *pb.Summary, pages Pages) (*pb.Epoch, error) {
	return restorer{ctx: ctx, ask: ask}.restore(summary, pages)
}

// Fill is Restore for a group that must be empty when the restore closes it. Otherwise the error is ERROR_NOT_EMPTY.
func Fill(ctx context.Context, ask Ask, summary *pb.Summary, pages Pages) (*pb.Epoch, error) {
	return restorer{ctx: ctx, ask: ask, onlyIfEmpty: true}.restore(summary, pages)
}

// Drill is Fill for a reserve, which then drops the backup, and goes on waiting.
func Drill(ctx context.Context, ask Ask, summary *pb.Summary, pages Pages) (*pb.Epoch, error) {
	return restorer{ctx: ctx, ask: ask, onlyIfEmpty: true, drill: true}.restore(summary, pages)
}

func (r restorer) restore(summary *pb.Summary, pages Pages) (*pb.Epoch, error) {
	r.id = 1 + rand.N[uint32](math.MaxUint32)
	epoch, err := r.run(summary, pages)
	if err != nil && !errors.Is(err, pb.Error_ERROR_DENIED) && !errors.Is(err, pb.Error_ERROR_NOT_EMPTY) && !errors.Is(err, ErrUnconfirmed) {
		return nil, fmt.Errorf("%w: %w", ErrUnfinished, err)
	}
	return epoch, err
}

type restorer struct {
	ctx         context.Context
	ask         Ask
	id          uint32
	onlyIfEmpty bool
	drill       bool
}

func (r restorer) run(summary *pb.Summary, pages Pages) (*pb.Epoch, error) {
	for more := true; more; {
		response, err := r.step(&pb.RestoreRequest{Step: &pb.RestoreRequest_Begin{Begin: summary}, OnlyIfEmpty: r.onlyIfEmpty, EndsHolds: true, Drill: r.drill})
		if err != nil {
			return nil, err
		}
		more = response.GetRestore().GetMore()
	}
	size := firstStepBytes
	for page, err := range gathered(pages, &size) {
		if err != nil {
			return nil, err
		}
		for part := range parts(page, &size) {
			began := time.Now()
			if _, err := r.step(&pb.RestoreRequest{Step: &pb.RestoreRequest_Page{Page: part}}); err != nil {
				return nil, err
			}
			if took := time.Since(began); took > 2*stepTime {
				size = max(size/2, firstStepBytes)
			} else if took < stepTime && part.SizeVT() > size/2 {
				size = min(2*size, stepBytes)
			}
		}
	}
	// The last step ends the epoch, and so is never answered. The record is the answer.
	_, unanswered := r.step(&pb.RestoreRequest{Step: &pb.RestoreRequest_Page{Page: &pb.Page{Summary: summary}}})
	epoch, err := r.awaitRecord(summary)
	switch {
	case epoch == nil:
		return nil, errors.Join(ErrUnconfirmed, err, unanswered)
	case !epoch.Restore.Complete:
		return nil, errors.Join(pb.Error_ERROR_RESTORE_ENDED, unanswered)
	}
	return epoch, nil
}

// awaitRecord returns the epoch that ended this restore, or nil if none shows. Until there is one
// nothing is decided, since the last step may still be on its way. The group gives up after 20 s. Otherwise
// it puts every key in place, and answers nothing meanwhile. The time for that is five times what a quick machine takes.
func (r restorer) awaitRecord(summary *pb.Summary) (_ *pb.Epoch, err error) {
	const pause, patience, perKey, perByte = 250 * time.Millisecond, 30 * time.Second, 4 * time.Microsecond, 5 * time.Nanosecond
	deadline := time.Now().Add(patience + time.Duration(summary.Keys)*perKey + time.Duration(summary.DataBytes)*perByte)
	for ; time.Now().Before(deadline) && r.ctx.Err() == nil; time.Sleep(pause) {
		var response *pb.Response
		response, err = r.ask(r.ctx, &pb.Request{Op: &pb.Request_Epochs{Epochs: new(pb.EpochsRequest)}})
		for _, epoch := range response.GetEpochs().GetEpochs() {
			if epoch.Restore.GetId() == r.id {
				return epoch, nil
			}
		}
	}
	return nil, err
}

func (r restorer) step(step *pb.RestoreRequest) (*pb.Response, error) {
	step.Id = r.id
	return r.ask(r.ctx, &pb.Request{Op: &pb.Request_Restore{Restore: step}})
}

// gathered joins small pages, since a step costs a round of consensus and a mirror has a page for each cut. It yields
// once in stepTime even if it has nothing, or a long run of empty pages would let the group give the restore up.
func gathered(pages Pages, size *int) Pages {
	return func(yield func(*pb.Page, error) bool) {
		held, bytes, last := new(pb.Page), 0, time.Now()
		for page, err := range pages {
			if err != nil {
				yield(nil, err)
				return
			}
			page = &pb.Page{Kvs: page.Kvs, Leases: page.Leases, Producers: page.Producers}
			bytes += page.SizeVT()
			due := bytes > *size/2 || time.Since(last) >= stepTime
			if !due {
				page = proto.CloneOf(page) // One pair would keep all that was read with it in memory.
			}
			held.Kvs, held.Leases, held.Producers = append(held.Kvs, page.Kvs...), append(held.Leases, page.Leases...), append(held.Producers, page.Producers...)
			if due {
				if !yield(held, nil) {
					return
				}
				held, bytes, last = new(pb.Page), 0, time.Now()
			}
		}
		if bytes > 0 {
			yield(held, nil)
		}
	}
}

// parts divides a page's keys, leases and producers into steps of a restore. Their size may change on the way.
// A page with none is a step too.
func parts(page *pb.Page, size *int) iter.Seq[*pb.Page] {
	return func(yield func(*pb.Page) bool) {
		for kvs, leases, producers, more := page.Kvs, page.Leases, page.Producers, true; more; more = len(kvs)+len(leases)+len(producers) > 0 {
			part := &pb.Page{Kvs: cut(&kvs, *size)}
			if len(part.Kvs) == 0 {
				part.Leases = cut(&leases, *size)
			}
			if len(part.Kvs)+len(part.Leases) == 0 {
				part.Producers = cut(&producers, *size)
			}
			if !yield(part) {
				return
			}
		}
	}
}

// cut takes as many items as fit into so many bytes, or one that is larger.
func cut[T interface{ SizeVT() int }](items *[]T, room int) (taken []T) {
	const framing = 4
	count := 0
	for size := 0; count < len(*items); count++ {
		if size += framing + (*items)[count].SizeVT(); size > room && count > 0 {
			break
		}
	}
	taken, *items = (*items)[:count], (*items)[count:]
	return taken
}
