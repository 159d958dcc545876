package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

const (
	// claimTimeout gives a replica that was just killed time to exit. The kernel frees its lock and ports
	// only after its memory and its deleted files. It must be well within what startupTicks allow.
	claimTimeout = 10 * time.Second
	// rivalTimeout is how long a replica that runs may go on while another process has its lock.
	rivalTimeout = 3 * time.Second
)

// Exclusively runs work as the only user of a data directory, after checking that the given ports
// are free. If the directory or a port is in use, it changes nothing and returns an error marked by
// [Refuse].
func Exclusively(ctx context.Context, dataDir string, addresses []string, work func(context.Context) error) error {
	lock := directoryLock{path: dataDir}
	defer lock.release()
	err := awaitPredecessor(ctx, dataDir, func() error {
		if err := lock.take(); err != nil {
			return err
		}
		err := checkFree(addresses)
		if err != nil {
			lock.release() // The replica that has the ports may need it for a directory that was made again.
		}
		return err
	})
	if err != nil {
		return Refuse(err)
	}
	// Other errors are ignored here, because a replica must be able to start on a full disk.
	if err := disk.MakeDirectory(dataDir); errors.Is(err, fs.ErrPermission) {
		return Refuse(fmt.Errorf("cannot make the data directory: %w", err))
	}
	if err := lock.take(); err != nil {
		return Refuse(err)
	}

	ctx, cancel := context.WithCancel(ctx)
	lost := make(chan error)
	go func() {
		err := lock.keep(ctx)
		cancel()
		lost <- err
	}()
	err = work(ctx)
	cancel()
	return errors.Join(<-lost, err)
}

// WhileIdle runs a short piece of work, and keeps any replica from starting on a data directory meanwhile.
// If the directory or one of the ports is in use, it returns an error at once.
func WhileIdle(dataDir string, addresses []string, work func() error) error {
	lock := directoryLock{path: dataDir}
	defer lock.release()
	if err := lock.take(); err != nil {
		return err
	}
	if err := checkFree(addresses); err != nil {
		return err
	}
	return work()
}

// AwaitIdle waits for a data directory and ports as long as a replica that starts would for a live process.
func AwaitIdle(ctx context.Context, dataDir string, addresses []string) error {
	return retryWhileBusy(ctx, claimTimeout, func() error { return WhileIdle(dataDir, addresses, func() error { return nil }) })
}

// AwaitPorts is AwaitIdle for a process that has no data directory.
func AwaitPorts(ctx context.Context, addresses ...string) error {
	return retryWhileBusy(ctx, rivalTimeout, func() error { return checkFree(addresses) })
}

// awaitPredecessor is retryWhileBusy for a start, which does not give up on a process that is exiting.
func awaitPredecessor(ctx context.Context, dataDir string, attempt func() error) error {
	err := retryWhileBusy(ctx, claimTimeout, attempt)
	for Busy(err) && ctx.Err() == nil && lockedByTheDying(dataDir) {
		slog.Warn("waiting for a process that is exiting, and still has the data directory")
		err = retryWhileBusy(ctx, claimTimeout, attempt)
	}
	return err
}

// retryWhileBusy repeats an attempt, for up to a timeout, while it fails because the lock or a
// port is in use.
func retryWhileBusy(ctx context.Context, timeout time.Duration, attempt func() error) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(10 * time.Millisecond) {
		err := attempt()
		if !Busy(err) || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

// Busy reports whether an error says that another process has the data directory or a port.
func Busy(err error) bool { return errors.Is(err, errLocked) || errors.Is(err, syscall.EADDRINUSE) }

func checkFree(addresses []string) error {
	for _, address := range addresses {
		listener, err := net.Listen("tcp", address)
		if errors.Is(err, syscall.EADDRNOTAVAIL) {
			return fmt.Errorf("%w; run this replica on its own host, or set [listen] in its configuration", err)
		}
		if err != nil {
			return err
		}
		listener.Close()
	}
	return nil
}

var errLocked = errors.New("is in use by another process")

// directoryLock locks the directory itself: a lock file could be deleted or replaced alone.
type directoryLock struct {
	path string
	held *os.File
}

// take locks the directory that is at the path now, if there is one.
func (l *directoryLock) take() error {
	current, err := os.Stat(l.path)
	if l.held != nil && err == nil {
		if held, err := l.held.Stat(); err == nil && os.SameFile(held, current) {
			return nil
		}
	}
	l.release()
	directory, err := os.OpenFile(l.path, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if errors.Is(err, fs.ErrPermission) && disk.MendModes(l.path) {
		directory, err = os.OpenFile(l.path, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ELOOP) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("cannot use the data directory: %w", err)
	}
	if err = syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
		l.held = directory
		return nil
	}
	directory.Close()
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return fmt.Errorf("the data directory %s %w", l.path, errLocked)
	}
	return fmt.Errorf("cannot lock the data directory %s: %w", l.path, err)
}

// keep locks the directory again whenever it is deleted and recreated, or replaced. It returns when
// ctx ends or another process holds the lock.
func (l *directoryLock) keep(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(tick):
		}
		if err := retryWhileBusy(ctx, rivalTimeout, l.take); errors.Is(err, errLocked) {
			return err
		}
	}
}

func (l *directoryLock) release() {
	if l.held != nil {
		l.held.Close()
		l.held = nil
	}
}
