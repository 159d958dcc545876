package server

import (
	"context"
	"errors"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/server/volumes"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A replica whose files are out of reach is like a machine that is off: it stores nothing, and a roll call waits for it.
// No length of time shows that those files are gone, so it waits for a missing volume until an operator acts.
//
// A volume that is mounted over its files is another disk, to which it moves as a boot. It does so only once it is off, and a
// majority that serves without it has stored all that it may have acknowledged. Until a majority could, a
// process goes on with the directories that it began with.

const (
	volumeInterval = reviewInterval / 4
	// movePatience is how long a replica that could go on with its hidden files stays off, if no majority serves.
	movePatience = 10 * time.Second
)

// These end a server, so that the next of the same process can go on with the hidden files, or without any.
var (
	errStays = errors.New("stays on its hidden files")
	errMoves = errors.New("leaves its hidden files")
)

// footing is what a server has of the files. It outlasts a server that ends with errStays or errMoves.
type footing struct {
	*volumes.Watch
	// after is that error, or nil.
	after error
}

func watchVolumes(c *config.Config) *volumes.Watch {
	return volumes.New(c, RunFile(c), LogDirectory, CheckpointDirectory, SupersededDirectory)
}

// guardedFiles returns the replica's files. They give an error while they are out of reach, and are claimed only once they are not.
func (s *server) guardedFiles() *replica.Config {
	files, check, claim := ReplicaConfig(s.config), s.volumes.Check, s.claimFiles
	if mark, dataDir, err := s.volumes.Hidden(); err == nil && s.volumes.after == errStays {
		check = func() error { _, _, err := s.volumes.Hidden(); return err }
		files, claim, s.onHiddenFiles = replicaConfigAt(s.config, mark, dataDir), check, true
	}
	s.watchdog.observe(files)
	files.Log = disk.Timed(files.Log, func(took time.Duration) { s.metrics.syncs.Observe(took.Seconds()) })
	for _, directory := range []*disk.Dir{&files.Log, &files.Marks, &files.Checkpoints, &files.Superseded} {
		*directory = disk.Guarded(*directory, check)
	}
	files.Claim = claim
	return files
}

func (s *server) claimFiles() error { return s.claim.check(s.config, s.volumes.Watch) }

// followVolumes ends the server when its files are hidden, and it should stay on them, leave them, or take the new ones.
func (s *server) followVolumes(ctx context.Context) error {
	var wait consensus.ReliefWait
	var spared, needed time.Duration // for how long a majority has served without this replica, or has not
	for tick := 0; ; tick++ {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(volumeInterval):
		}
		if s.replica.Spared() {
			spared, needed = spared+volumeInterval, 0
		} else {
			spared, needed = 0, needed+volumeInterval
		}
		err := s.volumes.Check()
		_, _, unreachable := s.volumes.Hidden()
		switch {
		case errors.Is(err, volumes.ErrChanged):
			return err
		case s.onHiddenFiles:
			s.events.emit(time.Now(), kindHidden, "")
			// The seats take turns, since each one that leaves may be the last that can.
			if spared > time.Duration(s.config.Seat)*time.Second {
				return errMoves
			}
		case !errors.Is(err, volumes.ErrHidden):
			wait = consensus.ReliefWait{}
		case unreachable == nil && (s.claim.used.Load() || needed > movePatience):
			return errStays
		case s.claim.used.Load():
			return errMoves
		// A whole review lies between two looks, so two replicas that are off have heard of each other.
		case tick%int(reviewInterval/volumeInterval) == 0 && wait.Over(s.replica.Relief()):
			if err = s.volumes.Take(); err == nil {
				s.events.emit(time.Now(), kindMoved, "")
				return volumes.ErrChanged
			}
			s.events.emit(time.Now(), kindTrouble, "", "error", err)
		}
	}
}
