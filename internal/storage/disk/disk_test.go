package disk

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestAGentleWriteLeavesTheSameBytes(t *testing.T) {
	data := make([]byte, 3*bulk)
	must(rand.NewChaCha8([32]byte{}).Read(data))
	for _, offset := range []int64{0, 1, bulk - 1} {
		file := must(OS(t.TempDir()).Create("f"))
		got := make([]byte, len(data)+1)
		err := WriteGently(file, data, offset)
		if n, _ := file.ReadAt(got, offset); errors.Join(err, file.Close()) != nil || !bytes.Equal(got[:n], data) {
			t.Errorf("at offset %d, %d bytes came back: %v", offset, n, err)
		}
	}
}

func TestEveryDirKeepsTheContract(t *testing.T) {
	for name, dir := range map[string]Dir{
		"os":     OS(filepath.Join(t.TempDir(), "a", "b")),
		"direct": Direct(filepath.Join(t.TempDir(), "a")),
		"memory": NewMemory(0),
	} {
		t.Run(name, func(t *testing.T) {
			if _, err := dir.Open("f"); !errors.Is(err, fs.ErrNotExist) || len(must(dir.List())) != 0 {
				t.Fatalf("a new directory is not empty: %v", err)
			}
			file := must(dir.Create("f"))
			defer file.Close()
			want := bytes.Repeat([]byte{7}, 2*Block+1)[1:] // misaligned in memory
			must(file.WriteAt(want, 0))
			must(file.WriteAt([]byte("tail"), 2*Block))
			if err := file.Sync(); err != nil {
				t.Fatal(err)
			}
			got := make([]byte, 3*Block)
			Uncache(file, 0, int64(len(got)))
			n, err := file.ReadAt(got, 0)
			if err != io.EOF || !bytes.Equal(got[:n], append(want, "tail"...)) || must(file.Size()) != int64(n) {
				t.Fatalf("read %d bytes, %v", n, err)
			}
			if file.Detached() || !slices.Equal(must(dir.List()), []string{"f"}) {
				t.Fatal("the file is not in its directory")
			}
			if err := errors.Join(dir.Remove("f"), dir.Remove("f")); err != nil {
				t.Fatal(err)
			}
			must(dir.Create("f")).Close()
			if !file.Detached() {
				t.Fatal("a replaced file is not detached")
			}
			must(dir.Create("g")).Close()
			if err := dir.Rename("f", "g"); !errors.Is(err, fs.ErrExist) {
				t.Fatalf("renaming onto a file: %v", err)
			}
			if err := dir.Rename("f", "h"); err != nil || !slices.Equal(must(dir.List()), []string{"g", "h"}) {
				t.Fatalf("after renaming there are %v: %v", must(dir.List()), err)
			}
		})
	}
}

func TestCreateClearsJunkAway(t *testing.T) {
	path := filepath.Join(t.TempDir(), "data")
	dir := OS(path)
	must(0, os.WriteFile(path, []byte("a file for a directory"), 0o600))
	must(dir.List())
	must(dir.Create("f")).Close()
	must(0, os.MkdirAll(filepath.Join(path, "g", "deep"), 0o700))
	if _, err := dir.Open("g"); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("opened a directory: %v", err)
	}
	must(dir.Create("g")).Close()
	must(0, os.Symlink("h", filepath.Join(path, "h")))
	must(dir.Create("h")).Close()
	if names := must(dir.List()); !slices.Equal(names, []string{"f", "g", "h"}) {
		t.Fatal(names)
	}
}

func TestCrashTearsOnlyWhatWasNotSynced(t *testing.T) {
	outcomes := map[int]bool{}
	for seed := range uint64(200) {
		memory := NewMemory(0)
		file := must(memory.Create("f"))
		must(file.WriteAt([]byte("synced"), 0))
		must(0, file.Sync())
		memory.CutPowerAt(2)
		must(file.WriteAt(bytes.Repeat([]byte("x"), 100), 6))
		if err := file.Sync(); !errors.Is(err, ErrPowerCut) {
			t.Fatal(err)
		}
		memory.Crash(rand.New(rand.NewPCG(seed, 0)))
		if !bytes.HasPrefix(memory.Bytes("f"), []byte("synced")) || file.Sync() == nil {
			t.Fatalf("seed %d: lost synced bytes, or the file is still open", seed)
		}
		outcomes[bytes.Count(memory.Bytes("f"), []byte("x"))] = true
	}
	if !outcomes[0] || !outcomes[100] || len(outcomes) < 10 {
		t.Fatalf("too few kinds of tear: %v", outcomes)
	}
}

func TestMemoryFillsUp(t *testing.T) {
	memory := NewMemory(10)
	file := must(memory.Create("f"))
	if n, err := file.WriteAt(make([]byte, 16), 0); n != 10 || !errors.Is(err, ErrFull) || memory.Used() != 10 {
		t.Fatal(n, err)
	}
	old := memory.Clone()
	must(file.WriteAt([]byte{1}, 0))
	memory.Restore(old)
	if !file.Detached() || memory.Bytes("f")[0] != 0 {
		t.Fatal("the old directory did not come back")
	}
}
