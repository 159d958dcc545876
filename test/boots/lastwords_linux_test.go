package boots

import (
	"context"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/deploy"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/server"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// machine runs a group of one as a user does, for the tests of `keelhaul last-words` itself.
type machine struct {
	t *testing.T
	*config.Config
	dir string
	// flags and user are those of serve.
	flags []string
	user  *syscall.Credential
}

func newMachine(t *testing.T) *machine {
	t.Parallel()
	base, claim, err := cluster.ClaimPorts()
	must(0, err)
	t.Cleanup(func() { claim.Close() })
	m := &machine{t: t, dir: t.TempDir(), flags: []string{"--run-dir", "run"}}
	must(0, exec.Command(*binary, "init", "--dir", m.dir, "--replicas", "1", "--base-port", strconv.Itoa(base)).Run())
	m.Config = must(config.Load(config.Path(m.dir, 0)))
	return m
}

func (m *machine) serve(ctx context.Context, environment ...string) *exec.Cmd {
	serve := exec.CommandContext(ctx, "/proc/self/fd/3", append([]string{"serve", "--config=r1.toml"}, m.flags...)...)
	program := must(os.Open(*binary)) // another user may have no way to its path
	defer program.Close()
	serve.Dir, serve.Env, serve.ExtraFiles = m.dir, append(os.Environ(), environment...), []*os.File{program}
	serve.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Credential: m.user}
	serve.Cancel = func() error { return serve.Process.Signal(syscall.SIGTERM) }
	must(0, serve.Start())
	return serve
}

// start returns once the replica serves.
func (m *machine) start(environment ...string) *exec.Cmd {
	m.t.Helper()
	serve := m.serve(m.t.Context(), environment...)
	m.t.Cleanup(func() { serve.Wait() })
	m.serves()
	return serve
}

func (m *machine) serves() {
	m.t.Helper()
	for began := time.Now(); cluster.ReadStatus(m.Listen.Client).State != cluster.Serving; time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > patience {
			m.t.Fatal("the replica does not serve")
		}
	}
}

// lastWords runs the command from another directory, and checks what it says. It must succeed just if the mark then has last words.
func (m *machine) lastWords(says string, flags ...string) {
	m.t.Helper()
	output, err := exec.Command(*binary, append([]string{"last-words", "--config", config.Path(m.dir, 0)}, flags...)...).CombinedOutput()
	mark := m.mark()
	if ended := mark.Ended != 0 && !mark.Voter; ended != (err == nil) || !strings.Contains(string(output), says) {
		m.t.Fatalf("it does not say %q, or the vote has ended (%v) unlike the command (%v):\n%s", says, ended, err, output)
	}
}

const voteEnded = "r1 has stopped, and its vote has ended."

func TestLastWordsCanBeRepeatedAndTheReplicaStartedAgain(t *testing.T) {
	m := newMachine(t)
	for range 2 {
		serve := m.start()
		m.lastWords(voteEnded)
		if err := serve.Wait(); err != nil {
			t.Errorf("serve ends with %v", err)
		}
		m.lastWords(voteEnded)
	}
}

func TestLastWordsOfAStoppedReplicaNeedItsRunDirectory(t *testing.T) {
	m := newMachine(t)
	serve := m.start()
	syscall.Kill(-serve.Process.Pid, syscall.SIGKILL)
	serve.Wait()
	run, mistyped := filepath.Join(m.dir, "run"), filepath.Join(m.dir, "mistyped")
	m.lastWords("give --run-dir", "--run-dir", mistyped)
	m.lastWords("give --data-dir and --mark", "--run-dir", run, "--mark", mistyped)
	m.lastWords("give --data-dir and --mark", "--run-dir", run, "--data-dir", mistyped)
	if _, err := os.Stat(mistyped); err == nil {
		t.Error("a mistyped path was made")
	}
	m.lastWords(voteEnded, "--run-dir", run)
}

func TestLastWordsStopAFrozenReplicaWhoseConfigurationIsGone(t *testing.T) {
	m := newMachine(t)
	serve := m.start()
	syscall.Kill(-serve.Process.Pid, syscall.SIGSTOP)
	must(0, os.Remove(config.Path(m.dir, 0)))
	m.lastWords(voteEnded)
	serve.Wait()
}

func TestLastWordsGoToTheMarkThatServeWasGiven(t *testing.T) {
	m := newMachine(t)
	mark := filepath.Join(m.dir, "moved.mark")
	must(0, os.WriteFile(mark, must(os.ReadFile(m.Mark)), 0o600))
	must(0, os.CopyFS(filepath.Join(m.dir, "moved"), os.DirFS(m.DataDir)))
	m.Mark, m.flags = mark, append(m.flags, "--give-up-after", "never", "--data-dir=moved", "--mark", mark)
	m.start()
	m.lastWords(voteEnded)
}

func TestSystemdIsToldNotToRestartAfterLastWords(t *testing.T) {
	m := newMachine(t)
	serve := m.start("NOTIFY_SOCKET=" + filepath.Join(m.dir, "notify"))
	m.lastWords(voteEnded)
	serve.Wait()
	line := "\nRestartPreventExitStatus=" + strconv.Itoa(serve.ProcessState.ExitCode()) + "\n"
	if !strings.Contains(string(must(deploy.Units.ReadFile("keelhaul@.service"))), line) {
		t.Errorf("the unit lacks %q", line)
	}
}

func TestLastWordsOutrunAManagerThatRestartsAtOnce(t *testing.T) {
	m := newMachine(t)
	var manager sync.WaitGroup
	t.Cleanup(manager.Wait)
	ctx, stopManager := context.WithCancel(t.Context())
	defer stopManager()
	manager.Go(func() {
		for ctx.Err() == nil {
			serve := m.serve(context.Background())
			stop := context.AfterFunc(ctx, func() { serve.Cancel() })
			serve.Wait()
			stop()
		}
	})
	m.serves()
	if output, err := exec.Command(*binary, "last-words", "--config", config.Path(m.dir, 0)).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	m.serves()
	stopManager()
	if manager.Wait(); m.mark().Ended == 0 {
		t.Error("the mark has no last words")
	}
}

func TestRootLeavesLastWordsAsTheReplicasUser(t *testing.T) {
	const user = 54321
	m := newMachine(t)
	eachFile := func(do func(path string) error) error {
		return filepath.WalkDir(m.dir, func(path string, _ fs.DirEntry, _ error) error { return do(path) })
	}
	if eachFile(func(path string) error { return os.Chown(path, user, user) }) != nil {
		t.Skip("it takes root")
	}
	must(0, os.Chmod(filepath.Dir(m.dir), 0o711))
	m.user, m.flags = &syscall.Credential{Uid: user, Gid: user}, nil // so the run directory is that user's own
	defer os.Remove("/dev/shm/keelhaul-" + strconv.Itoa(user))
	m.start()
	m.lastWords(voteEnded)
	serve := m.start()
	serve.Cancel()
	serve.Wait()
	m.lastWords(voteEnded)
	eachFile(func(path string) error {
		if must(os.Stat(path)).Sys().(*syscall.Stat_t).Uid != user {
			t.Errorf("%s is root's", path)
		}
		return nil
	})
}

func (m *machine) mark() (mark protocol.Mark) {
	files := server.ReplicaConfig(m.Config)
	must(0, protocol.Decode(wal.PeekMark(files.Marks, files.MarkName, files.Binding, wal.Options{Secret: files.Secret}), &mark))
	return mark
}
