package httpapi

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"net/http"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/jsoncall"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
)

const (
	// A line ends with the entry that takes it past lineBytes. entryBytes is about what an entry needs beyond its own size.
	lineBytes, entryBytes = 256 << 10, 96
	// Each line begins so, with the checksum of the rest in place of the zeros.
	lineStart, crcOffset = `{"crc":"00000000"`, len(`{"crc":"`)
	// The broker beats at least every beatMillis. A client may ask to hear less of that.
	beatMillis, longestBeatMillis = 500, 60_000
)

// A feed is the reply to a watch.
//
// Invariant: it matches its checksum. The client would resume from a false stamp.
// Restored: the connection ends, and the client resumes from the last line.
type feed struct {
	*call
	key, end []byte
	// reached is how far the client has been told everything.
	reached  stamp
	checksum uint64
	lines    int64
	// A heartbeat is left out within hush of the last line, unless it is the first of its epoch.
	hush     time.Duration
	spoke    time.Time
	beatenIn uint64
}

func (f *feed) sum() uint64 {
	return checksum.OfNumbers(checksum.OfBytes(f.key), checksum.OfBytes(f.end), f.reached.epoch, f.reached.index)
}

// reach moves a feed on, and leaves a damaged one damaged.
func (f *feed) reach(s stamp) {
	f.moveTo(stamp{max(s.epoch, f.reached.epoch), max(s.index, f.reached.index)})
}

func (f *feed) moveTo(s stamp) {
	damage := f.checksum ^ f.sum()
	f.reached = s
	f.checksum = damage ^ f.sum()
}

// pass moves a feed on to a revision that it has read in an epoch, which need not be the one that made it.
func (f *feed) pass(epoch uint64, revision int64) (err error) {
	if epoch != f.reached.epoch {
		if epoch, revision, err = f.broker.StampOf(f.ctx, epoch, revision); err != nil {
			return err
		}
	}
	f.reach(stamp{epoch, uint64(revision)})
	return nil
}

func watchKeys(c *call) (members, error) {
	wanted, err := accepted(c, func(in *fields) (f feed) {
		f.reached = in.stamp("after")
		if f.key, f.end = in.span(0); in.has("after") && f.reached.epoch == 0 {
			in.complain("after.epoch", "must be at least 1")
		}
		if in.has("heartbeat_ms") {
			f.hush = time.Duration(in.number("heartbeat_ms", beatMillis, longestBeatMillis)-beatMillis) * time.Millisecond
		}
		f.checksum = f.sum()
		return f
	})
	f := *wanted
	if f.call = c; c.seen.before(f.reached) {
		c.seen = f.reached
	}
	if err := cmp.Or(err, access.From(c.ctx).MayWatch(f.key, f.end)); err != nil {
		return nil, err
	}
	if err := cmp.Or(c.askNothing(), c.vouch()); err != nil {
		return nil, err
	}
	c.showsLife = false // Its lines do that.
	jsoncall.BeginLines(c.writer, "application/x-ndjson")
	if err := f.run(); err != nil {
		_, words := c.tell(err, false)
		_ = f.send("error", 0, words) // The client may have gone.
	}
	return nil, errStreamed
}

// run returns nil if it has sent the last line.
func (f *feed) run() error {
	if f.reached.epoch == 0 {
		if err := f.sendState(); err != nil {
			return err
		}
	}
	stream := f.broker.Open(f.ctx)
	defer stream.Close()
	stream.LeaveIfLagging()
	stream.LeaveInAnyOutage()
	stream.Beat()
	err := stream.Create(watch.Spec{Key: f.key, RangeEnd: f.end, StartRevision: int64(f.reached.index) + 1, Epoch: f.reached.epoch, Progress: true})
	for err == nil {
		var responses []watch.Response
		f.forget()
		responses, err = stream.Next()
		for i := 0; i < len(responses) && err == nil; i++ {
			switch r := &responses[i]; r.Kind {
			case watch.Rejected:
				return r.Reason
			case watch.Compacted:
				return f.explainEnd()
			case watch.Progress:
				f.reach(stamp{r.Epoch, uint64(r.NextRevision - 1)})
				f.tab.Keep(access.Response, func() bool { return r.Verify(0, 0) == nil })
				err = f.beat()
			case watch.Events:
				if err = f.sendChanges(r); err == pb.Error_ERROR_COMPACTED {
					return f.explainEnd()
				}
			}
		}
	}
	return err
}

// beat needs no checksum for its times. If they are damaged, the client hears too much, or hears nothing and resumes.
func (f *feed) beat() error {
	if f.beatenIn == f.reached.epoch && time.Since(f.spoke).Abs() < f.hush && (!f.follows || f.native.Voters(f.known) == "") {
		return nil
	}
	f.beatenIn = f.reached.epoch
	return f.send("heartbeat", 0, nothing)
}

