package listener

import (
	"net"
	"strings"
	"testing"
	"time"
)

type recorder struct {
	net.Conn
	written strings.Builder
}

func (r *recorder) Write(data []byte) (int, error) { return r.written.Write(data) }

func TestOnlyTheWindowPingIsHeldBackAndNotForEver(t *testing.T) {
	alive, large := windowPingAnswer[:9]+"\x00\x00\x00\x00\x00\x00\x00\x00", strings.Repeat("x", largeWrite)
	var held heldPing
	for _, step := range []struct {
		later      time.Duration
		data, want string
	}{
		{0, windowPingAnswer, ""},
		{0, alive, alive},
		{0, large, windowPingAnswer + large},
		{0, large, large},
		{0, windowPingAnswer, ""},
		{2 * longestHold, "small", windowPingAnswer + "small"},
	} {
		if !held.since.IsZero() {
			held.since = time.Now().Add(-step.later)
		}
		conn := new(recorder)
		if n, err := held.write(conn, []byte(step.data)); n != len(step.data) || err != nil || conn.written.String() != step.want {
			t.Fatalf("%.20q went out as %.40q: %v", step.data, conn.written.String(), err)
		}
	}
}
