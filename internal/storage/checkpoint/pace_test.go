package checkpoint

import (
	"testing"
	"time"
)

// throttled is a disk that gives a budget in each tenth of a second, and then stops everybody until the next.
type throttled struct {
	budget, spent int
	now, stopped  time.Duration
	// longest is the longest stop, once the sweep has had 5 s to find its pace.
	period, longest time.Duration
}

func (d *throttled) read(bytes int) {
	const period = 100 * time.Millisecond
	for d.spent += bytes; ; {
		if now := d.now.Truncate(period); now != d.period {
			d.spent, d.period = max(d.spent-d.budget*int((now-d.period)/period), min(bytes, d.spent)), now
		}
		if d.spent <= d.budget {
			return
		}
		if d.now > 5*time.Second {
			d.longest = max(d.longest, d.period+period-d.now)
		}
		d.stopped, d.now = d.stopped+d.period+period-d.now, d.period+period
	}
}

// The sweep waits for a core for some of each step, and requests read beside it.
func TestSweepUsesAThrottledDiskFullyAndSeldomStopsIt(t *testing.T) {
	const step = 256 << 10
	for _, rate := range []int{40 << 20, 60 << 20, 125 << 20, 500 << 20} {
		for _, busy := range []float64{0.02, 0.4, 0.8} {
			for _, asked := range []int{0, 64 << 10, 256 << 10} {
				var p pace
				d, read := throttled{budget: rate / 10}, int64(0)
				for lost := time.Duration(0); d.now < time.Minute; d.now += p.end(d.now) {
					began, bytes := d.now, p.begin(d.now, lost, step, 8*step)+asked
					d.read(bytes)
					d.now += time.Duration(busy * float64(step+asked) / float64(rate) * 1e9)
					p.spend(d.now, bytes, leastBytes)
					read, lost = read+int64(bytes), d.now-began
				}
				if read/60 < int64(rate)*9/10 || d.stopped > time.Minute/5 || d.longest > 75*time.Millisecond {
					t.Errorf("%d MiB/s, busy for %v, beside %d bytes: it reads %d MiB/s, and stops the disk for %v of a minute, and %v at once", rate>>20, busy, asked, read/60>>20, d.stopped, d.longest)
				}
			}
		}
	}
}

func TestReaderThatWaitsForACoreAsksForMoreAtOnce(t *testing.T) {
	for _, wait := range []time.Duration{0, 5 * time.Millisecond, 20 * time.Millisecond, 80 * time.Millisecond} {
		var p pace
		now, read := time.Duration(0), int64(0)
		for ; now < time.Minute; now += p.end(now) {
			bytes := p.begin(now, wait, 256<<10, 2<<20)
			now += wait + time.Millisecond
			p.spend(now, bytes, leastBytes)
			read += int64(bytes)
		}
		if read/60 < leastBytes*55/100 {
			t.Errorf("with waits of %v it reads %d MiB/s", wait, read/60>>20)
		}
	}
}

func TestPaceRecoversFromAnyState(t *testing.T) {
	for _, wild := range []int64{-1 << 62, -1, 1 << 40, 1 << 62} {
		for _, p := range []pace{{rate: wild}, {done: wild}, {since: time.Duration(wild)}, {free: time.Duration(wild)}, {held: time.Duration(wild)}} {
			now, late := time.Second, 0
			for ; now < 4*time.Second; now += max(p.end(now), 100*time.Microsecond) {
				p.begin(now, 0, 1, 1)
				if p.spend(now, 1, leastReads); now >= 3*time.Second {
					late++
				}
			}
			if late < leastReads*9/10 {
				t.Errorf("%+v makes %d reads in a second", p, late)
			}
		}
	}
}
