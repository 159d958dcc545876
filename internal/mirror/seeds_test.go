package mirror

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/kv"
)

// An ordeal is one seed's faults, for a mirror on the simulated disk. It judges by the true times of the group's writes.
type ordeal struct {
	*site
	dice  *rand.Rand
	disk  *simulated
	vault string
	began time.Time
	// lossy says that the directory may have a loss in it.
	lossy bool
	tally map[string]int
}

func TestOnTheSimulatedDiskEveryRestoreGivesItsMomentOrRefuses(t *testing.T) {
	slow.Test(t)
	tally := map[string]int{}
	for _, seed := range slices.Compact(slices.Sorted(slices.Values(append(firstSeeds(), 12, 27, 28)))) { // Those three found a fault.
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			story(t, seed, func(t *testing.T, s *site) {
				o := &ordeal{site: s, dice: rand.New(rand.NewPCG(seed, 1)), vault: t.TempDir(), began: time.Now(), tally: tally}
				s.logbook()
				s.tellsTime()
				s.Keep = 20 * time.Second
				o.replaceDisk()
				for range 10 {
					o.round()
				}
				o.heals()
			})
		})
	}
	if t.Log(tally); tally["given"] < tally["refused"]/5 || tally["refused"] == 0 || tally["lasted"] == 0 {
		t.Error("too few of one kind")
	}
}

func (o *ordeal) replaceDisk() {
	o.Dir, o.disk, o.lossy = o.t.TempDir(), newSimulated(), false
	o.Options.disk = o.disk
}

func (o *ordeal) pause(most time.Duration) {
	time.Sleep(time.Duration(o.dice.Int64N(most.Milliseconds())) * time.Millisecond)
}

// round runs the mirror through some faults, stops it in some way, and lets the group go on without it.
func (o *ordeal) round() {
	o.writes = []int{0, 0, 2, 8}[o.dice.IntN(4)]
	o.start()
	for range 1 + o.dice.IntN(4) {
		switch o.pause(2 * time.Second); o.dice.IntN(8) {
		case 0:
			o.skew.Store(int64([]time.Duration{0, 0, 0, -5 * time.Second, 7 * time.Second, -9000 * time.Hour, 9000 * time.Hour}[o.dice.IntN(7)]))
		case 1, 2:
			o.copyAway()
		case 3:
			o.disk.SetCapacity(o.disk.Used() + 1 + o.dice.Int64N(20<<10))
			o.pause(time.Second)
			o.disk.SetCapacity(0)
		case 4:
			o.put("rare", fmt.Sprint(o.dice.Int()))
		}
	}
	if o.dice.IntN(4) == 0 {
		o.stop()
	} else {
		o.cutPower()
	}
	o.put("unseen", fmt.Sprint(o.dice.Int()))
	o.pause(6 * time.Second)
	o.judge(o.Dir)
	o.judge(o.vault)
	switch o.dice.IntN(10) {
	case 0:
		o.replaceDisk()
	case 1:
		o.rollCall()
	case 2:
		o.open(kv.Reset{Lossy: true, Kept: 1 << 50})
		o.lossy = true
	}
}

// cutPower also checks that no cut is lost which the mirror's lag had counted as safe.
func (o *ordeal) cutPower() {
	o.disk.CutPowerAt(1 + o.dice.IntN(14))
	for !o.disk.PowerIsOff() {
		time.Sleep(7 * time.Millisecond)
	}
	o.stop()
	o.disk.boot(o.dice)
	lag, restorable := o.figures.Lag()
	if !restorable || o.figures.Bases.Load() == 0 && o.figures.Damages.Load() > 0 {
		return
	}
	var newest stamp
	for _, s := range stretchesOf(must(list(o.Dir))...) {
		if cut, _ := s.lastCut(); cut != nil && newest.compare(stampOf(cut.last.To)) < 0 {
			newest = stampOf(cut.last.To)
		}
	}
	for _, c := range o.changes {
		if time.Since(c.at) > lag && c.compare(newest) > 0 {
			o.t.Fatalf("with a lag of %v, a write of %v ago is lost\n%s", lag, time.Since(c.at), describe(o.Dir))
		}
	}
	o.tally["lasted"]++
}

// copyAway does as rsync does beside a running mirror: it lists the files, takes them one by one, and may break off.
func (o *ordeal) copyAway() {
	for _, name := range must(fs.Glob(os.DirFS(o.Dir), "*/*")) {
		if o.pause(60 * time.Millisecond); o.dice.IntN(60) == 0 {
			return
		}
		if content, err := os.ReadFile(filepath.Join(o.Dir, name)); err == nil {
			must(0, os.MkdirAll(filepath.Dir(filepath.Join(o.vault, name)), 0o700))
			must(0, os.WriteFile(filepath.Join(o.vault, name), content, 0o600))
		}
	}
}

// judge asks for the last cut, and for times of the last half minute. Reading compares a cut with what the group held.
func (o *ordeal) judge(dir string) {
	o.in(dir, func() {
		_, _ = o.read(latest)
		for range 4 {
			at := time.Now().Add(-time.Duration(o.dice.Int64N(min(time.Since(o.began), 30*time.Second).Milliseconds()+1))*time.Millisecond - time.Millisecond/2)
			if _, err := o.read(at); err != nil {
				o.tally["refused"]++
				continue
			}
			o.tally["given"]++
			cut := must(Find(dir, at))
			for _, c := range o.changes {
				if has := c.compare(stampOf(cut.last.To)) <= 0; has && c.at.After(at) || !has && at.Sub(c.at) > slack {
					o.t.Fatalf("%s gives the cut of %s, which is wrong about a write of %s\n%s", Time(at), Time(cut.Time), Time(c.at), describe(dir))
				}
			}
		}
	})
}

// heals fails unless the mirror has the present soon after the faults have ended.
func (o *ordeal) heals() {
	o.skew.Store(0)
	o.writes = 2
	o.start()
	time.Sleep(10 * time.Second)
	o.stop()
	newest := o.changes[len(o.changes)-1]
	if lag, restorable := o.figures.Lag(); !restorable || lag > time.Second {
		o.t.Fatalf("its lag is %v\n%s", lag, describe(o.Dir))
	}
	last, _ := lastOf(stretchesOf(must(list(o.Dir))...))
	if _, err := o.read(latest); err != nil && !o.lossy || newest.at.Sub(last.Time) > time.Second {
		o.t.Fatalf("%v; the last cut is of %s\n%s", err, Time(last.Time), describe(o.Dir))
	}
}
