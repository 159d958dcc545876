package cli

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/mirror"
)

// An end of a reversion lies between two stamps of the group. They differ only if it was given as a time: the group
// does not record when a write was made, so one between them may be on either side.
type end struct {
	low, high client.Stamp
	// cut is the mirror's at low, if it has one.
	cut *mirror.Moment
}

func (e end) String() string {
	if e.low == e.high {
		return stampText(e.low)
	}
	return fmt.Sprintf("a time between %s and %s", stampText(e.low), stampText(e.high))
}

func stampText(s client.Stamp) string { return fmt.Sprintf("%d/%d", s.Epoch, s.Index) }

// flagsFor names two ends in a way that means the same in any later run.
func flagsFor(to, until client.Stamp) string {
	return fmt.Sprintf("--to %s --until %s", stampText(to), stampText(until))
}

// A mark is an end as it was given: a time, a stamp, or neither.
type mark struct {
	time  time.Time
	stamp client.Stamp
}

func parseMark(text string, parse func(string) (time.Time, error)) (m mark, err error) {
	if epoch, index, ok := mirror.ParseStamp(text); ok && epoch != 0 {
		return mark{stamp: client.Stamp{Epoch: epoch, Index: index}}, nil
	}
	m.time, err = parse(text)
	return m, err
}

func (v *reversion) marks(now time.Time) (to, until mark, err error) {
	if to, err = parseMark(v.toFlag, pastTime); err != nil {
		return to, until, fmt.Errorf("--to: %w", err)
	}
	if v.untilFlag != "" {
		until, err = parseMark(v.untilFlag, func(text string) (time.Time, error) {
			return parseTime(text, now, cmp.Or(to.time, now.AddDate(0, 0, -1)))
		})
	}
	switch {
	case err != nil:
		err = fmt.Errorf("--until: %w", err)
	case !to.time.Before(cmp.Or(until.time, time.Now())):
		err = errOrder
	case until.time.Sub(now) > time.Minute:
		err = fmt.Errorf("--until: %s is in the future; check its time zone, or leave it out", localTime(until.time.UnixMilli()))
	case until.time.After(now): // as when the present minute is rounded up
		until = mark{}
	}
	return to, until, err
}

var errOrder = errors.New("--to must be in the past, and before --until")

// promptAnswer is how soon the group's first answer must come, to stand for the moment at which the command began.
const promptAnswer = time.Second

// fixEnds comes before anything that takes time.
func (v *reversion) fixEnds() error {
	began := time.Now()
	to, until, err := v.marks(began)
	if err != nil {
		return err
	}
	first, err := v.Do(v.ctx, client.Get(v.prefix).KeysOnly())
	if err != nil {
		return err
	}
	v.start, v.until = first.Stamp, end{low: first.Stamp, high: first.Stamp}
	if until == (mark{}) && time.Since(began) > promptAnswer {
		until.time = began
	}
	if v.to, err = v.locate(to, true); err == nil && until != (mark{}) {
		v.until, err = v.locate(until, false)
	}
	if err != nil {
		return err
	}
	for _, cut := range []*mirror.Moment{v.to.cut, v.until.cut} {
		if cut != nil && cut.Group() != v.Group() {
			return fmt.Errorf("the mirror is of group %s, but this is group %s; check --from and --endpoints", groupName(cut.Group()), groupName(v.Group()))
		}
	}
	if v.until.high.Before(v.to.low) {
		return errOrder
	} else if v.start.Before(until.stamp) {
		return fmt.Errorf("--until: the group is only at %s", stampText(v.start))
	}
	return nil
}

func (v *reversion) locate(m mark, needsCut bool) (end, error) {
	return interruptibly(v.ctx, func() (end, error) {
		if m.time.IsZero() {
			cut, err := mirror.FindStamp(v.from.path, m.stamp.Epoch, m.stamp.Index)
			if !needsCut {
				err = nil
			}
			return end{m.stamp, m.stamp, cut}, err
		}
		cut, _, err := mirror.Around(v.from.path, m.time)
		if err != nil {
			return end{}, err
		}
		e := end{low: client.Stamp{Epoch: cut.Epoch, Index: cut.Index}, high: v.start, cut: cut}
		if cut.Time.Equal(m.time) || v.start.Before(e.low) { // The first is how the other commands name a cut.
			e.high = e.low
		} else if epoch, index, found := cut.Reaching(m.time); found {
			e.high = client.Stamp{Epoch: epoch, Index: index}
		}
		return e, nil
	})
}

// choices tells how to settle an end that is in doubt.
func (v *reversion) choices() string {
	text := "To undo those changes too, give " + flagsFor(v.to.low, v.until.high)
	if v.to.high.Before(v.until.low) {
		text += "\nTo keep them, give " + flagsFor(v.to.high, v.until.low)
	}
	return text
}
