package batcher

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

const promised, slack = 3500 * time.Millisecond, 250 * time.Millisecond

// outlastsItsTime returns an error if a request that has waited in the queue then waits too long for its reply.
func outlastsItsTime(t *testing.T, request backend.Request) error {
	b, h := newBatcher()
	wrong := errors.New("the request is neither answered nor failed")
	b.Submit(request, func(backend.Reply, error) { wrong = nil })
	came := time.Now()
	if mail, _ := h.cut(b, came.Add(queueTimeout*3/4)); len(mail) != 1 {
		t.Fatalf("the node gets %+v", mail)
	}
	b.Expire(came.Add(promised + slack - request.Waited))
	return wrong
}

func TestTheTimeOfARequestIncludesItsWaits(t *testing.T) {
	for _, request := range []backend.Request{{}, {ReadOnly: true}, {Renewal: true}, {Waited: 2 * time.Second}} {
		request.Wrapped = []byte("put")
		if err := outlastsItsTime(t, request); err != nil {
			t.Errorf("%+v: %v", request, err)
		}
	}
}

func TestKnownBugALargeWriteWaitsInTheQueueAndThenForItsReply(t *testing.T) {
	knownbug.Shows(t, outlastsItsTime(t, backend.Request{Wrapped: make([]byte, 2*largeBytes)}))
}

func TestARequestThatIsOverdueTakesNoYoungerOneWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, h := newBatcher()
		var fates []error
		var answer string
		note := func(reply backend.Reply, err error) { fates, answer = append(fates, err), string(reply.Wrapped) }
		b.Submit(backend.Request{Wrapped: []byte("old")}, note)
		time.Sleep(queueTimeout)
		b.Submit(backend.Request{Wrapped: []byte("young")}, note)
		mail, _ := h.cut(b, time.Now())
		time.Sleep(promised + slack - queueTimeout)
		b.Expire(time.Now())
		b.Expire(time.Now())
		b.Complete(mail[0].ticket, [][]byte{[]byte("old"), []byte("young")}, nil, nil)
		if len(fates) != 2 || !errors.Is(fates[0], backend.ErrUnknown) || answer != "young" || b.load != (load{}) {
			t.Errorf("they end with %v and %q, and leave a load of %+v", fates, answer, b.load)
		}
	})
}
