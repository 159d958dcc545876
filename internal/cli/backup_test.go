package cli

import (
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
)

// pageless refuses the pages of a backup, and tells when it has been asked for one.
type pageless struct {
	backend.Backend
	asked chan struct{}
}

func (p pageless) Submit(request backend.Request, done func(backend.Reply, error)) {
	if opened, _ := pb.UnwrapRequest(request.Wrapped); opened.GetBackup() == nil {
		p.Backend.Submit(request, done)
		return
	}
	select {
	case p.asked <- struct{}{}:
	default:
	}
	done(backend.Reply{}, backend.ErrRefused)
}

func TestABackupThatIsHungUpOnLeavesNoFile(t *testing.T) {
	g, dir := startGroup(t), t.TempDir()
	slow := pageless{g.Backend, make(chan struct{}, 1)}
	g.Set(nativetest.Faults{Instead: slow})
	// A handler is not inherited, so the child has the default even if these tests run under nohup.
	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)
	defer signal.Stop(hangUps)

	backup := exec.CommandContext(t.Context(), os.Args[0], "backup", filepath.Join(dir, "north.backup"))
	if err := backup.Start(); err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 1)
	go func() { ended <- backup.Wait() }()
	select {
	case <-slow.asked:
	case err := <-ended:
		t.Fatal("it asked for no page: ", err)
	}
	backup.Process.Signal(syscall.SIGHUP)
	if err := <-ended; err == nil {
		t.Error("it succeeded")
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Error("it left ", left)
	}
}
