package mirror

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// carry does what the manual's rsync does.
func carry(from, to string) {
	for _, name := range must(fs.Glob(os.DirFS(from), "*/*")) {
		must(0, os.MkdirAll(filepath.Dir(filepath.Join(to, name)), 0o700))
		must(0, os.WriteFile(filepath.Join(to, name), must(os.ReadFile(filepath.Join(from, name))), 0o600))
	}
}

// in has the site read another directory for a while. Its mirror must be stopped.
func (s *site) in(dir string, read func()) {
	own := s.Dir
	defer func() { s.Dir = own }()
	s.Dir = dir
	read()
}

func TestACopyOfSeveralRunsGivesTheNewestCut(t *testing.T) {
	for _, disk := range []string{"empty", "an old image"} {
		story(t, 1, func(t *testing.T, s *site) {
			vault, image := t.TempDir(), t.TempDir()
			s.writes, s.Keep = 2, 10*time.Second
			if s.run(time.Second); disk != "empty" {
				carry(s.Dir, image)
			}
			s.run(8 * time.Second)
			carry(s.Dir, vault)
			earlier := must(s.read(latest))
			s.Dir = image
			s.run(2 * time.Second)
			carry(s.Dir, vault)
			s.in(vault, func() {
				s.isCurrent(latest)
				s.isCurrent(time.Now())
				if cut := must(s.read(earlier)); !cut.Equal(earlier) {
					t.Error(disk, cut, earlier)
				}
				if spans := must(Survey(vault)); slices.ContainsFunc(spans, func(s Span) bool { return s.Damage != nil }) {
					t.Error(disk, spans)
				}
			})

			// A run that has no cut yet, or that may lie beyond a loss, is not passed over.
			s.Dir = t.TempDir()
			s.run(15 * time.Millisecond)
			carry(s.Dir, vault)
			s.in(vault, func() { s.refuses(latest, "was not finished") })
			s.open(kv.Reset{Lossy: true, Kept: 1 << 50})
			s.Dir = t.TempDir()
			s.run(time.Second)
			carry(s.Dir, vault)
			s.in(vault, func() { s.refuses(latest, "which side") })
		})
	}
}

// The program of commit b4ced4d7 wrote testdata/two-runs, while key/N was set to "value N", a second apart.
// After six keys its disk was replaced, and "mingled" is a copy of both disks.
const twoRunsGroup, twoRunsEpoch = 0x94a84a8ca55e7c4d, 17995920296659

func hasFirstKeys(t *testing.T, moment *Moment, count int) {
	t.Helper()
	var got, want []string
	for page, err := range must(moment.Verify(nil)).Final(moment.Pages(nil)) {
		for _, pair := range must(page, err).Kvs {
			got = append(got, fmt.Sprintf("%s %s %d", pair.Key, pair.Value, pair.ModRevision))
		}
	}
	for n := range count {
		want = append(want, fmt.Sprintf("key/%d value %d %d", n, n, n+2))
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		t.Errorf("the cut of %s has %q", Time(moment.Time), got)
	}
}

func TestMirrorsOfAnEarlierProgramOpenWhole(t *testing.T) {
	for dir, keys := range map[string]int{"testdata/two-runs/restarted": 6, "testdata/two-runs/mingled": 8} {
		hasFirstKeys(t, must(Find(dir, latest)), keys)
		for count := range keys + 1 {
			byStamp := must(FindStamp(dir, twoRunsEpoch, uint64(count+1)))
			hasFirstKeys(t, byStamp, count)
			hasFirstKeys(t, must(Find(dir, byStamp.Time.Add(time.Millisecond))), count)
		}
		if spans := must(Survey(dir)); slices.ContainsFunc(spans, func(s Span) bool { return s.Damage != nil }) {
			t.Error(spans)
		}
	}
}

func TestAMirrorOfAnEarlierProgramIsContinued(t *testing.T) {
	story(t, 1, func(t *testing.T, s *site) {
		s.machine = kv.New(merkle.New(merkle.Options{Key: checksum.NewKey([32]byte{1})}), &kv.Limits{})
		s.machine.Reset(kv.Reset{Epoch: twoRunsEpoch, Horizon: 1 << 53})
		var puts []*pb.Op
		for n := range 9 {
			puts = append(puts, &pb.Op{Op: &pb.Op_Put{Put: &pb.PutRequest{Key: fmt.Append(nil, "key/", n), Value: fmt.Append(nil, "value ", n)}}})
			if n > 0 { // The reset took an index. With two keys in one, this has the group's keys at the last cut's stamp.
				s.do(&pb.Request{Op: &pb.Request_Txn{Txn: &pb.TxnRequest{Success: puts}}})
				puts = nil
			}
		}
		s.writes, s.Group = 0, func() uint64 { return twoRunsGroup }
		s.skew.Store(int64(time.Until(must(Find("testdata/two-runs/mingled", latest)).Time) + 80*time.Hour))
		carry("testdata/two-runs/restarted", s.Dir)
		s.run(5 * time.Second)
		hasFirstKeys(t, must(Find(s.Dir, latest)), 9)
		hasFirstKeys(t, must(FindStamp(s.Dir, twoRunsEpoch, 1)), 0)
		if s.figures.Bases.Load()+s.figures.Gaps.Load()+s.figures.Damages.Load() != 0 || len(must(list(s.Dir))) != 1 {
			t.Error("it began again")
		}
		s.Keep = 10 * time.Second
		s.run(20 * time.Second)
		if _, err := FindStamp(s.Dir, twoRunsEpoch, 1); err == nil {
			t.Error("its files are never dropped")
		}

		s.Dir = t.TempDir()
		carry("testdata/two-runs/mingled", s.Dir)
		if err := Follow(t.Context(), s.Options, new(Figures)); err == nil || !strings.Contains(err.Error(), "several runs") {
			t.Error(err)
		}
	})
}

