package server

import (
	"errors"
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/internal/core"
)

// Status is a replica's own view, as GET /status gives it.
type Status struct {
	Name          string `json:"name"`
	State         string `json:"state"`
	Leader        string `json:"leader"`
	Epoch         uint64 `json:"epoch"`
	Index         uint64 `json:"index"`
	Position      uint64 `json:"position"`
	Digest        string `json:"digest"`
	LeaderChanges uint64 `json:"leader_changes"`
	Resets        uint64 `json:"resets"`
	RepairBytes   uint64 `json:"repair_bytes"`
	// Absent names the replicas that this one does not hear. In doubt they are
	// those that it waits for.
	Absent []string `json:"absent,omitempty"`
	// Reason says why a request would not be served.
	Reason string `json:"reason,omitempty"`
	*Detail
}

// publish makes the core's view known to the other goroutines.
func (s *server) publish(view core.View) {
	m, now := s.metrics, time.Now()
	s.view.Store(&view)
	s.story.observe(now, &view, m.repairBytes.Load())
	if view.Leader != (core.Ballot{}) && view.Leader != m.leader {
		if m.leader != (core.Ballot{}) {
			m.leaderChanges.Add(1)
		}
		m.leader = view.Leader
		s.story.tell(now, kindLeader, "", "leader", view.Leader.Seat, "ballot", view.Leader)
	}
	if view.State == core.StateResetting && m.epoch == 0 {
		m.epoch = 1 // it came too late to see the old epoch, but not to see it end
	}
	if epoch := view.Confirmed.Epoch; epoch > m.epoch {
		if m.epoch != 0 {
			m.resets.Add(1)
			s.story.tell(now, kindEpoch, fmt.Sprint("epoch ", epoch), "index", view.Confirmed.Index)
		}
		m.epoch = epoch
	}
}

func (s *server) status(detailed bool) Status {
	view, m := s.view.Load(), s.metrics
	// A replica that says that it serves must not show a root that the others may yet outvote.
	stamp := view.Applied
	if view.State == core.StateServing {
		stamp = view.Confirmed
	}
	status := Status{
		Name: s.config.Name, State: string(view.State), Absent: view.Absent.Names(),
		Epoch: stamp.Epoch, Index: stamp.Index, Position: stamp.Position, Digest: stamp.Root.String(),
		LeaderChanges: m.leaderChanges.Load(), Resets: m.resets.Load(), RepairBytes: m.repairBytes.Load(),
	}
	if view.Leader != (core.Ballot{}) {
		status.Leader = view.Leader.Seat.String()
	}
	if err := s.ready(); err != nil {
		status.Reason = err.Error()
	}
	if detailed {
		status.Detail = s.detail()
	}
	return status
}

// ready is stricter than the front, which must go on taking a restore's own requests.
func (s *server) ready() error {
	err := s.front.Ready()
	if err == nil && s.view.Load().Restoring {
		return errors.New("a restore is under way")
	}
	return err
}
