package server

import (
	"errors"
	"log/slog"
	"os"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/server/volumes"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A replica whose files are out of reach is like a machine that is off: it stores nothing, and a roll call waits for it.
// No length of time shows that those files are gone. It gives them up only when they are not needed, which is
// when a majority serves without it, and has stored all that it may have acknowledged. One that has
// given a volume up counts for no such majority, since what lies under a mount point may not outlast a boot.

// errVolumeGivenUp ends a server, so that the next can start on the files that are within reach.
var errVolumeGivenUp = errors.New("gives up a volume")

func watchVolumes(c *config.Config) *volumes.Watch {
	return volumes.New(c, LogDirectory, CheckpointDirectory, SupersededDirectory)
}

// guardFiles has a replica's files give an error while one of its volumes is missing, and be claimed only once none is.
func (s *server) guardFiles(files *replica.Config) {
	s.volumes = watchVolumes(s.config)
	s.makeshift.check, s.volumes.Outruns = s.volumes.Check, s.outrunsFiles
	for _, directory := range []*disk.Dir{&files.Log, &files.Marks, &files.Checkpoints, &files.Superseded} {
		*directory = s.makeshift.guard(*directory)
	}
	files.Claim, files.Displaced = s.claimForActors, s.displaced.Load
}

func (s *server) claimForActors() error {
	if s.makeshift.inUse() {
		return nil
	}
	err := s.claimFiles()
	if err == nil {
		s.makeshift.once.Do(func() {
			if s.volumes.Displaced() {
				s.makeshift.begin()
			}
		})
	}
	return err
}

func (s *server) claimFiles() error { return s.claim.check(s.config, s.volumes) }

// volumeWait is a replica's wait for a volume.
type volumeWait struct {
	since time.Time
	// owed is the highest head of a majority that has served without this replica in this wait, or zero.
	owed protocol.Point
	// unrecorded is set once the log has said that the volumes cannot be recorded.
	unrecorded bool
}

// reviewVolumes keeps the record of the volumes up to date, and reports whether to give up files that are out of reach.
func (s *server) reviewVolumes(w *volumeWait, now time.Time) (giveUp bool) {
	displaced, err := s.volumes.Renew()
	s.displaced.Store(displaced)
	missing, relief := errors.Is(err, volumes.ErrMissing), s.replica.Relief()
	if used := s.makeshift.review(missing, relief == consensus.Relief{}); used {
		relief = consensus.Relief{} // it may have acknowledged more since
	}
	if missing {
		// The patience only saves a refill, if a volume is a little late.
		patient := !displaced && now.Sub(w.since).Abs() < replica.LinkPatience
		if !w.relieved(relief) || patient {
			return false
		}
		if err = s.volumes.MayGiveUp(); err != nil {
			s.events.emit(now, kindTrouble, "", "error", err)
		}
		return err == nil
	}
	if err != nil && !w.unrecorded {
		s.events.emit(now, kindUnrecorded, "", "error", err)
	}
	*w = volumeWait{since: now, unrecorded: err != nil}
	if displaced {
		s.metrics.troubles.Inc()
		s.events.emit(now, kindGivenUp, "", "record", s.config.VolumesRecord())
	}
	return false
}

// relieved reports whether a majority that serves has stored all that any of it had at an earlier review.
func (w *volumeWait) relieved(r consensus.Relief) bool {
	if w.owed.Position == 0 || w.owed.Above(r.Highest) {
		w.owed = r.Highest
		return false
	}
	return !w.owed.Above(r.Stored)
}

// giveUpVolumes has the next start count as a boot on whatever files are within reach. The replica then has no
// vote, and sets aside what those files hold and the group lacks.
func giveUpVolumes(c *config.Config) {
	_ = os.Remove(RunFile(c)) // there may be none
	if err := watchVolumes(c).GiveUp(); err != nil {
		slog.Warn("cannot record its volumes", "event", kindTrouble, "error", err)
	}
}
