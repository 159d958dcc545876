package etcdapi

import (
	"context"
	"testing"
	"testing/synctest"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/keelhaul/keelhaul/internal/frontend/watch"
)

// A slowLink is a watch's stream that sends only what the test takes.
type slowLink struct {
	ctx       context.Context
	requests  chan *pb.WatchRequest
	responses chan *pb.WatchResponse
}

func (l slowLink) Context() context.Context { return l.ctx }

func (l slowLink) Recv() (*pb.WatchRequest, error) {
	select {
	case request := <-l.requests:
		return request, nil
	case <-l.ctx.Done():
		return nil, l.ctx.Err()
	}
}

func (l slowLink) Send(response *pb.WatchResponse) error {
	select {
	case l.responses <- response:
		return nil
	case <-l.ctx.Done():
		return l.ctx.Err()
	}
}

// watch returns the response to the creation of a watch of the key "a".
func (l slowLink) watch(start int64) *pb.WatchResponse {
	l.requests <- &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("a"), StartRevision: start}}}
	return <-l.responses
}

// overSlowLink gives a plot a stream, and a way to put the key "a", which returns the revision.
func overSlowLink(t *testing.T, plot func(t *testing.T, link slowLink, put func(size int) int64)) {
	synctest.Test(t, func(t *testing.T) {
		b := newBackend(t)
		broker := watch.NewBroker(b)
		defer broker.Close()
		s, link := New(b, broker), slowLink{t.Context(), make(chan *pb.WatchRequest), make(chan *pb.WatchResponse)}
		go s.watch(link)
		plot(t, link, func(size int) int64 {
			defer synctest.Wait()
			return must(s.Put(t.Context(), &pb.PutRequest{Key: []byte("a"), Value: make([]byte, size)})).Header.Revision
		})
	})
}

// Node's etcd3 resumes a watch after the revision of its last header.
func TestHeadersOfABurstAreNotAheadOfTheirEventsAndNeverFall(t *testing.T) {
	overSlowLink(t, func(t *testing.T, link slowLink, put func(int) int64) {
		const watches = 3
		var header, last int64
		for range watches {
			header = link.watch(0).Header.Revision
		}
		for range 30 {
			last = put(200 << 10)
		}
		for ended := 0; ended < watches; {
			r := <-link.responses
			sent := r.Events[len(r.Events)-1].Kv.ModRevision
			if r.Header.Revision != sent || r.Header.Revision < header {
				t.Fatalf("watch %d has been sent revision %d, and the header went from %d to %d", r.WatchId, sent, header, r.Header.Revision)
			}
			if header = r.Header.Revision; sent == last {
				ended++
			}
		}
	})
}

func TestHeadersOfAWatchFromThePastDoNotFall(t *testing.T) {
	overSlowLink(t, func(t *testing.T, link slowLink, put func(int) int64) {
		first := put(0)
		for range 30 {
			put(200 << 10)
		}
		created := link.watch(first).Header.Revision
		for sent := int64(0); sent < created; {
			r := <-link.responses
			if sent = r.Events[len(r.Events)-1].Kv.ModRevision; r.Header.Revision != created {
				t.Fatalf("the header went from %d to %d", created, r.Header.Revision)
			}
		}
	})
}
