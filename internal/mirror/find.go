package mirror

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// Cuts are in the order of the group's history. Their times are only labels, which may jump either way.
// So a time names a cut only if it lies just after that cut, and just after no other, and the group's clock did not differ.

const (
	// slack is for how long a cut stands for the group after it was asked for. A mirror that is further behind says so.
	slack = 2 * time.Second
	// idleSlack takes its place where the next cut shows that nothing changed. Earlier programs then stored one in 10 s.
	idleSlack = 15 * time.Second
)

// Find returns the cut of a time, and needs no key. Without a time it returns the last of all, unless a loss may lie in
// the files. It never takes another cut in the place of one that is damaged or missing, but its error names the nearest.
func Find(dir string, at time.Time) (*Moment, error) {
	folders, err := listSome(dir)
	if err != nil {
		return nil, err
	}
	if at.IsZero() {
		return findLast(folders)
	}
	p, err := locate(folders, at)
	if err != nil || p.covers(at) {
		return p.cut, err
	}
	err = fmt.Errorf("the mirror has no cut of %s. The last before it is that of %s", Time(at), Time(p.cut.Time))
	if p.next != nil {
		err = fmt.Errorf("%w, and the next that of %s", err, Time(p.next.time()))
	}
	if len(folders) > 1 && !oneHistory(folders) {
		return nil, fmt.Errorf("%w\n%w", err, whichSide(folders))
	}
	return nil, fmt.Errorf("%w\nGive the time of a cut, if you mean that", err)
}

// Around returns the last cut by a time, however old, and the next in the group's history, if there is one.
func Around(dir string, at time.Time) (before, after *Moment, _ error) {
	folders, err := listSome(dir)
	if err != nil {
		return nil, nil, err
	}
	p, err := locate(folders, at)
	if err == nil {
		err = p.damage
	}
	if err == nil && p.after == nil && p.following != nil {
		p.after, err = p.following.firstCut()
	}
	if err != nil {
		return nil, nil, err
	}
	return p.cut, p.after, nil
}

// FindStamp returns the last cut that has just that stamp.
func FindStamp(dir string, epoch, index uint64) (*Moment, error) {
	folders, err := listSome(dir)
	if err != nil {
		return nil, err
	}
	wanted := stamp{epoch, index}
	var failure error
	for _, f := range slices.Backward(folders) {
		for _, s := range slices.Backward(stretchesOf(f)) {
			first := s.files[s.closes].label()
			if first != nil && stampOf(first.To).compare(wanted) > 0 {
				continue
			}
			var found *Moment
			for cut, err := range s.cuts() {
				if failure = cmp.Or(failure, err); err != nil || stampOf(cut.last.To).compare(wanted) > 0 {
					break
				} else if stampOf(cut.last.To) == wanted {
					found = cut
				}
			}
			if found != nil {
				return found, nil
			} else if first != nil && stampOf(first.To) != wanted {
				break
			}
		}
	}
	return nil, errors.Join(fmt.Errorf("the mirror has no cut of epoch %d, index %d", epoch, index), failure)
}

func findLast(folders []folder) (*Moment, error) {
	if !oneHistory(folders) {
		return nil, whichSide(folders)
	}
	last, err := lastOf(stretchesOf(folders...))
	if newest := folders[len(folders)-1]; len(newest.bases()) == 0 {
		err = newest.whyNoCut()
	}
	if err != nil {
		return nil, offer(err, last)
	}
	return last, nil
}

// offer adds the last cut before some damage to its error.
func offer(err error, last *Moment) error {
	if last == nil {
		return err
	}
	return fmt.Errorf("%w\nThe last time before that which can be had is %s", err, Time(last.Time))
}

func whichSide(folders []folder) error {
	var text strings.Builder
	text.WriteString("the group may have lost data while it was mirrored, so say which side of that you mean:")
	for i, f := range folders {
		side := "before the loss"
		if i == len(folders)-1 {
			side = "after it"
		}
		if moment, _ := lastOf(stretchesOf(f)); moment != nil {
			fmt.Fprintf(&text, "\n  --at %s   %s: %s, in epoch %d", Time(moment.Time), side, Keys(moment.Keys, moment.Unswept()), moment.Epoch)
		} else {
			fmt.Fprintf(&text, "\n  (%s, %s has no whole cut)", side, f.path)
		}
	}
	return errors.New(text.String())
}

// A place is what lies between one cut and the next.
type place struct {
	// cut is nil if damage begins a stretch.
	cut    *Moment
	damage error
	// hides says that the names of the files after the damage allow a cut of the time there.
	hides bool
	// next is the next cut, or at least its time, unless there is none. It is after, or else the first of following.
	next      *frame
	after     *Moment
	following *stretch
	// own counts the stretches up to its own.
	own int
}

// covers reports whether its cut stands for a time that lies in it.
func (p place) covers(at time.Time) bool {
	if p.cut == nil || p.cut.Time.Equal(at) || p.damage != nil || p.cut.last.AheadMillis != 0 {
		return p.cut != nil && p.cut.Time.Equal(at)
	}
	// An earlier program did not store the last idle cut. Within one file, at least it was not restarted.
	if p.next != nil && (p.cut.last.RanMillis == 0 && p.next.path == p.cut.last.path || p.idleUntil(at)) {
		return at.Sub(p.cut.Asked) <= idleSlack
	}
	return at.Sub(p.cut.Asked) <= slack
}

