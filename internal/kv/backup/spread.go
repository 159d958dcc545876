package backup

import (
	"cmp"
	"context"
	"slices"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// The replica that gets a step sends it to all the others. So through one replica of nine, a restore takes eight times the
// state's time on a link. Through all at once, each link carries the state about once.
const (
	// Small steps keep the links evenly busy.
	stepsPerLane, spreadBytes = 4, 256 << 10
	// What a step takes beyond the quickest large one is a queue on the replicas' links, in which their heartbeats wait too.
	// One more step may be in flight after a large one met under shortQueue, and one fewer after any met over longQueue.
	largeStep             = spreadBytes / 2
	shortQueue, longQueue = 350 * time.Millisecond, 700 * time.Millisecond
	// laneTimeout is far below the time in which a group gives a restore up.
	laneTimeout = 5 * time.Second
	mostBreaks  = 6
	// So is keepAliveEvery, even if four lanes in a row are dead.
	keepAliveEvery = 3 * time.Second
)

// Spread returns an Ask for a restore whose pages have each key once, as those of [Verified.Final] do, so that their order is free.
// It may answer a page before the group has, and give its error to a later request. Any other request waits for all pages.
// Each lane reaches one replica. A page that a lane fails to carry is asked of the group, and the lane rests, twice as long
// each time until it has carried one. An election breaks every lane at once, so none is given up for good.
func Spread(group Ask, lanes []Ask) Ask {
	s := &spreader{group: group, last: carried{size: firstStepBytes, took: stepTime}, width: 1, done: make(chan carried, stepsPerLane*len(lanes)+1)}
	for _, ask := range lanes {
		s.lanes = append(s.lanes, &lane{ask: ask})
	}
	return s.ask
}

// A spreader belongs to its caller's goroutine.
type spreader struct {
	group           Ask
	lanes           []*lane
	width, inFlight int
	done            chan carried
	// last is the latest page of some size that arrived at its first try.
	last carried
	// quickest is zero, or the least time that a large step has taken.
	quickest time.Duration
	err      error
}

type lane struct {
	ask              Ask
	inFlight, breaks int
	restsUntil       time.Time
}

func (s *spreader) usable() []*lane {
	now := time.Now()
	return slices.DeleteFunc(slices.Clone(s.lanes), func(l *lane) bool { return l.restsUntil.After(now) })
}

// carried is what became of a page.
type carried struct {
	lane   *lane
	broken bool
	size   int
	took   time.Duration
	err    error
}

func (s *spreader) ask(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	if page := request.GetRestore().GetPage(); page != nil && page.Summary == nil {
		for part := range parts(page, new(spreadBytes)) {
			s.send(ctx, &pb.Request{Op: &pb.Request_Restore{Restore: &pb.RestoreRequest{Id: request.GetRestore().Id, Step: &pb.RestoreRequest_Page{Page: part}}}})
			if s.await(func() bool { return s.inFlight < s.width }); s.err != nil {
				break
			}
		}
		if s.err == nil {
			return new(pb.Response), nil
		}
	}
	if s.await(func() bool { return false }); s.err != nil && request.GetRestore() != nil {
		return nil, s.err
	}
	return s.group(ctx, request)
}

func (s *spreader) send(ctx context.Context, request *pb.Request) {
	c := carried{size: request.SizeVT()}
	// A client sends no copy of a large call, so a replica that lags would hold it until the restore has ended. A thin link
	// must not pass for that, so the group's first try has four times as long as such a page should take.
	first, patience := s.group, max(laneTimeout, 4*s.last.took*time.Duration(1+c.size/max(s.last.size, firstStepBytes)))
	if lanes := s.usable(); s.width > 1 && len(lanes) > 0 {
		c.lane = slices.MinFunc(lanes, func(a, b *lane) int { return a.inFlight - b.inFlight })
		c.lane.inFlight++
		first, patience = c.lane.ask, laneTimeout
	}
	s.inFlight++
	go func() {
		began := time.Now()
		defer s.keepAlive(ctx, request.GetRestore().Id)()
		brief, cancel := context.WithTimeout(ctx, patience)
		_, err := first(brief, &pb.Request{Op: request.Op})
		cancel()
		if c.broken = err != nil; c.broken { // To stage a page twice does no harm.
			_, c.err = s.group(ctx, &pb.Request{Op: request.Op})
		}
		c.took = time.Since(began)
		s.done <- c
	}()
}

// keepAlive sends empty steps on other connections until it is stopped, since one large value may take longer
// to cross than the group waits for a step. The lanes take turns, and their errors say nothing of the page.
func (s *spreader) keepAlive(ctx context.Context, id uint32) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	go func() {
		for turn, ticks := 0, time.Tick(keepAliveEvery); len(s.lanes) > 0; turn++ {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
			go func() {
				_, _ = s.lanes[turn%len(s.lanes)].ask(ctx, &pb.Request{Op: &pb.Request_Restore{Restore: &pb.RestoreRequest{Id: id, Step: &pb.RestoreRequest_Page{Page: new(pb.Page)}}}})
			}()
		}
	}()
	return stop
}

// await returns when there is room, or nothing is in flight.
func (s *spreader) await(room func() bool) {
	for s.inFlight > 0 && (len(s.done) > 0 || !room()) {
		c := <-s.done
		if s.inFlight--; s.err == nil {
			s.err = c.err
		}
		if c.lane != nil {
			c.lane.inFlight--
		}
		if !c.broken && c.size >= firstStepBytes/2 { // A smaller one says nothing of the link.
			s.last = c
		} else if l := c.lane; c.broken && l != nil && !l.restsUntil.After(time.Now()) {
			l.breaks = min(l.breaks+1, mostBreaks)
			l.restsUntil = time.Now().Add(laneTimeout << l.breaks)
		}
		if c.size >= largeStep && !c.broken {
			if s.quickest = min(cmp.Or(s.quickest, c.took), c.took); c.lane != nil {
				c.lane.breaks = 0
			}
		}
		if c.took > s.quickest+longQueue {
			s.width--
		} else if c.took < s.quickest+shortQueue && c.size >= largeStep {
			s.width++
		}
		s.width = max(min(s.width, stepsPerLane*len(s.usable())), 1)
	}
}
