package etcdapi

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
)

// The listener would take an end that stayed in the socket for a hung connection.
func TestJSONCallOfOneRequestReadsTheLateEndOfItsBody(t *testing.T) {
	for _, path := range []string{"/v3/election/observe", "/v3/maintenance/snapshot"} {
		synctest.Test(t, func(t *testing.T) {
			b := newBackend(t)
			broker := watch.NewBroker(b)
			defer broker.Close()
			b.DropReplies(true) // so that a snapshot lasts
			ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, &access.Address{Caller: new(access.Caller)})
			body, client := io.Pipe()
			defer body.Close()
			served, read := make(chan struct{}, 1), make(chan error, 2)
			go func() {
				New(b, broker).JSON().ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, path, body))
				served <- struct{}{}
			}()
			go func() {
				for _, part := range []string{`{"name": "YQ=="}`, "\n"} {
					_, err := io.WriteString(client, part)
					read <- err
				}
			}()
			if synctest.Wait(); len(served) > 0 || len(read) < 2 {
				t.Errorf("%s has read %d of 2 parts, and has ended: %t", path, len(read), len(served) > 0)
			}
			t.Cleanup(func() { <-served })
		})
	}
}
