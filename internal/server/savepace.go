package server

import (
	"math/rand/v2"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/replica"
)

const (
	// Bytes a second at which checkpoints are written.
	minSaveRate, briskSaveRate, maxSaveRate = 16 << 20, 64 << 20, 512 << 20
	// A save should be done by the time this share of the next one's log has come,
	// and within saveTime. The later it is done, the more a restart has to replay.
	saveShare = 0.6
	saveTime  = 6 * time.Second
)

// savePace writes checkpoints no faster than they need be, to leave the disk to the log.
type savePace struct{ began time.Time }

// pause returns how long after the start of some work the next may begin.
func (p *savePace) pause(work replica.Work, view *consensus.View, seats int, now time.Time) time.Duration {
	if work.Unsaved == 0 {
		p.began = now
	}
	// The closer the next checkpoint is to being due, the faster this one may go.
	rate := min(briskSaveRate*(1+4*view.Backlog*view.Backlog), maxSaveRate)
	spent := now.Sub(p.began).Abs().Seconds()
	left := saveTime.Seconds() - spent
	if view.Backlog > 0 {
		left = min(left, spent*(saveShare/view.Backlog-1))
	}
	switch {
	case view.State != consensus.StateServing:
		rate = maxSaveRate
	case work.Pressed:
		rate *= 4
	case (view.Willing | view.Absent).Count() < seats: // one that is healing needs it
	case left > 0:
		rate = min(rate, max(float64(work.Unsaved)/left, minSaveRate))
	}
	// Replicas that share a disk must not fall into step.
	return time.Duration(float64(work.Written) / rate * (0.5 + rand.Float64()) * float64(time.Second))
}
