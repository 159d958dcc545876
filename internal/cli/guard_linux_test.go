package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/base/slow"
)

// startLock runs `keelhaul lock` on a script, in a session of its own, and returns what the script prints.
func startLock(t *testing.T, script string, terminal *os.File, flags ...string) (*exec.Cmd, *bufio.Reader) {
	out, in, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer in.Close()
	t.Cleanup(func() { out.Close() })
	out.SetReadDeadline(time.Now().Add(30 * time.Second))
	args := slices.Concat([]string{"lock", "--ttl=1m", "--timeout=1m"}, flags, []string{t.Name(), "--", "sh", "-c", script})
	lock := exec.Command(os.Args[0], args...)
	lock.Stdout, lock.SysProcAttr = in, &syscall.SysProcAttr{Setsid: true, Setctty: terminal != nil}
	if terminal != nil {
		lock.Stdin = terminal
	}
	if err := lock.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { lock.Process.Kill(); lock.Wait() })
	return lock, bufio.NewReader(out)
}

func TestLockLeavesNoStepOfItsCommandAtWork(t *testing.T) {
	slow.Test(t)
	startGroup(t)
	// The step is an orphan in a session of its own, and ignores SIGTERM. It holds the output open while it lives.
	const script = `trap 'exit 0' TERM; (setsid sh -c "trap '' TERM; echo $PPID \$\$; exec sleep 60" &); sleep 60 & wait`
	for name, end := range map[string]func(lock, guard int){
		"terminated":       func(lock, _ int) { syscall.Kill(lock, syscall.SIGTERM) },
		"killed":           func(lock, _ int) { syscall.Kill(lock, syscall.SIGKILL) },
		"its group killed": func(lock, _ int) { syscall.Kill(-lock, syscall.SIGKILL) },
		"its guard killed": func(_, guard int) { syscall.Kill(guard, syscall.SIGKILL) },
		"its guard quits":  func(_, guard int) { syscall.Kill(guard, syscall.SIGQUIT) },
	} {
		t.Run(name, func(t *testing.T) {
			lock, out := startLock(t, script, nil)
			var guard, step int
			if _, err := fmt.Fscanln(out, &guard, &step); err != nil {
				t.Fatal(err)
			}
			for group, _ := syscall.Getpgid(guard); group != guard && group > 0; group, _ = syscall.Getpgid(guard) {
				time.Sleep(time.Millisecond)
			}
			end(lock.Process.Pid, guard)
			if err := lock.Wait(); name == "terminated" && err != nil {
				t.Errorf("the command exited with 0, and the lock with %v", err)
			}
			if lock.ProcessState.Exited() && syscall.Kill(step, 0) == nil {
				t.Error("the lock was released while the step was at work")
			}
			if _, err := io.ReadAll(out); err != nil {
				syscall.Kill(step, syscall.SIGKILL)
				t.Error("the step is still at work:", err)
			}
		})
	}
}

// killBoth kills `keelhaul lock` and its guard before either can act, and reports a step that outlives them.
func killBoth(t *testing.T, launcher string, terminal *os.File, patience time.Duration) error {
	lock, out := startLock(t, launcher+` sh -c "trap '' TERM HUP; echo $PPID \$\$; exec sleep 60" & wait`, terminal)
	var guard, step int
	if _, err := fmt.Fscanln(out, &guard, &step); err != nil {
		t.Fatal(err)
	}
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		syscall.Kill(guard, signal)
		syscall.Kill(lock.Process.Pid, signal)
	}
	gone := make(chan error, 1)
	go func() { _, err := io.ReadAll(out); gone <- err }()
	select {
	case err := <-gone:
		return err
	case <-time.After(patience):
		syscall.Kill(step, syscall.SIGKILL)
		return errors.New("the step is still at work")
	}
}

func TestLockLeavesNoStepAtWorkThoughItsGuardIsKilledToo(t *testing.T) {
	startGroup(t)
	for _, atTerminal := range []bool{false, true} {
		t.Run(fmt.Sprint("at a terminal: ", atTerminal), func(t *testing.T) {
			var terminal *os.File
			if atTerminal {
				_, terminal = openTerminal(t)
			}
			if err := killBoth(t, "", terminal, 20*time.Second); err != nil {
				t.Error(err)
			}
		})
	}
}

