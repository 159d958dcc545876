//go:build clients

package clients

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// If the disk was old, a key behind the candidate's may lead.
func TestACandidateOfNodeIsNotElectedByAKeyFromBeforeABlackout(t *testing.T) {
	g, operate := startLoneReplica(t)
	operate("put", "election/primary/leader", "its key")
	waiter := start(t, exec.Command("node", "node/candidate.mjs", g.Endpoints()[0]))
	await(t, "a second candidate", func() bool { return operate("get", "--prefix", "--count", "election/") == "2" })
	time.Sleep(2 * time.Second) // for its watch to open
	g.Reboot(0)()
	operate("del", "election/primary/leader")
	await(t, "the campaign to end", func() bool { return strings.Contains(waiter.said(), "campaign:") })
	if strings.Contains(waiter.said(), "campaign: elected") {
		t.Error("it was elected")
	}
	t.Log(waiter.said())
}

// startLoneReplica also returns a way to run commands on it. That bears a machine that freezes, by repeating them.
func startLoneReplica(t *testing.T) (*cluster.Group, func(args ...string) string) {
	g, err := cluster.Start(cluster.Options{Binary: keelhaul, Replicas: 1, Parent: t.TempDir(), Logs: t.ArtifactDir()})
	check(t, err)
	t.Cleanup(g.Close)
	awaitServing(t, g)
	return g, func(args ...string) (output string) {
		await(t, "keelhaul "+args[0], func() bool {
			output, err = try(t, keelhaul, append(args, "--endpoints", g.Endpoints()[0])...)
			return err == nil
		})
		return output
	}
}
