package remote

import (
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
)

// The replica hears nothing until a message is whole, so the gateway takes the link for dead.
func TestKnownBugAWriteThatTakesTwoSecondsToCrossItsLinkFails(t *testing.T) {
	story(t, 1, func(r *rig) {
		g := r.gateway()
		g.inUse().perByte.Store(int64(time.Second / 16_000))
		r.must(do(g, put("k", strings.Repeat("v", 8000))).err)
		knownbug.Shows(t, knownbug.Only(t, do(g, put("k", strings.Repeat("v", 30_000))).err, "has not answered"))
	})
}
