//go:build clients

package clients

import (
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
)

// The epoch ends the waiter's watch with an error, and the client then waits for ever to cancel that watch.
func TestKnownBugAnElectionOfNodeHangsAfterANewEpoch(t *testing.T) {
	g, operate := startLoneReplica(t)
	endpoint, backup := g.Endpoints()[0], filepath.Join(t.TempDir(), "backup")
	operate("put", "election/primary/leader", "its key")
	waiter := start(t, exec.Command("node", "node/candidate.mjs", endpoint))
	waits := func() bool { return waiter.running() && !strings.Contains(waiter.said(), "campaign:") }
	await(t, "a second candidate", func() bool { return !waits() || operate("get", "--prefix", "--count", "election/") == "2" })
	time.Sleep(2 * time.Second) // for its watch to open

	operate("backup", backup)
	operate("restore", backup, "--replace")
	operate("del", "election/primary/leader")
	time.Sleep(10 * time.Second)
	var wrong error
	if waits() {
		wrong = errors.New("the leader is gone, and the next candidate is neither elected nor told of an error")
	}
	knownbug.MayShow(t, wrong)
}
