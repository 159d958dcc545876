package cli

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/knownbug"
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

func TestABackupMayBeInGzip(t *testing.T) {
	startGroup(t)
	t.Chdir(t.TempDir())
	for _, line := range []string{"put k saved", "backup b", "put k wrong"} {
		expect(t, line, "(OK|saved).*")
	}
	plain, err := os.ReadFile("b")
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	packer.Write(plain)
	packer.Close()
	whole := packed.Bytes()
	if err := errors.Join(err, os.WriteFile("b.gz", whole, 0o600)); err != nil {
		t.Fatal(err)
	}
	expect(t, "restore b.gz --check", "intact: 1 keys.*")
	expect(t, "restore b.gz --prefix k --replace", "created 0 keys, changed 1 and deleted 0")
	expect(t, "get k", "saved")

	flipped := func(at int) []byte { return slices.Concat(whole[:at], []byte{^whole[at]}, whole[at+1:]) }
	for _, damaged := range [][]byte{whole[:5], whole[:len(whole)/2], flipped(2), flipped(len(whole) / 2)} {
		os.WriteFile("b.gz", damaged, 0o600)
		expect(t, "restore b.gz --replace", "error: b.gz: the backup is damaged.*")
	}
}

func TestABackupThatIsHungUpOnLeavesNoFile(t *testing.T) {
	if err := signalBackup(t, syscall.SIGHUP); err != nil {
		t.Error(err)
	}
}

func TestKnownBugABackupThatIsKilledLeavesAFile(t *testing.T) {
	knownbug.Shows(t, signalBackup(t, syscall.SIGKILL))
}

// signalBackup ends a backup that is under way, and returns an error if that leaves a file.
func signalBackup(t *testing.T, with syscall.Signal) error {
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
	backup.Process.Signal(with)
	if err := <-ended; err == nil {
		t.Error("it succeeded")
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		return fmt.Errorf("it left %v", left)
	}
	return nil
}

func TestABackupGoesWhereItsPathLeads(t *testing.T) {
	startGroup(t)
	t.Chdir(t.TempDir())
	expect(t, "put feeder/7 open", "OK.*")
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	whole := func(path string) { t.Helper(); expect(t, "restore --check "+path, "intact: 1 keys.*") }

	must(os.Mkdir("volume", 0o700))
	must(os.Symlink("volume/north", "link"))
	expect(t, "backup link", "error: link is a link to a file that does not exist.*")
	must(os.WriteFile("volume/north", []byte("last night's"), 0o600))
	expect(t, "backup link", "saved 1 keys.*")
	whole("volume/north")
	expect(t, "backup volume", "error: volume is not a plain file")

	must(syscall.Mkfifo("pipe", 0o600))
	checked := make(chan string, 1)
	go func() { checked <- keelhaul(t.Context(), "restore", "--check", "pipe") }()
	if out := keelhaul(t.Context(), "backup", "pipe"); !strings.HasPrefix(out, "saved 1 keys") {
		t.Error(out)
	} else if out := <-checked; !strings.HasPrefix(out, "intact: 1 keys") {
		t.Error(out)
	}

	// The link stands for /dev/stdout, which a bug would replace.
	must(os.Symlink("/dev/fd/1", "stdout"))
	program, err := os.Executable()
	must(err)
	for _, name := range []string{"-", "stdout"} {
		backup := exec.CommandContext(t.Context(), program, "backup", name)
		piped, err := backup.Output()
		must(err)
		must(os.WriteFile("piped", piped, 0o600))
		whole("piped")

		file, err := os.Create("redirected")
		must(err)
		backup = exec.CommandContext(t.Context(), program, "backup", name)
		backup.Stdout = file
		must(errors.Join(backup.Run(), file.Close()))
		whole("redirected")

		piped, err = exec.CommandContext(t.Context(), program, "backup", name).CombinedOutput()
		must(errors.Join(err, os.WriteFile("with-errors", piped, 0o600)))
		whole("with-errors")

		file, err = os.OpenFile("redirected", os.O_WRONLY|os.O_APPEND, 0)
		must(err)
		backup = exec.CommandContext(t.Context(), program, "backup", name)
		if backup.Stdout = file; backup.Run() == nil {
			t.Error("a backup was appended to another")
		}
		must(file.Close())
		whole("redirected")
	}
	if _, err := os.Lstat("-"); err == nil {
		t.Error(`there is a file named "-"`)
	}
}
