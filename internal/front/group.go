package front

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/keelhaul/keelhaul/internal/backend"
	"github.com/keelhaul/keelhaul/internal/core"
)

// This file is the rest of [backend.Backend]: what the APIs may ask of a replica besides Submit.

// Follow implements [backend.Backend].
func (f *Front) Follow(follow func([]byte)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.followers = append(slices.Clip(f.followers), follow)
}

// Present implements [backend.Backend].
func (f *Front) Present(data []byte) {
	var presented core.Presented
	if core.Decode(data, &presented.Seal) == nil {
		f.host.Offer(presented)
	}
}

// Ready implements [backend.Backend].
func (f *Front) Ready() error {
	view := f.host.View()
	switch {
	case view.State == core.StateDoubt:
		return fmt.Errorf("in doubt: a confirmed write may be only on replicas that are absent; waiting for one of %v", view.Absent)
	case view.State == core.StateIsolated:
		return fmt.Errorf("isolated: no majority is within reach; %v cannot be heard", view.Absent)
	case f.stalled(view):
		return fmt.Errorf("the disks of %v are full or failing, so no majority can write", view.Stalled)
	case view.Leader == core.Ballot{} || view.State == core.StateResetting:
		return fmt.Errorf("%s: there is no leader", view.State)
	case view.Willing.Count() <= len(f.config.Replicas)/2:
		return fmt.Errorf("%s: no majority has caught up yet", view.State)
	}
	return f.gate.Ready()
}

// stalled reports whether it is for want of disks that there is no leader.
func (f *Front) stalled(view *core.View) bool {
	return view.Leader == core.Ballot{} && view.Stalled != 0 && (view.Stalled|view.Absent).Count() > len(f.config.Replicas)/2
}

// Group implements [backend.Backend].
func (f *Front) Group() backend.Group {
	c := f.config
	group := backend.Group{ID: binary.BigEndian.Uint64(c.Group[:]), Self: c.Seat, Leader: -1}
	for seat := range c.Replicas {
		member := c.Current(seat)
		group.Members = append(group.Members, backend.Member{Name: member.Name, ClientURL: c.ClientURL(seat), PeerURL: "https://" + member.Peer})
	}
	if leader := f.host.View().Leader; leader != (core.Ballot{}) {
		group.Leader = int(leader.Seat)
	}
	return group
}
