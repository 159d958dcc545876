package change

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/keelhaul/keelhaul/internal/config/manifest"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// A lossy epoch can take a record out of the log after its manifest has been signed. So a proposal is signed only once a
// majority of the voters has *pledged* itself to it. A member keeps its pledge beside its keys, and gives one for each
// number. Any two majorities share a member, so no rival is ever signed, and any later command hears of the pledge.

// pledges has the proposal to which each voter is pledged.
type pledges [protocol.MaxSeats][]byte

// pledgesIn leaves out all that is not the authority's proposal to follow the latest manifest.
func (c *Change) pledgesIn(reports [protocol.MaxSeats]*Report) (p pledges) {
	for seat := range c.Latest.Membership().Seats().Each() {
		if report := reports[seat]; report != nil {
			p[seat] = c.Latest.FirstProposal(&c.Authority.Key.PublicKey, report.Pledge)
		}
	}
	return p
}

func (p *pledges) to(proposal []byte) (seats protocol.Seats) {
	for seat, pledge := range p {
		if pledge != nil && bytes.Equal(pledge, proposal) {
			seats = seats.With(protocol.Seat(seat))
		}
	}
	return seats
}

// favourite returns the proposal that has the most pledges, or in a tie the one that the log records.
func (p *pledges) favourite(recorded []byte) []byte {
	best := recorded
	for _, pledge := range p {
		if p.to(pledge).Count() > p.to(best).Count() {
			best = pledge
		}
	}
	return best
}

// gatherPledges asks the voters for their pledges, and says what is awaited if too few give them. It asks nobody
// until a majority has answered the survey, since a rival might else use up pledges that a signed manifest needs.
func (c *Change) gatherPledges(proposal []byte) (awaited string) {
	members := c.Latest.Membership()
	if !members.IsMajority(c.Obeying) {
		return service
	}
	var voters []manifest.Member
	for seat := range (members.Seats() & c.Obeying).Each() {
		voter, _ := c.Latest.Member(seat)
		voters = append(voters, voter)
	}
	given := c.pledgesIn(c.Group.Pledge(proposal, voters))
	if pledged := given.to(proposal); !members.IsMajority(pledged) {
		return fmt.Sprintf("%d of the voters to pledge themselves to the change; %s have not: %s", members.Majority(), Names(members.Seats()&^pledged), given.whyNot(members.Seats()&^pledged, c.Obeying))
	}
	return ""
}

// whyNot says what keeps some voters from the pledge that they were asked for.
func (p *pledges) whyNot(voters, asked protocol.Seats) string {
	var rivals protocol.Seats
	for seat := range voters.Each() {
		if p[seat] != nil {
			rivals = rivals.With(seat)
		}
	}
	var causes []string
	add := func(seats protocol.Seats, cause string) {
		if seats != 0 {
			causes = append(causes, Names(seats)+" "+cause)
		}
	}
	add(voters&^asked, "must come back")
	add(voters&asked&^rivals, "cannot read or write keys/rN.kept, or must be upgraded")
	add(rivals, "stay pledged to another that was cut short; if no voter is away but the dead, delete keys/rN.kept/*.pledge on each that runs")
	return strings.Join(causes, "; ")
}
