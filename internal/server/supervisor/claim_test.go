package supervisor

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
)

func eventually(t *testing.T, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(40 * time.Second); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never happened: ", what)
		}
	}
}

func mustNotRun(context.Context) error { return errors.New("it ran") }

func TestLockFollowsADirectoryThatIsMadeAgain(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	path := filepath.Join(t.TempDir(), "data")
	err := Exclusively(t.Context(), path, nil, func(ctx context.Context) error {
		if err := errors.Join(os.Remove(path), os.Mkdir(path, 0o700)); err != nil {
			return err
		}
		eventually(t, "a new lock", func() bool {
			rival := directoryLock{path: path}
			defer rival.release()
			return rival.take() != nil
		})
		return Exclusively(ctx, path, nil, mustNotRun)
	})
	if !errors.Is(err, errLocked) || !errors.As(err, new(refusal)) {
		t.Fatal(err)
	}
}

// startAfter starts while a predecessor has the lock, which that keeps for a while of simulated time.
func startAfter(t *testing.T, exit time.Duration) (err error) {
	synctest.Test(t, func(t *testing.T) {
		predecessor := directoryLock{path: t.TempDir()}
		if err := predecessor.take(); err != nil {
			t.Fatal(err)
		}
		held := predecessor.held
		defer held.Close()
		defer time.AfterFunc(exit, func() { held.Close() }).Stop()
		err = Exclusively(t.Context(), predecessor.path, nil, func(context.Context) error { return nil })
	})
	return err
}

func TestStartWaitsForAPredecessorThatIsSlowToExit(t *testing.T) {
	if err := startAfter(t, 8*time.Second); err != nil {
		t.Error(err)
	}
}

func TestAStartGivesUpOnAProcessThatIsNotExiting(t *testing.T) {
	if err := startAfter(t, time.Minute); !errors.Is(err, errLocked) {
		t.Error(err)
	}
}

// The ports may be those of a replica that runs, and whose directory has just been made again.
func TestStartHoldsNoLockWhileItWaitsForAPort(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	synctest.Test(t, func(t *testing.T) {
		running, ended := directoryLock{path: t.TempDir()}, make(chan error)
		go func() {
			ended <- Exclusively(t.Context(), running.path, []string{listener.Addr().String()}, mustNotRun)
		}()
		synctest.Wait()
		if err := running.take(); err != nil {
			t.Error(err)
		}
		running.release()
		<-ended
	})
}

func TestTakenPortChangesNothing(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	path := filepath.Join(t.TempDir(), "data")
	err = Exclusively(t.Context(), path, []string{listener.Addr().String()}, mustNotRun)
	if _, statErr := os.Stat(path); !errors.Is(err, syscall.EADDRINUSE) || statErr == nil {
		t.Fatal(err, statErr)
	}
}
