package server

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/base/version"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/server/worker"
)

// reasonToLeaveFiles says why a replica must leave its files alone, if it must.
func reasonToLeaveFiles(c *config.Config) (state, reason string) {
	found := inspect(c).Version
	if format.Opens(found) {
		if rules := replica.RulesOnDisk(ReplicaConfig(c)); !rules.Known() {
			return "outdated", fmt.Sprintf("its log has rules %d, and this program knows only those up to %d; its files are left alone, so install the later keelhaul", rules, format.Current)
		}
		return "", ""
	}
	advice := "install the later keelhaul"
	if found < format.Disk {
		advice = "install the earlier keelhaul again, and see Upgrade in docs/OPERATIONS.md"
	}
	return "outdated", fmt.Sprintf(
		"its files have format %d, and this program opens only %d to %d; they are left alone, so %s", found, format.OldestDisk, format.Disk, advice)
}

// standBy waits while there is a reason why the replica cannot run. Exiting would
// only cause a restart, so standBy reports the reason on the HTTP port until ctx ends or the reason is gone.
func standBy(ctx context.Context, c *config.Config, progress func(needs uint64), why func(*config.Config) (state, reason string)) error {
	var latest atomic.Pointer[Status]
	mustWait := func() bool {
		status := &Status{Name: c.Name, Version: version.String(), Group: c.GroupName(), Succession: c.Succession, Region: c.Region, DiskFormat: format.Disk, WireFormat: format.Wire, Fingerprint: format.Fingerprint}
		if status.State, status.Reason = why(c); status.State == "" {
			return false
		}
		status.Voters = c.Manifest().Membership().Seats().Names()
		if status.State == StateRetired {
			status.Manifest = new(string(c.Manifest().Public()))
		}
		if before := latest.Swap(status); before == nil || before.Reason != status.Reason {
			slog.Error(status.Reason, "event", status.State)
		}
		return true
	}
	if !mustWait() {
		return nil
	}

	listener, err := net.Listen("tcp", c.Listen.HTTP)
	if err != nil {
		return err
	}
	web := &http.Server{ReadHeaderTimeout: 5 * time.Second, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		status := *latest.Load()
		if r.URL.Path != "/status" {
			http.Error(w, status.Reason, http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		status.DiskFreeBytes = diskFreeBytes(c.DataDir)
		_ = json.NewEncoder(w).Encode(status) // fails only if the client has gone
	})}
	defer listener.Close()
	defer web.Close()
	go func() { _ = web.Serve(listener) }()

	for tick := 1; tick%10 != 0 || mustWait(); tick++ {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(100 * time.Millisecond):
			progress(worker.Spare)
		}
	}
	return nil
}
