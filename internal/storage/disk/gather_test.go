package disk

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestGathererReadsWhatIsThereWhereverItIs(t *testing.T) {
	random, data := rand.New(rand.NewPCG(1, 2)), make([]byte, 1<<20+77)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	var observed int
	var files []File
	for _, dir := range []Dir{NewMemory(0), OS(t.TempDir()), OS(t.TempDir())} {
		file, err := Observed(dir, func() { observed++ }).Create("f")
		if err == nil {
			_, err = file.WriteAt(data, 0)
		}
		if err != nil || file.Sync() != nil {
			t.Fatal(err)
		}
		defer file.Close()
		files = append(files, file)
	}
	for _, g := range []Gatherer{{}, {coarse: true}} {
		for _, count := range []int{0, 1, 20, 900} {
			Uncache(files[1], 0, int64(len(data)))
			spans := make([]Span, count)
			for i := range spans {
				spans[i] = Span{File: files[random.IntN(len(files))], Offset: random.Int64N(int64(len(data)) + 20_000), Size: random.IntN(9000)}
			}
			observed = 0
			g.Read(spans)
			for _, s := range spans {
				if want := data[min(int(s.Offset), len(data)):min(int(s.Offset)+s.Size, len(data))]; !bytes.Equal(s.Data, want) {
					t.Fatalf("%d bytes at %d are wrong: it gives %d", s.Size, s.Offset, len(s.Data))
				}
			}
			if observed < count {
				t.Errorf("%d of %d reads are seen", observed, count)
			}
		}
	}
}

func TestGathererLeavesThePageCacheAlone(t *testing.T) {
	file, err := OS(t.TempDir()).Create("f")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := file.WriteAt(make([]byte, 1<<20), 0); err != nil || file.Sync() != nil {
		t.Fatal(err)
	}
	Uncache(file, 0, 1<<20)
	real, _ := underlying(file)
	direct := reopenDirect(real.file, real.identity)
	if direct == nil || !surelyAbsent(real.file, 500_001, 2500) {
		t.Skip("this file system keeps all in memory, or cannot tell")
	}
	defer direct.Close()
	probe := []deviceRead{{file: direct, data: Aligned(Block)}}
	if readAbreast(probe); probe[0].got != Block {
		t.Skip("this kernel makes no asynchronous reads")
	}
	var g Gatherer
	g.Read([]Span{{File: file, Offset: 777, Size: 9}}) // which finds the device's unit
	if g.Read([]Span{{File: file, Offset: 500_001, Size: 2500}}); !surelyAbsent(real.file, 500_001, 2500) {
		t.Error("it reads through the cache")
	}
}
