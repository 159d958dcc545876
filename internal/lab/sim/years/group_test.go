package main

import (
	"math/rand/v2"
	"testing"
)

// blackout cuts all power at 100 s. Machines are back at 200 s, but the first few stay dead for a day.
func blackout(dead, old int) (faults []absence) {
	for seat := range seats {
		a := absence{seat: seat, from: 100, until: 200, boots: true}
		if seat < dead {
			a.until += day
		} else if seat < dead+old {
			a.rollback = 1
		}
		faults = append(faults, a)
	}
	return faults
}

// The model must give the outcomes that the blackout stories of package sim get from whole replicas.
func TestBlackoutsCostWhatTheyDoInTheSimulator(t *testing.T) {
	for name, c := range map[string]struct {
		settings
		faults []absence
		want   tally
	}{
		"all return":              {settings{2, 0}, blackout(0, 4), tally{}},
		"two are dead":            {settings{2, 0}, blackout(2, 2), tally{waiting: 15, epochs: 1}},
		"three are dead":          {settings{2, 0}, blackout(3, 0), tally{waiting: day, longWaits: 1}},
		"three are given up":      {settings{2, 15}, blackout(3, 0), tally{waiting: 15, epochs: 1}},
		"one is dead, setting 4":  {settings{4, 0}, blackout(1, 0), tally{waiting: day, longWaits: 1}},
		"all disks are old":       {settings{4, 0}, blackout(0, 9), tally{silentLosses: 1, writesLost: 10}},
		"all but the dead is old": {settings{2, 0}, blackout(1, 8), tally{waiting: 15, epochs: 1, announcedLosses: 1, writesLost: 10}},
	} {
		var got tally
		newGroup(c.settings, &got, rand.New(rand.NewPCG(1, 1))).run(c.faults)
		if c.want.noMajority = 100; got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestNoWriteIsLostUnlessDisksGoBackOrAreWiped(t *testing.T) {
	var total tally
	for year := range uint64(100) {
		random := rand.New(rand.NewPCG(1, year))
		faults := climates[len(climates)-1].drawYear(random)
		for i := range faults {
			faults[i].rollback, faults[i].wiped = 0, false
		}
		newGroup(settings{oldDisks: 0}, &total, random).run(faults)
	}
	if total.epochs == 0 || total.writesLost > 0 {
		t.Errorf("%+v", total)
	}
}
