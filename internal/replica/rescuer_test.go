package replica

import (
	"bytes"
	"context"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

const second = int(time.Second / protocol.TickInterval)

// faulty is a directory whose present files fail, for as long as they have their names.
type faulty struct {
	*disk.Memory
	names []string
	open  error // of Open, if that fails
	from  int64 // or else reads fail that touch these bytes
	to    int64
}

type faultyFile struct {
	disk.File
	dir  *faulty
	name string
}

func (d *faulty) Open(name string) (disk.File, error) {
	if d.open != nil && slices.Contains(d.names, name) {
		return nil, &fs.PathError{Op: "open", Path: name, Err: d.open}
	}
	file, err := d.Memory.Open(name)
	if err != nil {
		return nil, err
	}
	return faultyFile{file, d, name}, nil
}

func (d *faulty) Rename(from, to string) error {
	d.names = slices.DeleteFunc(d.names, func(name string) bool { return name == from })
	return d.Memory.Rename(from, to)
}

func (d *faulty) Supplant(name, by, aside string) error {
	d.names = slices.DeleteFunc(d.names, func(other string) bool { return other == name })
	return d.Memory.Supplant(name, by, aside)
}

func (f faultyFile) ReadAt(p []byte, offset int64) (int, error) {
	if slices.Contains(f.dir.names, f.name) && offset < f.dir.to && offset+int64(len(p)) > f.dir.from {
		return 0, &fs.PathError{Op: "read", Path: f.name, Err: syscall.EIO}
	}
	return f.File.ReadAt(p, offset)
}

// overwrite gives thirty keys new values, which is enough for a checkpoint.
func (a *alone) overwrite(round byte) {
	random := rand.NewChaCha8([32]byte{round})
	for i := range 30 {
		value := make([]byte, 3000)
		_, _ = random.Read(value)
		put := pb.WrapRequest(&pb.Request{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: []byte{'k', byte(i)}, Value: value}}})
		a.post(protocol.Submit{Ticket: protocol.Nonce(30*int(round) + i + 1), Data: kvapi.AppendRequest(nil, put)})
		a.run(10)
	}
}

// restartedOn returns a group of one that has a checkpoint and a log, and is about to start with a
// fault in one directory. It also returns the index of its last write.
func restartedOn(t *testing.T, place string, fault *faulty) (*alone, uint64) {
	a := newAlone(t)
	a.run(100)
	a.overwrite(0)
	index := a.View().Applied.Index
	if a.Close(); a.stateMachine.Saved.Position == 0 {
		t.Fatal("there is no checkpoint")
	}
	directory := map[string]*disk.Dir{"log": &a.config.Log, "checkpoints": &a.config.Checkpoints, "marks": &a.config.Marks}[place]
	fault.Memory = (*directory).(*disk.Memory)
	fault.names, *directory = must(fault.List()), fault
	a = &alone{Replica: New(a.config), config: a.config}
	t.Cleanup(a.Close)
	return a, index
}

func TestFilesThatCannotBeReadForAWhileAreWaitedFor(t *testing.T) {
	for _, place := range []string{"log", "checkpoints", "marks"} {
		for name, fault := range map[string]*faulty{"open": {open: syscall.EMFILE}, "read": {to: 1 << 40}} {
			t.Run(place+"/"+name, func(t *testing.T) {
				a, index := restartedOn(t, place, fault)
				a.run(40 * second)
				fault.names = nil
				a.run(5 * second)
				if view := a.View(); view.State != consensus.StateServing || a.calledTheRoll() != index {
					t.Fatalf("it is %s at index %d of epoch %d, and had index %d", view.State, view.Applied.Index, view.Applied.Epoch, index)
				}
			})
		}
	}
}

func TestWhatStaysUnreadableIsMovedAsideAndKept(t *testing.T) {
	for _, place := range []string{"log", "checkpoints", "marks"} {
		for name, fault := range map[string]*faulty{"a bad block": {from: disk.Block, to: disk.Block + 1}, "given up": {open: syscall.EBADMSG}} {
			t.Run(place+"/"+name, func(t *testing.T) {
				a, _ := restartedOn(t, place, fault)
				if fault.open != nil {
					a.config.GiveUpAfter = 15 * time.Second
				}
				before := fault.Clone()
				a.run(30 * second)
				if state := a.View().State; state != consensus.StateServing {
					t.Fatalf("it is %s", state)
				}
				junk := slices.DeleteFunc(must(fault.List()), func(name string) bool { return !strings.HasSuffix(name, ".junk") })
				if len(junk) == 0 {
					t.Fatal("nothing was moved aside")
				}
				for _, name := range junk {
					if original := strings.TrimSuffix(name, ".junk"); !strings.HasPrefix(name, "table-") && !bytes.Equal(fault.Bytes(name), before.Bytes(original)) {
						t.Errorf("%s was changed", original)
					}
				}
			})
		}
	}
}

func TestPeersAreToldOfDiskErrorsUntilWellAfterTheMove(t *testing.T) {
	for _, place := range []string{"log", "checkpoints", "marks"} {
		a, _ := restartedOn(t, place, &faulty{open: syscall.EBADMSG})
		for i, step := range []struct {
			seconds int
			want    bool
		}{{1, true}, {15, true}, {5, true}, {20, false}} {
			a.run(step.seconds * second)
			if _, failing := a.watchDisk(); failing != step.want {
				t.Errorf("%s, step %d: it says that its disk fails: %v", place, i, failing)
			}
			if i == 1 {
				a.config.GiveUpAfter = 15 * time.Second
			}
		}
	}
}

