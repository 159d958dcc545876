package server

import (
	"errors"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/server/volumes"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// guardFiles has a replica's files give an error while one of its volumes is missing, and be claimed only once none is.
func (s *server) guardFiles(files *replica.Config) {
	s.volumes = volumes.New(s.config, LogDirectory, CheckpointDirectory, SupersededDirectory)
	for _, directory := range []*disk.Dir{&files.Log, &files.Marks, &files.Checkpoints, &files.Superseded} {
		*directory = disk.Guarded(*directory, s.volumes.Check)
	}
	files.Claim, files.Displaced = s.claimFiles, s.volumes.Displaced
}

func (s *server) claimFiles() error { return s.claim.check(s.config, s.volumes) }

// volumeWait is a replica's wait for a volume. As with a link that leads nowhere, time alone does not end it.
type volumeWait struct {
	since time.Time
	// unrecorded is set once the log has said that the volumes cannot be recorded.
	unrecorded bool
	// served counts the reviews for which the replica has served on a volume that came back.
	served uint8
}

// reviewVolumes keeps the record of the volumes up to date, and gives up one that the group does without.
func (s *server) reviewVolumes(w *volumeWait, now time.Time) {
	err := s.volumes.Renew()
	if !errors.Is(err, volumes.ErrMissing) {
		if err != nil && !w.unrecorded {
			s.events.emit(now, kindUnrecorded, "", "error", err)
		}
		w.since, w.unrecorded = now, err != nil
	} else if now.Sub(w.since).Abs() >= replica.LinkPatience && s.replica.Dispensable() {
		s.volumes.GiveUp()
	}
	// A replica that runs takes a moment to notice that its files have been swapped.
	const reviewsToNotice = 3
	if w.served++; s.View().State != consensus.StateServing || !s.volumes.IsStale() {
		w.served = 0
	} else if w.served >= reviewsToNotice {
		s.volumes.CaughtUp()
	}
	if s.volumes.Displaced() {
		s.metrics.troubles.Inc()
		s.events.emit(now, kindGivenUp, "", "record", s.config.VolumesRecord())
	}
}
