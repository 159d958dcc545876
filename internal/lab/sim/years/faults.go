package main

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
)

// seconds is a time or a duration. Sums over thousands of years overflow a [time.Duration].
type seconds = float64

const (
	minute seconds = 60
	hour           = 60 * minute
	day            = 24 * hour
	year           = 365 * day
)

// span is a range of durations.
type span struct{ min, max seconds }

// draw is uniform in the logarithm, so that hours are as likely as days.
func (s span) draw(random *rand.Rand) seconds {
	return s.min * math.Pow(s.max/s.min, random.Float64())
}

// climate is a set of assumed fault rates.
type climate struct {
	name string
	// These happen to each machine, so many times a year.
	deaths, reboots, wipes, restores float64
	// These happen to the group, so many times a year.
	blackouts, partitions float64
	// repair is how long a dead machine stays dead.
	repair span
	// After a blackout, each machine gets its power back within powerSpread of the first.
	powerSpread seconds
	// lateBoot is the chance that a boot takes longer by lateness.
	lateBoot float64
	// killed is the chance that a blackout kills a machine, and dropped that a disk drops its last writes.
	killed, dropped risk
}

// risk is a chance for each machine in a blackout. It is higher for all machines in
// a share of the blackouts, since they have the same power supplies and the same flash.
type risk struct{ usual, badShare, bad float64 }

func (r risk) draw(random *rand.Rand) float64 {
	if random.Float64() < r.badShare {
		return r.bad
	}
	return r.usual
}

var climates = []climate{
	{
		name: "Mild", deaths: 0.05, reboots: 4, wipes: 0.05, restores: 0.02, blackouts: 0.5, partitions: 4,
		repair: span{2 * hour, day}, lateBoot: 0.02,
		killed: risk{usual: 0.01}, dropped: risk{usual: 0.01},
	},
	{
		name: "Rough", deaths: 0.2, reboots: 12, wipes: 0.2, restores: 0.1, blackouts: 2, partitions: 12,
		repair: span{4 * hour, 3 * day}, lateBoot: 0.1,
		killed: risk{0.02, 0.05, 0.2}, dropped: risk{0.05, 0.02, 0.3},
	},
	{
		name: "Harsh", deaths: 0.5, reboots: 12, wipes: 0.5, restores: 0.2, blackouts: 6, partitions: 50,
		repair: span{8 * hour, 7 * day}, powerSpread: 10 * minute, lateBoot: 0.1,
		killed: risk{0.03, 0.1, 0.25}, dropped: risk{0.1, 0.1, 0.5},
	},
}

// These are the same in every climate.
var (
	bootTime, lateness            = span{20, 30}, span{15, 5 * minute}
	blackoutTime, partitionTime   = span{10, hour}, span{1, hour}
	droppedWrites, ageOfDiskImage = span{0.1, 5}, span{hour, 7 * day}
)

// absence is one fault on one machine.
type absence struct {
	seat        int
	from, until seconds
	// boots is false if the machine is only cut off.
	boots, wiped bool
	// rollback is how far the disk goes back in time.
	rollback seconds
}

// drawYear returns a year's faults, in the order in which they begin.
func (c *climate) drawYear(random *rand.Rand) (faults []absence) {
	atRate := func(perYear float64, happen func(at seconds)) {
		for at := random.ExpFloat64() / perYear; at < 1; at += random.ExpFloat64() / perYear {
			happen(at * year)
		}
	}
	for seat := range seats {
		reboot := func(at, down, rollback seconds, wiped bool) {
			faults = append(faults, absence{seat, at, at + down + c.drawBoot(random), true, wiped, rollback})
		}
		// Half of the dead machines are replaced together with their disks.
		atRate(c.deaths, func(at seconds) { reboot(at, c.repair.draw(random), 0, random.IntN(2) == 0) })
		atRate(c.reboots, func(at seconds) { reboot(at, 0, 0, false) })
		atRate(c.wipes, func(at seconds) { reboot(at, 0, 0, true) })
		atRate(c.restores, func(at seconds) { reboot(at, 0, ageOfDiskImage.draw(random), false) })
	}
	atRate(c.blackouts, func(at seconds) { faults = append(faults, c.drawBlackout(random, at)...) })
	atRate(c.partitions, func(at seconds) {
		until := at + partitionTime.draw(random)
		for _, seat := range random.Perm(seats)[:1+random.IntN(majority-1)] {
			faults = append(faults, absence{seat: seat, from: at, until: until})
		}
	})
	slices.SortStableFunc(faults, func(a, b absence) int { return cmp.Compare(a.from, b.from) })
	return faults
}

// drawBlackout strikes all machines half of the time, and otherwise two to eight of them.
func (c *climate) drawBlackout(random *rand.Rand, at seconds) (faults []absence) {
	struck := seats
	if random.IntN(2) == 0 {
		struck = 2 + random.IntN(seats-2)
	}
	end, killed, dropped := at+blackoutTime.draw(random), c.killed.draw(random), c.dropped.draw(random)
	for _, seat := range random.Perm(seats)[:struck] {
		a := absence{seat: seat, from: at, until: end + random.Float64()*c.powerSpread + c.drawBoot(random), boots: true}
		if random.Float64() < killed {
			a.until, a.wiped = a.until+c.repair.draw(random), random.IntN(2) == 0
		}
		if random.Float64() < dropped {
			a.rollback = droppedWrites.draw(random)
		}
		faults = append(faults, a)
	}
	return faults
}

func (c *climate) drawBoot(random *rand.Rand) seconds {
	if random.Float64() < c.lateBoot {
		return bootTime.draw(random) + lateness.draw(random)
	}
	return bootTime.draw(random)
}