// The guard is stopped first, so that it has no look between the step's leaving and its own death.
func TestKnownBugAStepThatHasJustLeftItsGroupOutlivesALockAndItsGuard(t *testing.T) {
	startGroup(t)
	knownbug.Shows(t, killBoth(t, "kill -STOP $PPID; setsid", nil, time.Second))
}

// Root without the right to signal others stands in for a user whose command calls sudo.
func TestKnownBugAStepOfAnotherUserOutlivesALock(t *testing.T) {
	slow.Test(t)
	if exec.Command("setpriv", "--bounding-set=-kill", "setpriv", "--reuid=65534", "true").Run() != nil {
		t.Skip("it takes root, and setpriv")
	}
	startGroup(t)
	input, hold, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer input.Close()
	defer hold.Close() // which ends the step
	lock := exec.Command("setpriv", "--bounding-set=-kill", os.Args[0], "lock", "--ttl=1m", "--timeout=1m", t.Name(), "--",
		"setpriv", "--reuid=65534", "sh", "-c", "echo $$; read line")
	lock.Stdin, lock.SysProcAttr = input, &syscall.SysProcAttr{Setsid: true}
	out, err := lock.StdoutPipe()
	if err = errors.Join(err, lock.Start()); err != nil {
		t.Fatal(err)
	}
	defer lock.Wait()
	defer lock.Process.Kill()
	var step int
	if _, err := fmt.Fscanln(out, &step); err != nil {
		t.Fatal(err)
	}
	lock.Process.Kill()
	var wrong error
	if time.Sleep(killAfter + time.Second); syscall.Kill(step, 0) == nil {
		wrong = errors.New("the step is still at work")
	}
	knownbug.MayShow(t, wrong)
}

// hideProcesses stands in for a /proc that does not show the command, in the processes that a test starts.
const hideProcesses = "KEELHAUL_TEST_HIDE_PROCESSES"

func init() {
	if os.Getenv(hideProcesses) != "" {
		processes = os.DevNull
	}
}

// outlivesBlindLock kills a `keelhaul lock` that sees no processes, and reports the one that its script names if that lives on.
func outlivesBlindLock(t *testing.T, script string, patience time.Duration) error {
	startGroup(t)
	t.Setenv(hideProcesses, "1")
	lock, out := startLock(t, script, nil)
	var step int
	if _, err := fmt.Fscanln(out, &step); err != nil {
		t.Fatal(err)
	}
	lock.Process.Kill()
	for began := time.Now(); syscall.Kill(step, 0) == nil; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > patience {
			syscall.Kill(step, syscall.SIGKILL)
			return errors.New("it is still at work")
		}
	}
	return nil
}

func TestLockStopsACommandThatIsNotListed(t *testing.T) {
	if err := outlivesBlindLock(t, `trap '' TERM; echo $$; exec sleep 60`, 20*time.Second); err != nil {
		t.Error(err)
	}
}

// These prefixes give a command a /proc of its own, one that hides what is not dumpable, and that of an outer PID namespace.
const (
	ownProc    = `unshare --map-root-user --pid --kill-child --mount-proc `
	hidingProc = ownProc + `sh -c 'mount -o remount,hidepid=ptraceable /proc && exec "$@"' - `
	outerProc  = `unshare --pid --kill-child `
)

// callLock runs a bash script behind such prefixes and without privileges. It gets `keelhaul lock` as $lock, and
// in $dir a shell that is not dumpable. Its input stays open. callLock wants two lines of it, the second in time.
func callLock(t *testing.T, prefix, script, want string, patience time.Duration) error {
	prefix += `setpriv --bounding-set=-all `
	if _, all := children(); !all || exec.Command("sh", "-c", prefix+"grep -q NSpid /proc/self/status").Run() != nil {
		t.Skip("it takes user namespaces, setpriv, and a /proc that names children")
	}
	startGroup(t)
	dir := t.TempDir()
	caller := exec.Command("sh", "-c", "exec "+prefix+`bash -c "$0"`, `cp /bin/sh "$dir"; chmod 111 "$dir/sh"; `+script)
	caller.Env = append(os.Environ(), "dir="+dir, "lock="+os.Args[0]+" lock --ttl=1m --timeout=1m name --")
	caller.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	_, err := caller.StdinPipe()
	out, failure := caller.StdoutPipe()
	if err = errors.Join(err, failure, caller.Start()); err != nil {
		t.Fatal(err)
	}
	defer caller.Wait()
	defer caller.Process.Kill()
	lines := bufio.NewReader(out)
	out.(*os.File).SetReadDeadline(time.Now().Add(time.Minute))
	if line, err := lines.ReadString('\n'); line != "started\n" {
		t.Fatalf("read %q, %v", line, err)
	}
	out.(*os.File).SetReadDeadline(time.Now().Add(patience))
	if line, err := lines.ReadString('\n'); line != want+"\n" {
		return errors.Join(fmt.Errorf("read %q, want %q", line, want), err)
	}
	return nil
}