// Each seed steps the clock, replaces the disk, tears the last frame, opens epochs, and copies the files to a vault.
func TestEveryRestoreGivesTheMomentThatItNamesOrRefuses(t *testing.T) {
	slow.Test(t)
	given, refused := 0, 0
	for _, seed := range append([]uint64{102, 208}, firstSeeds()...) { // Those two found faults.
		story(t, seed, func(t *testing.T, s *site) {
			if s.logbook(); seed%2 == 1 {
				s.tellsTime()
			}
			s.writes, s.Keep = 2, 16*time.Second
			vault, image := t.TempDir(), t.TempDir()
			var carried []*Moment
			for range 12 {
				s.start()
				if time.Sleep(time.Duration(s.draw(2500)) * time.Millisecond); s.draw(4) == 0 {
					s.skew.Store(int64([]time.Duration{0, 0, -4 * time.Second, 6 * time.Second, -9000 * time.Hour, 9000 * time.Hour}[s.draw(6)]) + int64(s.draw(400))*1e6)
				}
				time.Sleep(time.Duration(s.draw(2500)) * time.Millisecond)
				s.stop()
				carry(s.Dir, vault)
				for _, one := range stretchesOf(must(list(s.Dir))...) {
					for cut := range one.cuts() {
						carried = append(carried, cut)
					}
				}
				switch files := s.files(); s.draw(9) {
				case 0:
					s.Dir, image = t.TempDir(), t.TempDir()
				case 1:
					carry(s.Dir, image)
				case 2:
					s.Dir, image = image, t.TempDir()
				case 3:
					s.rollCall()
				case 4:
					s.open(kv.Reset{Lossy: true, Kept: 1 << 50})
				case 5:
					time.Sleep(5 * time.Second)
				case 6:
					if len(files) > 0 {
						edit(files[len(files)-1].path, func(data []byte) []byte { return append(data, data[len(title):][:1+s.draw(60)]...) })
					}
				}
				s.do(&pb.Request{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: []byte("meanwhile")}}})
			}
			s.Dir = vault
			mingled := slices.ContainsFunc(must(list(vault)), func(f folder) bool { return f.mingled })
			newest := slices.MaxFunc(carried, func(a, b *Moment) int { return stampOf(a.last.To).compare(stampOf(b.last.To)) })
			if last, err := Find(vault, latest); err == nil && last.Stamp() != newest.Stamp() {
				t.Errorf("seed %d: the last cut is %s, and not %s", seed, last.Stamp(), newest.Stamp())
			}
			for range 25 {
				cut := carried[s.draw(len(carried))]
				// Files of one stamp in a mingled folder are ordered by their times, and a wrong order reads as damage.
				if found, err := FindStamp(vault, cut.Epoch, cut.Index); (!mingled || !errors.Is(err, ErrDamaged)) && (err != nil || found.Stamp() != cut.Stamp()) {
					t.Fatalf("seed %d: %s is lost: %v", seed, cut.Stamp(), err)
				}
				// The next cut of a running mirror comes later than this, so no other state is right.
				at := cut.Time.Add(time.Millisecond)
				if _, err := s.read(at); err != nil {
					refused++
					continue
				}
				// If the group's clock belies that cut's time, another may truly have it.
				found := must(Find(vault, at))
				if given++; found.last.AheadMillis != 0 && !found.Time.Equal(at) || cut.last.AheadMillis == 0 && found.Stamp() != cut.Stamp() {
					t.Fatalf("seed %d: %s gives %s, and not %s", seed, Time(at), found.Stamp(), cut.Stamp())
				}
			}
		})
	}
	if t.Log(given, "were given, and", refused, "refused"); refused == 0 || given < refused {
		t.Error("too few of one kind")
	}
}

func firstSeeds() (all []uint64) {
	for seed := range *seeds {
		all = append(all, seed)
	}
	return all
}

func (s *site) draw(below int) (n int) {
	s.locked(func() { n = s.random.IntN(below) })
	return n
}

var seeds = flag.Uint64("seeds", 6, "how many stories of clocks, disks and copies to tell")
