package demo

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/server"
)

func leads(s server.Status) bool { return s.Leader != "" && s.Leader == s.Name }

func allServe(statuses []server.Status) bool {
	return slices.ContainsFunc(statuses, leads) && !slices.ContainsFunc(statuses, func(s server.Status) bool { return s.State != cluster.Serving })
}

// look returns every replica's status, empty if it gave none, and the events that are new.
func (d *demo) look() (statuses []server.Status, fresh []news) {
	statuses = make([]server.Status, d.replicas)
	var asking sync.WaitGroup
	for seat := range statuses {
		asking.Go(func() { cluster.ReadDetail(d.group.Replica(seat).Listen.Client, &statuses[seat]) })
	}
	asking.Wait()
	for seat, status := range statuses {
		if status.Detail == nil {
			continue
		}
		for _, event := range status.Events {
			if key := fmt.Sprint(seat, event.Time.UnixNano(), event.Kind); !d.told[key] {
				d.told[key], fresh = true, append(fresh, news{event, []int{seat}})
			}
		}
	}
	if len(fresh) > 0 || !allServe(statuses) {
		d.stirred = time.Now()
	}
	d.fleet.update(func(t *tally) { d.standing(statuses, t.answered) })
	return statuses, fresh
}

// steady reports that all have served for a while, with nothing to tell.
func (d *demo) steady() bool { return time.Since(d.stirred) > time.Second }

// until looks at the group until it is content, and reports whether that was in time.
func (d *demo) until(ctx context.Context, deadline time.Time, content func([]server.Status, []news) bool) bool {
	for !content(d.look()) {
		if time.Now().After(deadline) || !sleep(ctx, 250*time.Millisecond) {
			return false
		}
	}
	return true
}

// calm lets the pause go by, and returns a group that is all serving.
func (d *demo) calm(ctx context.Context) (last []server.Status, err error) {
	end := time.Now().Add(d.pause)
	if !d.until(ctx, end.Add(patience), func(statuses []server.Status, _ []news) bool {
		last = statuses
		return time.Now().After(end) && d.steady()
	}) {
		return nil, fmt.Errorf("%w: not all replicas serve, though nothing was done to them", errBroken)
	}
	return last, nil
}

// follow tells the replicas' stories until each victim has said that it serves
// again, and returns how long after the fault began the last did so.
func (d *demo) follow(ctx context.Context, began time.Time, victims []int) (took time.Duration, err error) {
	var untold []news
	var serving bool
	d.until(ctx, time.Now().Add(patience), func(statuses []server.Status, fresh []news) bool {
		for _, n := range fresh {
			if n.Time.Before(began) {
				continue
			}
			if untold = append(untold, n); n.Kind == cluster.Serving {
				took = max(took, n.Time.Sub(began))
				victims = slices.DeleteFunc(victims, func(seat int) bool { return seat == n.seats[0] })
			}
		}
		// News waits a little, for others who have the same to tell.
		if len(untold) > 0 && time.Since(untold[0].Time) > 2*time.Second {
			d.tell(untold, began, d.replicas)
			untold = nil
		}
		serving = allServe(statuses)
		return len(victims) == 0 && d.steady()
	})
	d.tell(untold, began, d.replicas)
	switch {
	case ctx.Err() != nil:
		return 0, ctx.Err()
	case !serving:
		return 0, fmt.Errorf("%w: not all replicas serve, %v after the corruption", errBroken, patience)
	case len(victims) > 0:
		d.say(yellow, "  %s told of no repair: the bytes may have missed all that was in use.", names(victims, d.replicas))
	}
	return took, nil
}

// agreement waits for an idle group to stand at one position, with one digest.
func (d *demo) agreement(ctx context.Context) (first server.Status, err error) {
	if !d.until(ctx, time.Now().Add(patience), func(statuses []server.Status, _ []news) bool {
		first = statuses[0]
		return allServe(statuses) && !slices.ContainsFunc(statuses, func(s server.Status) bool { return s.Digest != first.Digest })
	}) {
		return first, fmt.Errorf("%w: the replicas do not agree on one state", errBroken)
	}
	return first, nil
}