// sendState sends the keys as they are, page after page at the revision of the first.
func (f *feed) sendState() error {
	x, err := f.page(f.key, backend.FirstPageKeys)
	for more := true; more && err == nil; {
		var response *pb.Response
		page := x
		if _, distant := f.backend.(backend.Distant); distant {
			page.Meanwhile = f.showLife
		}
		if response, err = f.exchange(page); err != nil {
			return err
		}
		if f.reached.epoch == 0 {
			f.reach(stampOf(response.Header))
		} else if response.Header.Epoch != f.reached.epoch {
			return pb.Error_ERROR_COMPACTED
		}
		entries := response.GetRange().GetKvs()
		// The next request is wrapped at once, since the lines may take minutes to leave.
		if more = response.GetRange().GetMore() && len(entries) > 0; more {
			x, err = f.page(append(bytes.Clone(entries[len(entries)-1].Key), 0), backend.NextPageKeys(len(entries), page.Size()))
		}
		f.verify()
		err = cmp.Or(err, f.sendPage(page, more))
	}
	return err
}

// showLife sends a line with no entries while a page crosses a gateway's link, since clients leave a watch that is silent.
// Before the first page, the stamp is that of the call's first read.
func (f *feed) showLife() {
	if !backend.Crosses(f.backend) {
		return
	}
	if before := f.reached; before.epoch == 0 {
		f.reach(stampOf(f.header))
		defer f.moveTo(before)
	}
	_ = f.send("state", 0, func(o object) object { return array(o, "entries", nil, object.entry).flag("more", true) }) // The page's lines will fail too.
}

// sendPage decodes the page again for each line, since no checksum covers the decoded numbers while a line waits.
func (f *feed) sendPage(page *access.Exchange, more bool) error {
	for sent := 0; ; {
		response, err := page.Result()
		if err != nil {
			return err
		}
		page.Entrust(f.ctx, response)
		entries := response.GetRange().GetKvs()[sent:]
		fit, size := fitting(entries)
		err = f.send("state", size, func(o object) object {
			return array(o, "entries", entries[:fit], object.entry).flag("more", more || fit < len(entries))
		})
		if sent += fit; err != nil || fit == len(entries) {
			return err
		}
	}
}

func (f *feed) page(from []byte, limit int64) (*access.Exchange, error) {
	x := new(access.Exchange)
	return x, x.Prepare(rangeOf(&pb.RangeRequest{Key: from, RangeEnd: f.end, Limit: limit, Revision: int64(f.reached.index), SkipCount: true, MayEndEarly: true}))
}

// fitting returns how many entries or events go into one line, and about its size.
func fitting[T interface{ SizeVT() int }](items []T) (fit, size int) {
	for ; fit < len(items) && size < lineBytes; fit++ {
		size += items[fit].SizeVT() + entryBytes
	}
	return fit, size
}

// sendChanges gives each revision lines of its own. A response with no events says how far history has been read.
func (f *feed) sendChanges(r *watch.Response) error {
	for first, last := 0, 0; ; {
		revision := r.NextRevision - 1
		if len(r.Events) > 0 {
			revision = r.Events[first].Kv.ModRevision
		}
		for last < len(r.Events) && r.Events[last].Kv.ModRevision == revision {
			last++
		}
		fit, size := fitting(r.Events[first:last])
		end, seal := first+fit, []byte(nil)
		if end == len(r.Events) {
			seal = f.backend.Seal(r.Epoch, uint64(revision))
		}
		if err := f.pass(r.Epoch, revision); err != nil {
			return err
		}
		f.tab.Keep(access.Response, func() bool { return r.Verify(first, min(end+1, len(r.Events))) == nil }) // the next event decided "more"
		err := f.send("change", size, func(o object) object {
			if o = array(o, "events", r.Events[first:end], object.event).flag("more", end < last); seal != nil {
				o = o.base64("seal", seal)
			}
			return o
		})
		if first = end; err != nil || end == len(r.Events) {
			return err
		}
	}
}

func (o object) event(e *pb.Event) object {
	if e.Type == pb.EventType_EVENT_TYPE_DELETE {
		return o.text("type", "delete").entry(e.Kv)
	}
	return o.text("type", "put").entry(e.Kv)
}

// explainEnd tells a watch that has lost its place whether a new epoch was the cause.
func (f *feed) explainEnd() error {
	response, err := f.ask(epochsAfter(f.reached.epoch))
	if err != nil || response.Header.Epoch == f.reached.epoch {
		return cmp.Or[error](err, pb.Error_ERROR_COMPACTED)
	}
	ended := &failure{code: "epoch", message: "a new epoch may have lost changes that this watch has sent"}
	return f.send("error", f.size, func(o object) object { return ended.members(o).epochs(response) })
}

// send sends a line of about some size. An error has no stamp, since it may cut a state or a revision short.
func (f *feed) send(kind string, size int, rest members) error {
	f.spoke = time.Now()
	if f.lines++; kind != "error" {
		rest = f.withNewMembers(rest)
	}
	line := f.tab.Encode(size, func(text []byte) []byte {
		o := object(append(text, lineStart...)).number("n", f.lines).text("type", kind)
		if kind != "error" {
			o = f.stamped(o, f.reached)
		}
		o = append(rest(o), '}')
		hex.Encode(o[crcOffset:], binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(o[len(lineStart)+1:])))
		return append(o, '\n')
	})
	if f.verify(); f.checksum != f.sum() {
		panic(http.ErrAbortHandler)
	}
	return f.tab.SendLine(f.writer, line)
}
