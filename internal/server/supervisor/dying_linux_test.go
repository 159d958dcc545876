package supervisor

import (
	"context"
	"os"
	"os/exec"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

// The predecessor is a child that has exited and is not reaped yet. Its lock lasts while the test has the file too.
func TestAStartWaitsForAPredecessorForAsLongAsThatIsExiting(t *testing.T) {
	directory, err := os.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer directory.Close()
	predecessor := exec.Command("flock", "3")
	predecessor.ExtraFiles = []*os.File{directory}
	if err := predecessor.Start(); err != nil {
		t.Skip("it needs util-linux: ", err)
	}
	defer predecessor.Wait()
	eventually(t, "its exit", func() bool {
		return unix.Waitid(unix.P_PID, predecessor.Process.Pid, new(unix.Siginfo), unix.WEXITED|unix.WNOWAIT, nil) == nil
	})
	if locks, _ := os.ReadFile("/proc/locks"); len(locks) == 0 {
		t.Skip("this kernel lists no locks")
	}
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		defer time.AfterFunc(time.Minute, func() { unix.Flock(int(directory.Fd()), unix.LOCK_UN) }).Stop()
		if err := Exclusively(t.Context(), directory.Name(), nil, func(context.Context) error { return nil }); err != nil || time.Since(began) < time.Minute {
			t.Error(err, "after", time.Since(began))
		}
	})
}
