package disk

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestGentleWritesGetWhatTheLogLeaves(t *testing.T) {
	const size, round = 12 << 20, 10 * time.Millisecond
	for name, c := range map[string]struct {
		logged  int // in each round
		hurried bool
		scatter time.Duration
		want    time.Duration
	}{
		"a light log":      {logged: Block, want: time.Second / 3},
		"a busy log":       {logged: 30 * Block, want: time.Second / 2},
		"corrupt times":    {logged: 30 * Block, scatter: 1000 * time.Hour, want: time.Second / 2},
		"no log":           {},
		"a fast disk's":    {logged: 64 * Block},
		"a writer in need": {logged: 30 * Block, hurried: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			far := time.Now().Add(c.scatter)
			pacer, path := &Pacer{free: far, logFree: far}, t.TempDir()
			dir := Observed(pacer.Background(path), func() {})
			log, file := must(pacer.Log(path).Create("log")), must(dir.Create("file"))
			defer log.Close()
			defer file.Close()
			Hurry(dir, c.hurried)
			done := make(chan time.Duration, 1)
			go func() {
				time.Sleep(2 * time.Second)
				began := time.Now()
				if err := WriteGently(file, make([]byte, size), 0); err != nil {
					t.Error(err)
				}
				done <- time.Since(began)
			}()
			for ; len(done) == 0; time.Sleep(round) {
				must(log.WriteAt(Aligned(c.logged), 0))
			}
			if took := <-done; (took - c.want).Abs() > c.want/10 {
				t.Errorf("%s: it took %v, want %v", name, took, c.want)
			}
		})
	}
}
