package server

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
)

// A type that net/http has guessed names a charset.
func TestReadinessDoesNotDependOnTheTableOfContentTypes(t *testing.T) {
	m := startGroup(t, 1)[0]
	eventually(t, func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+m.Listen.HTTP+"/readyz", nil)
		must(t, err)
		request.Close = true
		reply, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		if kind := reply.Header.Get("Content-Type"); reply.StatusCode != http.StatusOK || kind != "text/plain" {
			return errors.New(reply.Status + ", of type " + kind)
		}
		return nil
	})
}

func TestMetricsShowWhatCountsAgainstTheQuota(t *testing.T) {
	m := startGroup(t, 1)[0]
	m.put("key", "value")
	eventually(t, func(context.Context) error {
		if _, text := m.page("/metrics"); !strings.Contains(text, "\nkeelhaul_data_bytes 40\n") {
			return errors.New(text)
		}
		return nil
	})
}
