package cli

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/base/slow"
)

// delegatedGroup makes a control group as a service manager would, and in the end kills what is left in it.
func delegatedGroup(t *testing.T) *os.File {
	own := ownControlGroup()
	if own == "" || exec.Command("setpriv", "--bounding-set=-kill", "setpriv", "--reuid=65534", "true").Run() != nil {
		t.Skip("it takes root, setpriv and control groups")
	}
	folder, err := os.MkdirTemp(own, "keelhaul-test-")
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() {
		pen(folder).kill()
		for began := time.Now(); os.Remove(folder) != nil && time.Since(began) < 10*time.Second; time.Sleep(10 * time.Millisecond) {
			left, _ := filepath.Glob(folder + "/keelhaul-lock-*")
			for _, inner := range left {
				os.Remove(inner)
			}
		}
	})
	if _, err := os.Stat(folder + "/cgroup.kill"); err != nil || unix.Setxattr(folder, "user.delegate", []byte("1"), 0) != nil {
		t.Skip("it takes Linux 5.14")
	}
	group, err := os.Open(folder)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { group.Close() })
	return group
}

// lockIn starts `keelhaul lock` there without the right to signal other users, and returns the two numbers that its script prints.
func lockIn(t *testing.T, group *os.File, script string) (lock *exec.Cmd, guard, step int) {
	lock = exec.Command("setpriv", "--bounding-set=-kill", os.Args[0], "lock", "--ttl=1m", "--timeout=1m", t.Name(), "--", "sh", "-c", script)
	lock.SysProcAttr = &syscall.SysProcAttr{Setsid: true, UseCgroupFD: true, CgroupFD: int(group.Fd())}
	out, err := lock.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	} else if err := lock.Start(); err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { lock.Process.Kill(); lock.Wait() })
	if _, err := fmt.Fscanln(out, &guard, &step); err != nil {
		t.Fatal(err)
	}
	return lock, guard, step
}

func hasPen(group *os.File) bool {
	pens, _ := filepath.Glob(group.Name() + "/keelhaul-lock-*")
	return len(pens) > 0
}

func TestLockInADelegatedGroupStopsAStepThatItCannotSignalOrSee(t *testing.T) {
	slow.Test(t)
	startGroup(t)
	const ofAnotherUser = `setpriv --reuid=65534 setsid sh -c "echo $PPID \$\$; exec sleep 600" & wait`
	for name, c := range map[string]struct {
		script, hidden string
		killsGuard     bool
	}{
		"another user's":               {script: ofAnotherUser},
		"another user's, guard killed": {script: ofAnotherUser, killsGuard: true},
		"hidden":                       {script: `setsid sleep 600 & echo $PPID $!; wait`, hidden: "1"},
	} {
		t.Run(name, func(t *testing.T) {
			group := delegatedGroup(t)
			t.Setenv(hideProcesses, c.hidden)
			lock, guard, step := lockIn(t, group, c.script)
			if c.killsGuard {
				syscall.Kill(guard, syscall.SIGKILL)
			} else {
				lock.Process.Kill()
			}
			for began := time.Now(); syscall.Kill(step, 0) == nil || hasPen(group); time.Sleep(10 * time.Millisecond) {
				if time.Since(began) > 20*time.Second {
					t.Fatal("the step is still at work, or its control group is left")
				}
			}
		})
	}
}

func TestLockInADelegatedGroupGivesBackWhatItsCommandLeaves(t *testing.T) {
	slow.Test(t)
	startGroup(t)
	group := delegatedGroup(t)
	lock, _, daemon := lockIn(t, group, `setsid sleep 600 >/dev/null & echo $PPID $!`)
	if err := lock.Wait(); err != nil || syscall.Kill(daemon, 0) != nil || hasPen(group) {
		t.Error("the daemon has ended, or its control group is left:", err)
	}
}
