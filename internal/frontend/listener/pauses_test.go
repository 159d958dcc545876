package listener

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
)

func TestWritesWaitOnlyJustAfterAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPauses()
		expectWait := func(when string, want time.Duration) {
			began := time.Now()
			if err := p.settle(t.Context()); err != nil || time.Since(began) != want {
				t.Errorf("%s a write waited %v, and got %v", when, time.Since(began), err)
			}
		}
		expectWait("at the start", 0)
		time.Sleep(time.Second)
		expectWait("ahead of the first beat after a pause", settleTime)
		time.Sleep(time.Second)
		go p.run(t.Context())
		time.Sleep(beatInterval)
		expectWait("behind that beat", settleTime-beatInterval)
		time.Sleep(time.Minute)
		expectWait("at an idle port", 0)
		p.woke.Store(math.MaxInt64 / 2)
		expectWait("after damage", 0)
	})
}

func TestPausesThatRepeatHoldAWriteOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPauses()
		time.Sleep(time.Second)
		go func() {
			for range 10 {
				time.Sleep(settleTime / 2)
				p.woke.Store(int64(time.Since(origin)))
			}
		}()
		began := time.Now()
		if err := p.settle(t.Context()); err != nil || time.Since(began) != settleTime {
			t.Errorf("a write waited %v, and got %v", time.Since(began), err)
		}
		time.Sleep(time.Minute)
	})
}

func TestWriteThatWasGivenUpDuringAFurtherPauseIsNotRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPauses()
		time.Sleep(time.Second)
		ctx, giveUp := context.WithCancel(t.Context())
		defer giveUp()
		// The clock cannot jump, so the further pause is one that seems to have ended a second later.
		time.AfterFunc(settleTime/2, func() { p.woke.Add(int64(time.Second)) })
		time.AfterFunc(settleTime+time.Millisecond, giveUp)
		if p.settle(ctx) == nil {
			t.Error("the write did not wait for the news")
		}
	})
}

func TestKnownBugAWriteThatWasGivenUpDuringAThirdPauseIsRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPauses()
		time.Sleep(time.Second)
		ctx, giveUp := context.WithCancel(t.Context())
		defer giveUp()
		pause := func() { p.woke.Add(int64(time.Second)) }
		time.AfterFunc(settleTime/2, pause)
		time.AfterFunc(settleTime+settleTime/20, pause)
		time.AfterFunc(settleTime+settleTime/10+time.Millisecond, giveUp)
		var wrong error
		if p.settle(ctx) == nil {
			wrong = errors.New("the write did not wait for the news")
		}
		knownbug.Shows(t, wrong)
	})
}

// Such is the write by which a call leaves a lock's queue. If it waited, its key could reach the front, and stay.
func TestWriteThatCannotBeGivenUpDoesNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPauses()
		time.Sleep(time.Second)
		began := time.Now()
		if err := p.settle(context.WithoutCancel(t.Context())); err != nil || time.Since(began) != 0 {
			t.Errorf("it waited %v, and got %v", time.Since(began), err)
		}
	})
}

// The test cannot stop its own process. So each write finds a pause that has only just ended, for as
// long as the news that its client has left takes to come.
func TestWriteThatWasGivenUpDuringAPauseIsNotRun(t *testing.T) {
	web := httptest.NewTLSServer(nil)
	web.Close()
	trust := &tls.Config{RootCAs: web.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}
	for _, kind := range []string{"http", "https", "grpc", "grpcs"} {
		t.Run(kind, func(t *testing.T) {
			config, security := withEtcd(t, Config{Backend: newBackend(t)}), insecure.NewCredentials()
			if strings.HasSuffix(kind, "s") {
				config.TLS, security = web.TLS, credentials.NewTLS(trust)
			}
			ctx, giveUp := context.WithCancel(t.Context())
			defer giveUp()
			port, settled := New(config), make(chan error, 1)
			port.template.Settled = func() bool {
				port.pauses.beaten.Add(-int64(time.Second))
				return port.pauses.settled()
			}
			port.template.Settle = func(call context.Context) error {
				giveUp()
				err := error(nil)
				for began := time.Now(); err == nil && time.Since(began) < timeout; err = port.pauses.settle(call) {
					port.pauses.beaten.Add(-int64(time.Second))
				}
				settled <- err
				return err
			}
			listener, served := must(net.Listen("tcp", "127.0.0.1:0")), make(chan error)
			go func() { served <- port.Serve(listener) }()
			defer func() {
				port.Close()
				<-served
			}()

			client := pb.NewKVClient(dial(t, listener.Addr().String(), security))
			var err error
			if strings.HasPrefix(kind, "grpc") {
				_, err = client.Put(ctx, &pb.PutRequest{Key: []byte("a")})
			} else {
				var response *http.Response
				put := must(http.NewRequestWithContext(ctx, http.MethodPost, kind+"://"+listener.Addr().String()+"/v3/kv/put", strings.NewReader(`{"key":"YQ=="}`)))
				if response, err = web.Client().Do(put); err == nil {
					response.Body.Close()
				}
			}
			if ctx.Err() == nil {
				t.Fatal("the write did not wait, and got", err)
			}
			if err := <-settled; err == nil {
				t.Error("the port never learnt that the client had left")
			}
			if found := must(client.Range(t.Context(), &pb.RangeRequest{Key: []byte("a")})); found.Count > 0 {
				t.Error("the write was run")
			}
		})
	}
}
