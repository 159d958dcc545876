// Package change takes a group from its members to those that an operator wants, one manifest at a time.
//
// A manifest is first recorded in the group's log, by compare-and-set, once an entry of its predecessor has been sealed. It is
// signed only once a majority has pledged itself to that record. So each number has one manifest, and a majority of a
// manifest has all earlier writes before the next exists.
//
// Each step follows from what the group says, and none from what this process remembers. So a change that was interrupted can
// be run again, from any copy of the authority. The package has no clock or socket, and runs in the simulator too.
package change

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/config/manifest"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Report is what a member says of itself.
type Report struct {
	Group string
	Seat  protocol.Seat
	// Manifest is the text of the one that it obeys, and Lasting says that this would outlive its data and its mark.
	Manifest []byte
	Lasting  bool
	// Ready is set if it has caught up under that manifest and is in the roster, so that its vote counts or could.
	Ready bool
	// Pledge is the proposal for the next manifest to which it has pledged itself.
	Pledge []byte
}

// Record is what the group's state holds, as of a sealed entry.
type Record struct {
	// InForce is the number of that entry's manifest.
	InForce int
	Epoch   uint64
	// Version names the proposal, for replacing it.
	Version, Proposal []byte
}

// RecordIn returns the record in a response to a [pb.NextManifestRequest].
func RecordIn(response *pb.Response) Record {
	r := response.GetNextManifest()
	return Record{int(r.GetInForce()), response.GetHeader().GetEpoch(), r.GetVersion(), r.GetProposal()}
}

// Group is how a change reaches the group and the operator.
type Group interface {
	// Tell gives a manifest to some replicas, and returns the reports of those that answer.
	Tell(m *manifest.Manifest, to []manifest.Member) [protocol.MaxSeats]*Report
	// Record replaces the proposal that has a version, if it is given another, and returns the record as it then is.
	Record(through manifest.Member, version, proposal []byte) (Record, error)
	// Pledge asks some replicas to pledge themselves to a proposal, and returns the reports of those that answer.
	Pledge(proposal []byte, to []manifest.Member) [protocol.MaxSeats]*Report
	// Keep saves a manifest with the authority.
	Keep(m *manifest.Manifest) error
	// Wait lets a moment pass. An error ends the change.
	Wait(reason string) error
}

// Change is one run of a command.
type Change struct {
	Group     Group
	Authority manifest.Authority
	// Latest is the latest manifest that a member is known to have taken.
	Latest *manifest.Manifest
	// Answering, Obeying, Lasting and Ready are from the last reports. The last three are about Latest.
	Answering, Obeying, Lasting, Ready protocol.Seats

	pledges pledges
	turn    int
}

const service = "the group to serve"

// Survey gives the members the latest manifest, and learns of any later one from them.
func (c *Change) Survey() error {
	c.Answering, c.Obeying, c.Lasting, c.Ready = 0, 0, 0, 0
	reports := c.Group.Tell(c.Latest, c.Latest.Members)
	c.pledges = c.pledgesIn(reports)
	for i, report := range reports {
		if report == nil {
			continue
		}
		seat, order := protocol.Seat(i), -c.Latest.Number()
		if theirs, err := manifest.Open(report.Manifest, c.Latest.Group, &c.Authority.Key.PublicKey); err == nil {
			if order = theirs.Compare(c.Latest); order > 0 {
				if err := c.adopt(theirs); err != nil {
					return err
				}
				return c.Survey()
			}
		}
		add := func(set *protocol.Seats, belongs bool) {
			if belongs {
				*set = set.With(seat)
			}
		}
		add(&c.Answering, true)
		add(&c.Obeying, order == 0)
		add(&c.Lasting, order == 0 && report.Lasting)
		add(&c.Ready, order == 0 && report.Ready)
	}
	return nil
}