// unlistable is a directory that cannot be listed, for as long as it has an error.
type unlistable struct {
	disk.Dir
	err error
}

func (d *unlistable) List() ([]string, error) {
	if d.err != nil {
		return nil, &fs.PathError{Op: "open", Path: "superseded", Err: d.err}
	}
	return d.Dir.List()
}

func TestHistoriesThatCannotBeListedKeepTheirCheckpoints(t *testing.T) {
	a := newAlone(t)
	a.config.CheckpointStore.SliceSize = 1024 // for many files
	a.run(100)
	a.overwrite(0)
	root, histories := a.stateMachine.Saved.Root, &unlistable{a.config.Superseded, syscall.EACCES}
	a.Close()
	_ = must(histories.Create(History{Epoch: 1, root: root}.fileName())).Close()
	a.config.Superseded = histories
	a = &alone{Replica: New(a.config), config: a.config}
	defer a.Close()
	if a.run(20 * second); a.View().State != consensus.StateServing {
		t.Fatalf("it is %s", a.View().State)
	}
	for round := range byte(5) {
		a.overwrite(1 + round)
	}
	if a.checkpointer.rescuer.replaced.Load() {
		t.Error("it would give the directory up")
	}
	histories.err = nil
	a.run(20 * second)
	if _, failing := a.watchDisk(); failing || !slices.Contains(a.checkpointer.checkpoints.Report().Held, root) {
		t.Errorf("the history's checkpoint is lost, or the disk still counts as failing: %v", failing)
	}
}

// frozen is a faulty directory that takes no new file either.
type frozen struct{ *faulty }

func (frozen) Create(name string) (disk.File, error) {
	return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.EPERM}
}

func TestAFileThatCannotBeMadeDoesNotHideOneThatCannotBeRead(t *testing.T) {
	fault := &faulty{open: syscall.EPERM}
	a, _ := restartedOn(t, "checkpoints", fault)
	fault.Overwrite("pieces-00001000", nil)
	fault.names, a.config.Checkpoints = []string{"pieces-00001000"}, frozen{fault}
	a.run(15 * second)
	a.overwrite(1)
	if a.checkpointer.checkpoints.Report().WriteErr == nil {
		t.Fatal("no write has failed")
	}
	if name := string(a.checkpointer.rescuer.name); name != fault.names[0] {
		t.Errorf("it would rescue %q", name)
	}
}

// A group of one has no majority without the replica.
func TestAnImmutableDirectoryGetsAStandInAndCostsNothing(t *testing.T) {
	for name, flags := range map[string][]string{"log": {"+i"}, "checkpoints": {"+i"}, "checkpoints and its files": {"-R", "+i"}} {
		t.Run(name, func(t *testing.T) {
			home, a := t.TempDir(), newAlone(t)
			place, _, _ := strings.Cut(name, " ")
			a.run(100)
			a.overwrite(0)
			index := a.View().Applied.Index
			a.Close()
			directory := map[string]*disk.Dir{"log": &a.config.Log, "checkpoints": &a.config.Checkpoints}[place]
			path, files := filepath.Join(home, place), (*directory).(*disk.Memory)
			must(0, os.Mkdir(path, 0o700))
			for _, name := range must(files.List()) {
				must(0, os.WriteFile(filepath.Join(path, name), files.Bytes(name), 0o600))
			}
			thaw := func() { _ = exec.CommandContext(context.Background(), "chattr", "-Rf", "-i", home).Run() }
			t.Cleanup(thaw)
			if err := exec.CommandContext(t.Context(), "chattr", append(flags, path)...).Run(); err != nil {
				t.Skip("this user or file system cannot make a directory immutable:", err)
			}
			*directory = disk.OS(path)
			a = &alone{Replica: New(a.config), config: a.config}
			defer a.Close()
			a.run(100)
			a.overwrite(1)
			a.run(20 * second)
			must(os.Stat(path + ".instead"))
			if len(flags) > 1 { // nobody else has the files
				thaw()
			}
			a.run(20 * second)
			_, failing := a.watchDisk()
			if view := a.View(); failing || view.State != consensus.StateServing || a.calledTheRoll() != index {
				t.Fatalf("it is %s at index %d of epoch %d, and had index %d; failing: %v", view.State, view.Applied.Index, view.Applied.Epoch, index, failing)
			}
		})
	}
}

// The volume may only be late, and on every machine at once.
func TestABrokenLinkIsGivenUpOnlyLateAndWhileAMajorityServes(t *testing.T) {
	for _, spared := range []bool{false, true} {
		link := filepath.Join(t.TempDir(), "log")
		must(0, os.Symlink(link+".volume/log", link))
		var r rescuer
		r.spared.Store(spared)
		r.replaced.Store(true)
		log, config := disk.OS(link), &Config{MarkName: "mark", GiveUpAfter: time.Second}
		staysFor := func(duration time.Duration) bool {
			for range duration / protocol.TickInterval {
				_, err := log.List()
				r.note(err)
				r.tick(config, func(any) {}, log)
			}
			_, err := os.Readlink(link)
			return err == nil
		}
		if !staysFor(LinkPatience - time.Second) {
			t.Error("it was not waited for")
		}
		if stays := staysFor(time.Minute); stays == spared {
			t.Errorf("a majority serves: %v, and the link stays: %v", spared, stays)
		}
	}
}
