package server

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
)

const (
	reviewInterval = time.Second
	// Most reviews read from the page cache. One in this many reads from the disk.
	reviewsPerDiskRead = 60
	// The credentials and their spare copies hold the list of revocations, and decoding all of them takes a quarter of
	// a second for each MB of it. So unless a file has been written, one review is skipped for each so many bytes.
	listBytesPerSkip = 32 << 10
)

// reviewFiles keeps the spare copies of the configuration and keys up to date, adopts edits and
// renewed certificates, and reports damaged files long before a restart would run into them.
func (s *server) reviewFiles(ctx context.Context) error {
	previous, found := s.config.Damage, s.config.Damage
	s.config.ReviewManifest()
	inFiles, skipped, stamp := found, uint(0), s.config.Stamp()
	var unrecorded error
	for review := 1; ; review++ {
		// A file that is being copied into place looks damaged for a moment, so damage must show twice.
		s.reportDamage(slices.DeleteFunc(slices.Clone(found), func(d config.Damage) bool {
			return !slices.ContainsFunc(previous, func(p config.Damage) bool { return p.Path == d.Path })
		}))
		// The spare copy in the data directory is evidence of whose that is, until the files have been claimed.
		err := s.claimFiles()
		if needsNewServer(err) {
			return err
		}
		if before := unrecorded; err == nil {
			if unrecorded = s.volumes.Renew(); unrecorded != nil && before == nil {
				s.events.emit(time.Now(), kindUnrecorded, "", "error", unrecorded)
			}
		}
		if err == nil && skipped == 0 {
			if err = s.config.SaveSpares(); err != nil {
				err = fmt.Errorf("cannot write a spare copy of the configuration and keys: %w", err)
			}
		}
		if err != nil {
			s.metrics.troubles.Inc()
			s.events.emit(time.Now(), kindTrouble, "", "error", err)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-s.reviewNow:
		case <-time.After(reviewInterval):
		}
		if len(s.config.Retirements()) > 0 {
			return errRetired
		}
		if review%reviewsPerDiskRead == 0 {
			s.config.Uncache()
		}
		if now := s.config.Stamp(); now == stamp && skipped < uint(len(s.config.InstalledRevocations()))/listBytesPerSkip {
			skipped++
		} else {
			inFiles, skipped, stamp = s.config.Review(), 0, now
		}
		list := s.access.Revocations()
		previous, found = found, slices.Concat(inFiles, s.config.ReviewManifest(), s.config.Uninstalled(list), s.config.RevokedKeys(list))
	}
}

func (s *server) reportDamage(damage []config.Damage) {
	if slices.Equal(*s.damaged.Swap(&damage), damage) {
		return
	}
	if len(damage) == 0 {
		s.events.emit(time.Now(), kindFilesIntact, "")
		return
	}
	var names, reasons []string
	for _, d := range damage {
		names, reasons = append(names, filepath.Base(d.Path)), append(reasons, d.Path+": "+strings.TrimPrefix(d.Reason, d.Path+": "))
	}
	s.metrics.events.WithLabelValues(kindFileDamaged).Inc()
	s.events.emit(time.Now(), kindFileDamaged, strings.Join(names, ", "), "why", strings.Join(reasons, "; "))
}