// adopt keeps a manifest that a member obeys. Signing it again adds its secrets.
func (c *Change) adopt(m *manifest.Manifest) error {
	signed, err := c.Authority.Sign(m)
	if err != nil {
		return err
	}
	c.Latest = signed
	return c.Group.Keep(signed)
}

// Reach returns once the group serves under a manifest that meets a goal, and all members that answer obey it.
func (c *Change) Reach(goal Goal) error {
	if err := goal.check(c.Latest); err != nil {
		return err
	}
	for {
		if done, err := c.step(goal); done || err != nil {
			return err
		}
	}
}

func (c *Change) step(goal Goal) (done bool, err error) {
	if err := c.Survey(); err != nil {
		return false, err
	}
	// The members take turns, in case one cannot reach the others.
	ready := slices.Collect(c.Ready.Each())
	if c.turn++; len(ready) == 0 {
		return false, c.Group.Wait(service)
	}
	through, _ := c.Latest.Member(ready[c.turn%len(ready)])
	record, err := c.Group.Record(through, nil, nil)
	if err != nil || record.InForce != c.Latest.Number() {
		return false, c.Group.Wait(service)
	}
	// What has been recorded or pledged may have been signed, so nothing else can take its number.
	proposal := c.pledges.favourite(record.Proposal)
	next := c.Latest.Proposed(proposal, &c.Authority.Key.PublicKey)
	recorded := next != nil
	if !recorded {
		if next, err = goal.next(c.Latest); err != nil {
			return false, err
		}
	}
	switch awaited := c.awaited(next, recorded); {
	case awaited != "":
		return false, c.Group.Wait(awaited)
	case next == nil:
		return true, nil
	case recorded:
		return false, c.enact(next, proposal)
	}
	next.Epoch = record.Epoch
	if proposal, err = c.Authority.Propose(next); err != nil {
		return false, err
	}
	if _, err := c.Group.Record(through, record.Version, proposal); err != nil {
		return false, c.Group.Wait(service)
	}
	return false, nil
}

// enact signs a manifest. Those who stay hear of it first, since one that leaves stops passing it on.
//
// A manifest that no member takes is dropped, and signed again from the record. If the authority kept it, it could
// outlive that record and its pledges, and later displace a rival under which the group had taken writes.
func (c *Change) enact(next *manifest.Manifest, proposal []byte) error {
	if awaited := c.gatherPledges(proposal); awaited != "" {
		return c.Group.Wait(awaited)
	}
	signed, err := c.Authority.Sign(next)
	if err != nil {
		return err
	}
	reports := c.Group.Tell(signed, signed.Members)
	if !slices.ContainsFunc(reports[:], func(r *Report) bool { return r != nil && bytes.Equal(r.Manifest, signed.Public()) }) {
		return c.Group.Wait("a member to take the manifest")
	}
	for _, member := range c.Latest.Members {
		if !signed.Lists(member.Seat, member.Tenure) {
			c.Group.Tell(signed, []manifest.Member{member})
		}
	}
	return c.adopt(signed)
}

// awaited says what must happen before the next manifest, or before the end if there is none.
// It keeps a change from stopping a group that serves.
func (c *Change) awaited(next *manifest.Manifest, recorded bool) string {
	if next == nil {
		if behind := c.Answering &^ c.Obeying; behind != 0 {
			return Names(behind) + " to take the manifest"
		}
		next = c.Latest
	}
	after := next.Membership()
	if promoted := after.Seats() &^ c.Latest.Membership().Seats(); !recorded && !c.Ready.Includes(promoted) {
		if c.Answering.Includes(promoted) {
			return Names(promoted) + " to catch up"
		}
		return Names(promoted) + " to be started"
	}
	if !after.IsMajority(c.Ready) {
		return fmt.Sprintf("%d of %s to serve, since the group would need so many", after.Majority(), Names(after.Seats()))
	}
	return ""
}

// Names lists seats for an operator.
func Names(seats protocol.Seats) string { return strings.Join(seats.Names(), ", ") }
