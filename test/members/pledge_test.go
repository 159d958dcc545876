package members

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/server/members"
)

// The log has no record of the first change, as after an epoch that lost it. Its manifest may have been signed all the same.
func TestAPledgeOutlivesTheDataAndKeepsARivalOut(t *testing.T) {
	g := start(t, cluster.Options{Replicas: 5})
	authority := must(config.OpenAuthority(g.moveAway(g.voters...)))
	maker, founding, err := authority.Manifests()
	must(0, err)
	command, pledgers := members.Group{Authority: authority, Context: t.Context(), Out: io.Discard}, founding.Members[:3]
	first, rival := must(maker.Propose(founding.Remove(4, false))), must(maker.Propose(founding.Remove(3, false)))
	offer := func(proposal, want []byte) {
		g.eventually(func() error {
			reports := command.Pledge(proposal, pledgers)
			for _, member := range pledgers {
				if report := reports[member.Seat]; report == nil {
					return fmt.Errorf("%v does not answer", member.Seat)
				} else if !bytes.Equal(report.Pledge, want) {
					t.Fatalf("%v is pledged to %q", member.Seat, report.Pledge)
				}
			}
			return nil
		})
	}
	offer(bytes.ToUpper(first), nil)
	offer(first, first)
	for _, member := range pledgers {
		g.wipe(int(member.Seat))()
		g.settle()
	}
	offer(rival, first)

	g.drop(4)
	g.remove(3)
	g.await(4, "removed")
}
