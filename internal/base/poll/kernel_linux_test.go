package poll

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyBBRIsReplaced(t *testing.T) {
	fd := must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0))
	defer unix.Close(fd)
	for _, before := range []string{"reno", "bbr"} {
		if err := unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, before); err != nil {
			t.Skip(before, err)
		}
		avoidPacing(fd)
		if after := must(unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)); (after != before) != (before == "bbr") {
			t.Errorf("%s became %s", before, after)
		}
	}
}
