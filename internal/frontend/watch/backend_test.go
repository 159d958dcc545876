package watch

import (
	"errors"
	"sort"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// fakeBackend is a list of revisions, with a feed that a test can cut.
type fakeBackend struct {
	backend.Backend

	mutex                 sync.Mutex
	epoch                 uint64
	index                 int64
	compacted             int64
	revisions             map[int64][]*v1.Event
	records               []*v1.Epoch // of the roll calls
	follower              func([]byte)
	silent, down, lagging bool
	// tooLarge is a revision whose events for the key "a" cannot be read; with
	// largeOldValues, only if those are asked for.
	tooLarge       int64
	largeOldValues bool
	// pieceEvents, if set, is how many events of a revision one read can have. A read of more fails,
	// as one that takes too long does.
	pieceEvents, failedReads int
	// roundTrip is how long a reply takes.
	roundTrip time.Duration
	// historyReads made so many events, and passed over so many revisions.
	historyReads, eventsRead, revisionsRead int
}

func newFakeBackend() *fakeBackend {
	return &fakeBackend{epoch: 1, index: 1, revisions: map[int64][]*v1.Event{}}
}

func (b *fakeBackend) with(change func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	change()
}

// put writes the keys in one revision, and returns it.
func (b *fakeBackend) put(value []byte, keys ...string) int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.index++
	for _, key := range keys {
		b.revisions[b.index] = append(b.revisions[b.index], &v1.Event{
			Kv:     &v1.KeyValue{Key: []byte(key), Value: value, ModRevision: b.index},
			PrevKv: &v1.KeyValue{Key: []byte(key)},
		})
	}
	if !b.silent {
		b.follower(encodeChanges(b.epoch, b.index, b.revisions[b.index]))
	}
	return b.index
}

func (b *fakeBackend) reset() {
	b.with(func() {
		b.epoch++
		b.index += 1_000_000
		b.compacted = b.index
	})
}

func (b *fakeBackend) Follow(follower func([]byte)) { b.follower = follower }

func (b *fakeBackend) Lagging() (lagging bool) {
	b.with(func() { lagging = b.lagging })
	return lagging
}

func (b *fakeBackend) Ready() (err error) {
	b.with(func() {
		if b.down {
			err = errors.New("down")
		}
	})
	return err
}

func (b *fakeBackend) Submit(request backend.Request, done func(backend.Reply, error)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	opened, err := v1.UnwrapRequest(request.Wrapped)
	if b.down || err != nil {
		done(backend.Reply{}, backend.ErrRefused)
		return
	}
	response := &v1.Response{Header: &v1.Header{Epoch: b.epoch, Index: uint64(b.index)}}
	switch r := opened.GetHistory(); {
	case opened.GetEpochs() != nil:
		response.Result = &v1.Response_Epochs{Epochs: &v1.EpochsResponse{Epochs: b.records}}
	case r == nil:
		response.Result = &v1.Response_Status{Status: &v1.StatusResponse{CompactRevision: b.compacted}}
	case r.Epoch != b.epoch || r.StartRevision < b.compacted:
		response.Error, response.CompactRevision = v1.Error_ERROR_COMPACTED, b.compacted
	case r.StartRevision == b.tooLarge && strings.HasPrefix(string(r.Parts), "\x01a") && (r.PrevKv || !b.largeOldValues):
		response.Error, response.CompactRevision = v1.Error_ERROR_COMPACTED, b.tooLarge+1
		response.CompactedKeys = &v1.KeyRange{Start: []byte("a"), End: []byte("a\x00")}
	case b.pieceEvents != 0 && len(b.revisions[r.StartRevision]) > b.pieceEvents:
		if !r.InPieces || b.pieceEvents < 0 {
			b.failedReads++
			done(backend.Reply{}, backend.ErrRefused)
			return
		}
		response.Result = &v1.Response_History{History: b.piece(r)}
	default:
		response.Result = &v1.Response_History{History: b.history(r)}
	}
	reply := backend.Reply{Wrapped: v1.WrapResponse(response, request.Wrapped)}
	time.AfterFunc(b.roundTrip, func() { done(reply, nil) })
}

func (b *fakeBackend) piece(r *v1.HistoryRequest) *v1.HistoryResponse {
	b.historyReads++
	piece, wanted := &v1.HistoryResponse{NextRevision: r.StartRevision + 1}, wantedBy(r)
	for i, event := range b.revisions[r.StartRevision][r.StartStep:] {
		if len(piece.Events) == b.pieceEvents {
			piece.NextRevision, piece.NextStep = r.StartRevision, r.StartStep+int64(i)
			break
		}
		if wanted(event) {
			piece.Events = append(piece.Events, event)
		}
	}
	return piece
}

func wantedBy(r *v1.HistoryRequest) func(*v1.Event) bool {
	var bounds []string
	for rest := r.Parts; len(rest) > 0; {
		bound, size := protowire.ConsumeString(rest)
		bounds, rest = append(bounds, bound), rest[size:]
	}
	return func(event *v1.Event) bool {
		below := sort.Search(len(bounds), func(i int) bool { return bounds[i] > string(event.Kv.Key) })
		return len(bounds) == 0 || below%2 == 1
	}
}

// history stops where the state machine would, with rows of 256 bytes.
func (b *fakeBackend) history(r *v1.HistoryRequest) *v1.HistoryResponse {
	page, wanted := &v1.HistoryResponse{NextRevision: r.StartRevision}, wantedBy(r)
	for size, work := 0, 0; page.NextRevision <= b.index && size < int(r.MaxBytes) && work < int(max(r.Effort, 1))<<14; page.NextRevision++ {
		for _, event := range b.revisions[page.NextRevision] {
			if work++; wanted(event) {
				page.Events, size, work = append(page.Events, event), size+event.SizeVT(), work+64
			}
		}
	}
	b.historyReads, b.eventsRead = b.historyReads+1, b.eventsRead+len(page.Events)
	b.revisionsRead += int(page.NextRevision - r.StartRevision)
	return page
}

func encodeChanges(epoch uint64, index int64, events []*v1.Event) []byte {
	return v1.WrapResponse(&v1.Response{
		Header: &v1.Header{Epoch: epoch, Index: uint64(index)},
		Result: &v1.Response_History{History: &v1.HistoryResponse{Events: events, NextRevision: index + 1}},
	}, nil)
}

func decodeChanges(encoded []byte) (kvapi.Changes, error) {
	response, err := v1.UnwrapResponse(encoded, nil)
	if err != nil {
		return kvapi.Changes{}, err
	}
	events := response.GetHistory().Events
	return kvapi.Changes{Epoch: response.Header.Epoch, First: uint64(events[0].Kv.ModRevision), Last: response.Header.Index, Events: events}, nil
}
