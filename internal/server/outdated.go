package server

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/base/version"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// standBy waits while the replica's files are in another format than this program's. Otherwise
// the replica would take the files for damaged, and overwrite them. Exiting would only cause a
// restart, so standBy reports the reason on the HTTP port until ctx ends or the files are gone.
func standBy(ctx context.Context, c *config.Config, progress func(needs uint64)) error {
	files := ReplicaConfig(c)
	diskFormat := func() int { return wal.Version(files.Log, files.Marks, files.MarkName, files.Secret) }
	found := diskFormat()
	if found == format.Disk {
		return nil
	}
	advice := "install the later keelhaul"
	if found < format.Disk {
		advice = "install the earlier keelhaul again, and see Upgrade in docs/OPERATIONS.md"
	}
	status := Status{Name: c.Name, State: "outdated", Version: version.String(), Reason: fmt.Sprintf(
		"its files have format %d, and this program knows only %d; they are left alone, so %s", found, format.Disk, advice)}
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
		current := status
		current.DiskFreeBytes = diskFreeBytes(c.DataDir)
		_ = json.NewEncoder(w).Encode(current) // fails only if the client has gone
	})}
	defer listener.Close()
	defer web.Close()
	go func() { _ = web.Serve(listener) }()

	for tick := 1; tick%10 != 0 || diskFormat() != format.Disk; tick++ {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(100 * time.Millisecond):
			progress(spare)
		}
	}
	return nil
}
