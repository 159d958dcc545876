package server

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/format"
	"github.com/keelhaul/keelhaul/internal/wal"
)

// standBy keeps a replica off files that a later program wrote, which it would
// take for damage and heal away. It does not exit, since it would only be started
// again: it says why it waits, until it is stopped or the files are gone.
func standBy(ctx context.Context, c *config.Config, progress func(needs uint64)) error {
	files := replicaConfig(c)
	version := func() int { return wal.Version(files.Log, files.Marks, files.MarkName, files.Secret) }
	found := version()
	if found <= format.Disk {
		return nil
	}
	status := Status{Name: c.Name, State: "outdated", Reason: fmt.Sprintf(
		"its files have format %d, and this program knows only %d; they are left alone, so install the later keelhaul", found, format.Disk)}
	slog.Error(status.Reason, "event", status.State)

	listener, err := net.Listen("tcp", c.Listen.HTTP)
	if err != nil {
		return err
	}
	web := &http.Server{ReadHeaderTimeout: 5 * time.Second, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/status" {
			http.Error(w, status.Reason, http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(status) // the client has gone
	})}
	defer listener.Close()
	defer web.Close()
	go func() { _ = web.Serve(listener) }()

	for tick := 1; tick%10 != 0 || version() > format.Disk; tick++ {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(100 * time.Millisecond):
			progress(spare)
		}
	}
	return nil
}
