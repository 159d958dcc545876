package access

import (
	"errors"
	"net"
	"os"
	"syscall"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
)

// The limit is the whole process's, so this test must not be parallel.
func TestKnownBugIdleClientsKeepTheDescriptorsThatTheStateNeeds(t *testing.T) {
	const allowed = 256
	var before syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &before); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: allowed, Max: before.Max}); err != nil {
		t.Fatal(err)
	}
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &before)
	ctl := New(Config{})
	for range ctl.Limits().Connections {
		socket, err := os.Open(os.DevNull)
		if err != nil {
			t.Fatal(err)
		}
		defer ctl.Enter(socket, new(net.TCPAddr), 0).Close()
	}
	var wrong error
	for files := 0; files < allowed*3/4 && wrong == nil; files++ {
		ctl.review()
		file, err := os.Open(os.DevNull)
		if errors.Is(err, syscall.EMFILE) {
			wrong = err
		}
		defer file.Close()
	}
	knownbug.Shows(t, wrong)
}