// idleUntil reports whether the next cut shows that nothing had changed shortly before a time, by a clock that did not jump.
func (p place) idleUntil(at time.Time) bool {
	pause := p.next.time().Sub(p.cut.Time)
	return stampOf(p.next.To) == stampOf(p.cut.last.To) && pause >= 0 && pause <= idleSlack && p.next.AheadMillis == 0 && at.Sub(p.next.asked()) <= slack
}

// locate returns the one place in which a time lies. That has a cut.
func locate(folders []folder, at time.Time) (place, error) {
	stretches := stretchesOf(folders...)
	var covering, others []place
	for i := range stretches {
		for _, p := range placesIn(stretches, i, at) {
			if p.covers(at) {
				covering = append(covering, p)
			} else if p.next == nil || at.Before(p.next.time()) || p.hides {
				others = append(others, p)
			}
		}
	}
	covering = slices.CompactFunc(covering, func(a, b place) bool { return stampOf(a.cut.last.To) == stampOf(b.cut.last.To) })
	damaged := slices.IndexFunc(others, func(p place) bool { return p.damage != nil })
	switch {
	case len(covering) > 1:
		return place{}, whichTime(at, covering)
	case len(covering) == 1 && (damaged < 0 || covering[0].cut.Time.Equal(at)):
		return covering[0], nil
	case damaged >= 0:
		p := others[damaged]
		if p.cut == nil {
			p.cut, _ = lastOf(stretches[:p.own])
		}
		return place{}, offer(p.damage, p.cut)
	case len(others) > 1:
		return place{}, whichTime(at, others)
	case len(others) == 1 && others[0].cut.last.AheadMillis != 0:
		return place{}, clockDiffered(at, others[0].cut)
	case len(others) == 1:
		return others[0], nil
	case len(stretches) == 0:
		return place{}, folders[len(folders)-1].whyNoCut()
	}
	return place{}, fmt.Errorf("the first time that can be had in %s is %s", stretches[0].path, Time(stretches[0].begins()))
}

// placesIn returns the places of one stretch that begin by a time and do not end by it. One where the clock fell has no end.
// It reads no further than the names of the files allow such a place to be.
func placesIn(stretches []stretch, i int, at time.Time) (places []place) {
	s, last := stretches[i], place{own: i + 1}
	if i+1 < len(stretches) {
		last.following = &stretches[i+1]
		last.next = &frame{Label: cmp.Or(last.following.files[last.following.closes].label(), &pb.Label{Millis: last.following.begins().UnixMilli()})}
	}
	lies := func(from time.Time, next *frame) bool {
		return !from.After(at) && (next == nil || at.Before(next.time()) || next.time().Before(from))
	}
	lastNear := ""
	for _, f := range s.files[s.closes:s.ends] {
		if f.began.Sub(at).Abs() <= fileAge+idleSlack {
			lastNear = f.path
		}
	}
	if lastNear == "" && (s.begins().After(at) || last.next != nil && !at.Before(last.next.time())) {
		return nil
	}
	from := s.begins()
	for cut, err := range s.cuts() {
		if last.damage = err; err != nil {
			break
		}
		if last.cut != nil && lies(from, cut.last) {
			places = append(places, place{cut: last.cut, next: cut.last, after: cut})
		}
		if last.cut, from = cut, cut.Time; cut.last.path > lastNear && from.After(at) {
			return places
		}
	}
	for j := s.closes; last.damage != nil && j < s.ends; j++ {
		f, next := s.files[j], last.next
		if j+1 < s.ends {
			next = &frame{Label: &pb.Label{Millis: s.files[j+1].began.UnixMilli()}}
		}
		last.hides = last.hides || (last.cut == nil || f.path > last.cut.last.path) && at.Sub(f.began) <= fileAge+idleSlack && lies(f.began, next)
	}
	if lies(from, last.next) || last.hides {
		places = append(places, last)
	}
	return places
}

func clockDiffered(at time.Time, cut *Moment) error {
	return fmt.Errorf("the mirror's clock differed from the group's, so no cut is known to be of %s\n"+
		"The last before it by the mirror's clock is that of %s, when the group's showed about %s. Give the time of a cut by the mirror's clock, if you mean that",
		Time(at), Time(cut.Time), Time(time.UnixMilli(cut.last.Millis-cut.last.AheadMillis)))
}

func whichTime(at time.Time, places []place) error {
	var text strings.Builder
	fmt.Fprintf(&text, "the mirror's clock passed %s more than once, so say which cut you mean. The oldest comes first:", Time(at))
	for _, p := range places {
		fmt.Fprintf(&text, "\n  --at %s   %s, when the clock showed %s", p.cut.Stamp(), Keys(p.cut.Keys, p.cut.Unswept()), Time(p.cut.Time))
	}
	return errors.New(text.String())
}
