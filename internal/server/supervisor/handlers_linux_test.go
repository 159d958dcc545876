package supervisor

import (
	"os"
	"os/signal"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The thread blocks signals as the kernel makes it do for a handler.
func TestAnExecWaitsForAThreadThatHasBeenGivenASignal(t *testing.T) {
	var handled atomic.Bool
	given := make(chan error)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		var term, before unix.Sigset_t
		term.Val[0] = 1 << (unix.SIGTERM - 1)
		given <- unix.PthreadSigmask(unix.SIG_BLOCK, &term, &before)
		time.Sleep(50 * time.Millisecond)
		handled.Store(true)
		given <- unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil)
	}()
	if err := <-given; err != nil {
		t.Fatal(err)
	}
	began, stop := time.Now(), make(chan os.Signal, 1)
	signal.Notify(stop, unix.SIGTERM)
	if stopCatching(stop); !handled.Load() && time.Since(began) < 10*tick {
		t.Error("it did not wait")
	}
	if err := <-given; err != nil {
		t.Fatal(err)
	}
	eventually(t, "a moment with no handler", func() bool { return !handlingSignal() })
}
