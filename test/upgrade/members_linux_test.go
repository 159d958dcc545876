package upgrade

import (
	"context"
	"os"
	"os/exec"
	"testing"
)

func TestAnEarlierReleasesGroupChangesItsMembers(t *testing.T) { eachFormat(t, changeMembers) }

func changeMembers(t *testing.T, version int) {
	g, before := unpack(t, version, 3)
	g.start()
	g.agree()
	add := exec.CommandContext(t.Context(), g.program, "member", "add", "r4", "--dir", g.dir)
	must(0, add.Start())
	eventually(t, func(context.Context) error {
		_, err := os.Stat(g.path("r4.toml"))
		return err
	})
	g.size++
	g.startReplica(3)
	g.agree()
	must(0, add.Wait())
	g.command("member evict r4 --dir .")
	g.size--
	g.agree()
	g.checkEpochs(before, false)
	g.checkState(before)
}
