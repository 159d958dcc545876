//go:build controllers

package controllers

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
)

// The first attempt is allowed the time that the write would take on a thin link, which is more than the call has.
func TestKnownBugALargeWriteInPythonNeverLeavesASilentReplica(t *testing.T) {
	t.Parallel()
	s := &scene{T: t, group: startGroup(t, 1, false), language: "python"}
	s.network = startNetwork(t, s.Endpoints()[0])
	silent, moved := -1, false
	s.network.passOnly(func(p packet) bool {
		if silent < 0 {
			silent = p.endpoint
		}
		moved = moved || p.endpoint != silent
		return p.endpoint != silent
	})
	s.connect("client", 8*time.Second).want("put k "+strings.Repeat("x", 600_000)+" 1", "ok", "unknown")
	var wrong error
	if s.network.mend(); !moved {
		wrong = errors.New("it tried only the silent replica")
	}
	knownbug.Shows(t, wrong)
}