// stopsOnlyItsSteps has a step, two levels below the command, signal the guard. The output goes to a child
// that `keelhaul lock` inherits, which ends only after it.
func stopsOnlyItsSteps(t *testing.T, prefix, signal string, patience time.Duration) error {
	return callLock(t, prefix, `exec 7<&0 8>&1
		job='trap "" TERM; (read line <&7 & echo $! >"$dir/step"; echo started >&8; kill -`+signal+` $PPID; wait) & wait'
		echo $($lock "$dir/sh" -c "$job" > >(cat && echo spared); kill -0 $(<"$dir/step") && echo released too early)`,
		"spared", patience)
}

func TestLockStopsAllItsStepsAndNothingElseWhateverProcShows(t *testing.T) {
	slow.Test(t)
	for name, prefix := range map[string]string{"its own": ownProc, "hiding": hidingProc, "an outer one": ownProc + outerProc} {
		t.Run(name+", guard stopped", func(t *testing.T) {
			if err := stopsOnlyItsSteps(t, prefix, "TERM", 20*time.Second); err != nil {
				t.Error(err)
			}
		})
		t.Run(name+", guard killed", func(t *testing.T) {
			if err := stopsOnlyItsSteps(t, prefix, "KILL", 20*time.Second); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestKnownBugAStepThatIsNotListedOutlivesALock(t *testing.T) {
	slow.Test(t)
	t.Run("a stand-in that names no children", func(t *testing.T) {
		knownbug.Shows(t, outlivesBlindLock(t, `sleep 600 & echo $!; wait`, killAfter+time.Second))
	})
	t.Run("an outer one that is also hiding", func(t *testing.T) {
		knownbug.Shows(t, stopsOnlyItsSteps(t, hidingProc+outerProc, "TERM", killAfter+time.Second))
	})
}

func TestKnownBugALockWhoseGuardDiesStopsAnOrphanOfAnInheritedChild(t *testing.T) {
	knownbug.Shows(t, callLock(t, ownProc, `echo started
		job='echo; until [ -s "$dir/orphan" ]; do sleep 0.01; done; kill -KILL $PPID'
		$lock sh -c "$job" > >(read; echo $(sleep 600 >/dev/null & echo $!) >"$dir/orphan")
		kill -0 $(<"$dir/orphan") && echo spared || echo stopped`, "spared", 20*time.Second))
}

// A step may have thousands of threads. Here one of them names a child that nothing else does, to tell if it was asked.
func TestGuardAsksOnlyItsOwnThreadsForChildren(t *testing.T) {
	self, dir := os.Getpid(), t.TempDir()
	command, step, hidden, telltale := self+1, self+2, self+3, self+4
	proc := fstest.MapFS{}
	for pid, parent := range map[int]int{command: self, step: command} {
		proc[fmt.Sprint(pid, "/stat")] = &fstest.MapFile{Data: fmt.Appendf(nil, "%d (sh) S %d", pid, parent)}
	}
	for pid, child := range map[int]int{self: hidden, command: telltale, step: telltale, hidden: telltale} {
		proc[fmt.Sprintf("%d/task/%[1]d/children", pid)] = &fstest.MapFile{Data: fmt.Append(nil, child)}
	}
	if err := errors.Join(os.CopyFS(dir, proc), os.Symlink(fmt.Sprint(self), filepath.Join(dir, "self"))); err != nil {
		t.Fatal(err)
	}
	defer func(was string) { processes = was }(processes)
	processes = dir + "/"
	if got, want := parents(), map[int]int{command: self, step: command, hidden: self}; !maps.Equal(got, want) {
		t.Errorf("found %v, want %v", got, want)
	}
}

// killsLate stops steps that ignore SIGTERM, and reports if the last outlives the margin of a lock with a TTL of 3 s.
// Each look for them takes some time, and finds only the first that is left.
func killsLate(t *testing.T, steps int, look time.Duration) error {
	var pids []int
	for range steps {
		step := exec.Command("sh", "-c", `trap '' TERM; echo; exec sleep 600`)
		out, err := step.StdoutPipe()
		if err = errors.Join(err, step.Start()); err != nil {
			t.Fatal(err)
		}
		defer step.Process.Release()
		defer out.Close()
		out.Read(make([]byte, 1))
		pids = append(pids, step.Process.Pid)
	}
	const margin = 3 * time.Second / 20
	deadline, lastSeen := sharedClock()+time.Second, time.Duration(0)
	stopDescendants("", func() map[int]int {
		for time.Sleep(look); len(pids) > 0; pids = pids[1:] {
			if ended, _ := syscall.Wait4(pids[0], nil, syscall.WNOHANG, nil); ended == 0 {
				lastSeen = sharedClock()
				return map[int]int{pids[0]: os.Getpid()}
			}
		}
		return nil
	}, func() bool { return len(pids) == 0 }, deadline)
	if late := lastSeen - deadline; late > margin {
		return fmt.Errorf("a step was at work %v after the deadline", late)
	}
	return nil
}

// A busy machine only makes the kill later.
func TestKnownBugAGuardKillsLate(t *testing.T) {
	slow.Test(t)
	t.Run("a slow look", func(t *testing.T) { knownbug.Shows(t, killsLate(t, 1, 300*time.Millisecond)) })
	t.Run("a chain of hidden steps", func(t *testing.T) { knownbug.Shows(t, killsLate(t, 12, 0)) })
}

func openTerminal(t *testing.T) (keyboard, terminal *os.File) {
	keyboard, err := os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0)
	if err != nil {
		t.Skip("there are no terminals:", err)
	}
	t.Cleanup(func() { keyboard.Close() })
	unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0)
	number, _ := unix.IoctlGetInt(int(keyboard.Fd()), unix.TIOCGPTN)
	terminal, err = os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|syscall.O_NOCTTY, 0)
	if err != nil {
		t.Skip("there are no terminals:", err)
	}
	t.Cleanup(func() { terminal.Close() })
	return keyboard, terminal
}

func TestLockLetsItsCommandReadTheTerminal(t *testing.T) {
	startGroup(t)
	keyboard, terminal := openTerminal(t)
	_, out := startLock(t, `read answer; echo "$answer"`, terminal)
	fmt.Fprintln(keyboard, "yes")
	if line, err := out.ReadString('\n'); line != "yes\n" {
		t.Fatalf("read %q, %v", line, err)
	}
}

func TestLockKillsItsCommandInTimeThoughItIsPausedItself(t *testing.T) {
	startGroup(t)
	lock, out := startLock(t, `trap '' TERM; echo $$; exec sleep 60`, nil, "--ttl=3s")
	var step int
	if _, err := fmt.Fscanln(out, &step); err != nil {
		t.Fatal(err)
	}
	lock.Process.Signal(syscall.SIGSTOP)
	if !ends(step) {
		t.Fatal("the command is still at work")
	}
	if lock.Process.Signal(syscall.SIGCONT); lock.Wait() == nil {
		t.Error("the lock was lost, and its status is 0")
	}
}

func TestLockLeavesWhatItsCommandLeavesOnlyIfItWasNotStopped(t *testing.T) {
	startGroup(t)
	const script = `trap 'exit 0' USR1; setsid sh -c "echo $$ \$\$; exec sleep 60" & wait`
	for _, stopped := range []bool{true, false} {
		lock, out := startLock(t, script, nil)
		var shell, step int
		if _, err := fmt.Fscanln(out, &shell, &step); err != nil {
			t.Fatal(err)
		}
		// A signal to the whole group may end the script before `keelhaul lock` acts on it.
		lock.Process.Signal(syscall.SIGSTOP)
		for syscall.Kill(shell, syscall.SIGUSR1); parents()[shell] != 0; {
			time.Sleep(time.Millisecond)
		}
		if time.Sleep(100 * time.Millisecond); stopped {
			lock.Process.Signal(syscall.SIGTERM)
		}
		lock.Process.Signal(syscall.SIGCONT)
		err := lock.Wait()
		if left := syscall.Kill(step, syscall.SIGKILL) == nil; err != nil || left == stopped {
			t.Errorf("stopped: %v, the step was left: %v, the lock ended with: %v", stopped, left, err)
		}
	}
}
