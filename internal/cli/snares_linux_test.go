package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
)

// armed counts the tripwires that a process holds.
func armed(pid int) (wires int) {
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fdinfo/*", pid))
	for _, file := range files {
		info, _ := os.ReadFile(file)
		if fields := strings.Fields(string(info)); len(fields) > 3 {
			if flags, _ := strconv.ParseInt(fields[3], 8, 64); flags&syscall.O_ASYNC != 0 {
				wires++
			}
		}
	}
	return wires / 2
}

// ends reports whether a process does so within 20 s. A paused parent leaves it a zombie.
func ends(pid int) bool {
	for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(10 * time.Millisecond) {
		if stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)); syscall.Kill(pid, 0) != nil || strings.Contains(string(stat), ") Z ") {
			return true
		}
	}
	return false
}

func TestLockLeavesNoStepAtWorkThoughNeitherOfItsProcessesCanAct(t *testing.T) {
	slow.Test(t)
	startGroup(t)
	for name, c := range map[string]struct {
		launcher, ttl string
		wires         int
		then          syscall.Signal
	}{
		"killed, with a step in its own session": {"setsid", "--ttl=1m", 3, syscall.SIGKILL},
		"paused":                                 {"", "--ttl=10s", 0, syscall.SIGSTOP},
		"paused, with a step in its own session": {"setsid", "--ttl=10s", 3, syscall.SIGSTOP},
	} {
		t.Run(name, func(t *testing.T) {
			lock, out := startLock(t, c.launcher+` sh -c "trap '' TERM HUP; echo $PPID \$\$; exec sleep 60" & wait`, nil, c.ttl)
			var guard, step int
			if _, err := fmt.Fscanln(out, &guard, &step); err != nil {
				t.Fatal(err)
			}
			for began := time.Now(); armed(guard) < c.wires && time.Since(began) < 10*time.Second; {
				time.Sleep(10 * time.Millisecond)
			}
			for _, signal := range []syscall.Signal{syscall.SIGSTOP, c.then} {
				syscall.Kill(guard, signal)
				syscall.Kill(lock.Process.Pid, signal)
			}
			if !ends(step) {
				syscall.Kill(step, syscall.SIGKILL)
				syscall.Kill(guard, syscall.SIGKILL)
				t.Error("the step is still at work")
			}
		})
	}
}

// The guard cannot find the step, so it is still there at the deadline.
func TestLockEndsAStepThatIsNotListedByTheDeadlineAndExitsAsItsCommandDid(t *testing.T) {
	slow.Test(t)
	startGroup(t)
	t.Setenv(hideProcesses, "1")
	lock, out := startLock(t, `sleep 60 & exit 7`, nil, "--ttl=10s")
	if _, err := io.ReadAll(out); err != nil {
		t.Fatal("the step is still at work:", err)
	}
	if lock.Wait(); lock.ProcessState.ExitCode() != 7 {
		t.Error("the command exited with 7, and the lock with", lock.ProcessState)
	}
}
