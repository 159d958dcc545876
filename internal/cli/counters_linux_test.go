package cli

import (
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
)

func TestACounterDoesNotGoBackInAGroupThatWasRestoredFromALaterBackup(t *testing.T) {
	startGroup(t)
	t.Chdir(t.TempDir())
	for _, line := range []string{"put meter/7 50", "backup early", "add meter/7 10 --producer batch --sequence 1", "producer retire batch", "backup late"} {
		expect(t, line, "[^e].*")
	}
	report := strings.Fields(expect(t, "restore late --check", "intact.*"))
	move := " --replace --from-group " + report[len(report)-1]
	g := startGroup(t)
	g.Set(nativetest.Faults{Instead: finishing{g.Backend}})
	expect(t, "restore late"+move, "(?s).*restored.*")
	expect(t, "restore early --prefix meter/"+move, "error: nothing was changed.* restored from a later backup.*")
	expect(t, "put meter/7 0", "OK.*")
	expect(t, "restore late --prefix meter/"+move, "created 0 keys, changed 1 and deleted 0")
}
