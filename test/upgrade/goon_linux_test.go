package upgrade

import (
	"context"
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

func TestAnEarlierReleasesAuthorityOrdersItsGroupToGoOn(t *testing.T) { eachFormat(t, goOn) }

func goOn(t *testing.T, version int) {
	g, before := unpack(t, version, 3)
	g.reboot()
	g.startReplica(0)
	g.startReplica(1)
	eventually(t, func(context.Context) error {
		if s := cluster.ReadStatus(g.endpoint(0)); s.State != "doubt" {
			return fmt.Errorf("r1 is %s", s.State)
		}
		return nil
	})
	g.command("go-on --dead r3 --dir .")
	g.startReplica(2)
	g.agree()
	g.checkEpochs(before, true)
	g.checkState(before)
}
