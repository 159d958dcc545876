package server

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/manifest/change"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/transport"
)

var errNoMember = errors.New("this replica is no member")

// followManifests passes each new manifest on, and ends the server when one leaves this replica out. A peer that obeys
// another manifest is absent, so the absent are offered this one again and again, and asked for theirs.
func (s *server) followManifests(ctx context.Context) error {
	for s.config.IsMember() {
		seats := ^protocol.Seats(0)
		select {
		case <-ctx.Done():
			return nil
		case <-s.config.ManifestChanged():
		case <-time.After(time.Second):
			view := s.View()
			if seats = view.Absent; view.Members.Manifest() == 0 && view.State == consensus.StateServing {
				continue
			}
		}
		for seat := range seats.Each() {
			s.network.Announce(int(seat))
		}
	}
	return errNoMember
}

func (s *server) reportManifest() change.Report {
	view, latest := s.View(), s.config.Manifest()
	admitted := view.State == consensus.StateServing || view.State == consensus.StateStandby
	return change.Report{
		Group: latest.Group, Seat: protocol.Seat(s.config.Seat), Manifest: latest.Public(), Lasting: s.config.ManifestLasts(),
		Ready: admitted && !view.Stalled.Has(protocol.Seat(s.config.Seat)) && view.Members == latest.Membership() && !s.overslept(time.Now()),
	}
}

// standAside waits while the replica is no member. Its client port is closed, so that clients
// go elsewhere, and its peer port only exchanges manifests.
func standAside(ctx context.Context, c *config.Config, progress func(needs uint64)) error {
	if c.IsMember() {
		return nil
	}
	listener, err := net.Listen("tcp", c.Listen.Peer)
	if err != nil {
		return err
	}
	network, err := transport.Start(listener, c.PeerConfig(), nil)
	if err != nil {
		return err
	}
	defer network.Close()
	var settled bool
	return standBy(ctx, c, progress, func(c *config.Config) (state, reason string) {
		if state, reason = reasonToStandAside(c); state != stateRemoved {
			return state, reason
		}
		if !settled {
			if err := setLogAside(c); err != nil {
				return state, reason + "; keep its files, which may hold a last copy, until it can set them aside: " + err.Error()
			}
			settled = true
		}
		if histories, err := replica.Histories(ReplicaConfig(c).Superseded); err != nil || len(histories) > 0 {
			reason += ", and holds writes that the group may lack, so first run `keelhaul export`"
		}
		return state, reason + "; stop it, and delete its files"
	})
}

const stateRemoved = "removed"

func setLogAside(c *config.Config) error {
	files, watch := ReplicaConfig(c), watchVolumes(c)
	defer watch.Close()
	files.Claim = func() error { return new(claim).check(c, watch) }
	return replica.SetLogAside(files, c.Manifest().Epoch)
}

func reasonToStandAside(c *config.Config) (state, reason string) {
	switch c.ReviewManifest(); {
	case c.IsMember():
		return "", ""
	case c.ManifestLost():
		return "unlisted", "every copy of its manifest is damaged or cannot be read; it waits for a peer's, or for keys/" + c.Name + "/manifest from the authority's directory"
	case c.Removed():
		return stateRemoved, "it has been removed from its group"
	}
	return "unlisted", "it waits for `keelhaul member add " + c.Name + "`, and for a member to reach its peer port"
}
