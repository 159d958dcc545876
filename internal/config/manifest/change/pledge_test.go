package change

import (
	"regexp"
	"testing"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

func TestAWaitForPledgesNamesEachCause(t *testing.T) {
	asked := protocol.Seats(0).With(1).With(2)
	given := pledges{2: []byte("a rival")}
	if why := given.whyNot(asked.With(0), asked); !regexp.MustCompile(`^r1 must come back; r2 cannot read.*; r3 stay pledged`).MatchString(why) {
		t.Error(why)
	}
}
