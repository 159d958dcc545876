package remote

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// A gateway whose replica is not good links to all that it knows, and listens until one is better. So dead
// replicas cost it no time, however many they are. Otherwise it looks at one other now and then, and moves
// if that has fewer gateways by two, or if its own is slow and that one is not. A far gateway also keeps one other link warm, since to connect takes three round trips.

const (
	// grace lets a short election pass before the search begins.
	grace = 200 * time.Millisecond
	// A candidate is not chosen until the others have had hearing to answer too, or at the start joining.
	hearing, joining = 50 * time.Millisecond, time.Second
	// An endpoint that has failed is tried again after firstPause, and then ever later, up to longestPause.
	firstPause, longestPause = 100 * time.Millisecond, time.Second
	// scoutInterval is the mean time between two looks at another replica.
	scoutInterval = 10 * time.Second
	// A replica is slow once its batches have taken over slowWait for slowFor. The looks then come sooner, less so the longer that lasts.
	slowWait, slowFor = 200 * time.Millisecond, 500 * time.Millisecond
	// A gateway's own load may make any replica slow. So each move from a slow one lets it bear the next three times as long, up to longestSlow.
	longestSlow = 13500 * time.Millisecond
	// A gateway is far from a round trip of farTrip. It speaks on its warm link once in warmInterval.
	farTrip, warmInterval = 250 * time.Millisecond, 5 * time.Second
	// logInterval is how often the failure of one endpoint is logged.
	logInterval = time.Minute
)

// chooser is the part of a carrier that decides on its links.
//
// Invariant: none is needed.
// Restored: no wait is longer than its constant, and each move learns the members anew.
type chooser struct {
	// endpoints are those that were given, and learnt the members' that were not.
	endpoints, learnt []string
	failures          map[string]failure
	// hosts is as in the Config. An address may have so many links.
	hosts func(address string) int
	// members has all their addresses, of which a majority must serve.
	members  []string
	majority int
	// group is empty until the gateway has joined one.
	group, groupCheck string
	// succession is that of the latest site that it has met. It never goes back to an earlier one.
	succession        uint32
	groupTime, timeAt time.Time
	// unwell is how long the current link has not been good, and scoutIn the time until the next look around.
	unwell, scoutIn time.Duration
	// slow is how long its replica's batches have taken over slowWait. It bears that for slowFor and for inured, which runs out while they are quick.
	slow, inured time.Duration
	moves        uint64
	// warming is set unless the last look around was for a warm link, and has found none.
	warming bool
}

// A failure is an endpoint's latest. It is tried again after pause.
type failure struct {
	err        error
	at, logged time.Time
	pause      time.Duration
}

func (c *chooser) groupID() uint64 {
	id, _ := strconv.ParseUint(c.group, 16, 64) // zero until it has joined
	return id
}

// vet refuses a replica of another group or release.
func (c *carrier) vet(l *link) error {
	switch s := l.standing; {
	case s != nil && s.Version != pb.LinkVersion:
		return errVersion
	case s == nil || s.Check != pb.SiteCheck(s.Group, s.Succession):
		return errors.New("the group's name was damaged on its way")
	case c.group != "" && s.Group != c.group:
		return fmt.Errorf("it is of the group %s, and this gateway serves %s", s.Group, c.group)
	case s.Succession < c.succession:
		return errSucceeded
	}
	return nil
}

var (
	errSucceeded = errors.New("a reserve has taken its site's place")
	errVersion   = errors.New("it and this gateway are of different releases; upgrade the older one")
)

// followSuccessor leaves a site as soon as a later one is heard. A reserve takes no link until it has been filled.
func (c *carrier) followSuccessor(now time.Time) {
	heard := slices.DeleteFunc(slices.Clone(c.links), func(l *link) bool { return l.ended || l.standing == nil || l.standing.Group != c.group })
	for _, l := range heard {
		if s := l.standing; s.Succession > c.succession && c.vet(l) == nil {
			c.succession, c.groupCheck = s.Succession, s.Check
		}
	}
	for _, l := range heard {
		if l.standing.Succession < c.succession {
			c.drop(l, errSucceeded, now)
		}
	}
}

// drop ends a link that has failed.
func (c *carrier) drop(l *link, err error, now time.Time) {
	if l.end(); l == c.current {
		c.leave()
	}
	f := c.failures[l.address]
	if now.Sub(f.at).Abs() > firstWord+2*longestPause {
		f.pause = 0
	}
	if f.err, f.at, f.pause = err, now, min(max(2*f.pause, firstPause), longestPause); now.Sub(f.logged).Abs() > logInterval {
		f.logged = now
		c.log.Warn("cannot use a replica", "address", l.address, "why", err)
	}
	c.failures[l.address] = f
}

func (c *carrier) leave() {
	if l := c.current; l != nil {
		c.current = nil
		c.takeBack(l)
	}
}

func (c *carrier) candidates() []*link {
	return slices.DeleteFunc(slices.Clone(c.links), func(l *link) bool { return l.chosen || l.ended })
}

func (c *carrier) choose(now time.Time) {
	if slices.ContainsFunc(c.links, func(l *link) bool { return l.standing.GetSuccession() != c.succession }) {
		c.followSuccessor(now)
	}
	own := c.current.grade()
	if c.unwell = max(c.unwell, 0) + tick; own == good {
		c.unwell = 0
	}
	if c.slow = min(max(c.slow, 0), time.Minute) + tick; own != good || c.current.wait() <= slowWait {
		c.slow, c.inured = 0, c.inured-tick
	}
	c.inured = min(max(c.inured, 0), longestSlow-slowFor)
	// To connect takes three round trips, so that begins before the link is given up.
	searching := own == dead || c.unwell > grace || c.current.silent > c.current.patience()/2
	if best := c.best(now); best != nil && (searching && best.grade() > own || best.grade() == good && own == good && c.prefers(best)) {
		c.move(best)
	} else if searching {
		c.search(now)
	} else if own == good {
		c.scout(now)
	}
	if l := c.current; l != nil {
		if c.learn(l); l.standing.Trouble == "" { // a replica that is cut off has only its own clock
			c.groupTime, c.timeAt = time.UnixMilli(l.standing.Time), l.standingAt
		}
	}
}

// prefers compares a good link with the current one, which is good too.
func (c *carrier) prefers(other *link) bool {
	// The first calls on a far link take two round trips, so a warm one is taken before the other is given up. That keeps its writes.
	if c.current.quickest >= farTrip && c.current.silent > c.current.patience()*3/4 && other.silent < c.current.silent && !c.crossing {
		return true
	}
	if c.tooSlow() && c.current.slowerThan(other) {
		return true
	}
	return other.standing.Gateways+2 <= c.current.standing.Gateways && (c.inured == 0 || c.tooSlow()) && !other.slowerThan(c.current) && !c.crossing
}

func (c *chooser) tooSlow() bool { return c.slow >= slowFor+c.inured }

// best returns nil until the candidates have had time to answer.
func (c *carrier) best(now time.Time) *link {
	all := c.candidates()
	heard, wait := slices.DeleteFunc(slices.Clone(all), func(l *link) bool { return l.grade() == dead }), hearing
	if c.group == "" {
		wait = joining
	}
	if len(heard) == 0 || len(heard) < len(all) && !slices.ContainsFunc(heard, func(l *link) bool { return now.Sub(l.greeted).Abs() >= wait }) {
		return nil
	}
	if c.group == "" {
		c.join(heard, now)
		return nil
	}
	// A second of waiting weighs as much as five gateways.
	load := func(l *link) float64 { return float64(l.standing.Gateways) + l.luck + float64(l.wait()/slowWait) }
	return slices.MinFunc(heard, func(a, b *link) int { return cmp.Or(cmp.Compare(b.grade(), a.grade()), cmp.Compare(load(a), load(b))) })
}

// join takes the group of most endpoints. Under TLS there can be only one.
func (c *carrier) join(heard []*link, now time.Time) {
	votes := map[string]int{}
	for _, l := range heard {
		votes[l.standing.Group]++
	}
	most := slices.Max(slices.Collect(maps.Values(votes)))
	maps.DeleteFunc(votes, func(_ string, count int) bool { return count < most })
	for _, l := range heard {
		if len(votes) == 1 && votes[l.standing.Group] > 0 {
			c.group, c.groupCheck = l.standing.Group, pb.GroupCheck(l.standing.Group)
		}
	}
	for _, l := range heard {
		if c.group == "" {
			c.drop(l, fmt.Errorf("it is of the group %s, and as many endpoints are of another", l.standing.Group), now)
		} else if err := c.vet(l); err != nil {
			c.drop(l, err, now)
		}
	}
}

func (c *carrier) move(to *link) {
	c.log.Info("using a replica", "address", to.address, "replica", fmt.Sprint("r", to.standing.Seat+1), "because", c.whyLeave())
	if c.tooSlow() {
		c.inured = 3*(slowFor+c.inured) - slowFor
	}
	if c.leave(); !c.timeAt.IsZero() {
		c.moves++
	}
	c.current, to.chosen, c.unwell, c.scoutIn = to, true, 0, scoutInterval/2+rand.N(scoutInterval)
	c.calm, c.slow, c.warming = 0, 0, true
	c.marks.startOver()
	to.lane.Probe()
	delete(c.failures, to.address)
}

func (c *carrier) whyLeave() string {
	switch l := c.current; {
	case l == nil:
		return "it has none"
	case l.silent > l.patience()*3/4:
		return "the last has fallen silent"
	case l.grade() == dead:
		return "the last does not hear it"
	case l.grade() == troubled:
		return "the last cannot serve: " + l.standing.Trouble
	case l.grade() == weary:
		return "the last lags"
	case c.tooSlow():
		return "the last is slow"
	}
	return "the last has more gateways"
}

// learn takes the members' addresses if they evidently work from here, or if the members have changed.
// Otherwise the endpoints that were given may be those of proxies or tunnels, which must not be bypassed.
func (c *chooser) learn(from *link) {
	var members []string
	for _, url := range from.members {
		_, address, _ := strings.Cut(url, "://")
		members = append(members, address)
	}
	c.members, c.majority = slices.Clone(members), from.majority
	given := func(address string) bool { return slices.Contains(c.endpoints, address) }
	if len(members) > 0 && (from.standing.Manifest > 0 || slices.ContainsFunc(members, given)) {
		c.learnt = slices.DeleteFunc(members, given)
	}
}

// unlinked returns the endpoints that may be tried now.
func (c *carrier) unlinked(now time.Time) []string {
	known := slices.Concat(c.endpoints, c.learnt)
	maps.DeleteFunc(c.failures, func(address string, _ failure) bool { return !slices.Contains(known, address) })
	return slices.DeleteFunc(known, func(address string) bool {
		free := 1
		if c.hosts != nil {
			free = c.hosts(address)
		}
		for _, l := range c.links {
			if l.address == address && (l == c.current || !l.chosen && !l.ended) {
				free--
			}
		}
		f := c.failures[address]
		return free <= 0 || now.Sub(f.at).Abs() < min(f.pause, longestPause)
	})
}

func (c *carrier) open(address string, now time.Time) {
	l := &link{address: address, opened: now, luck: 2 * rand.Float64(), calls: map[uint64]*call{}}
	l.wire = c.world.connect(l)
	l.wire.send(&pb.Upward{Version: pb.LinkVersion}, 0)
	c.links = append(c.links, l)
}

func (c *carrier) search(now time.Time) {
	for _, address := range c.unlinked(now) {
		c.open(address, now)
	}
}

// scout ends the candidates that have been found no better, and in time tries another.
func (c *carrier) scout(now time.Time) {
	wantsWarm := c.current.quickest >= farTrip
	for _, l := range c.candidates() {
		if wantsWarm && l.grade() == good {
			wantsWarm, c.warming = false, true
			l.keepWarm(now)
		} else if l.standing != nil && now.Sub(l.greeted).Abs() > 2*hearing {
			l.end()
		}
	}
	if wantsWarm && c.warming && len(c.candidates()) == 0 {
		c.scoutIn, c.warming = 0, false
	}
	if c.scoutIn = min(c.scoutIn, 2*scoutInterval) - tick; c.scoutIn > 0 && c.slow != slowFor+c.inured {
		return
	}
	slow := c.tooSlow()
	if c.scoutIn = scoutInterval/2 + rand.N(scoutInterval); slow {
		c.scoutIn = min(c.scoutIn, c.slow/2)
	}
	if others := c.unlinked(now); len(others) > 0 && (wantsWarm || slow || c.current.standing.Gateways >= 2) {
		c.open(others[rand.N(len(others))], now)
	}
}

// keepWarm asks for as few beats as show that the replica lives.
func (l *link) keepWarm(now time.Time) {
	if (l.spoke == 0 || l.clock(now)-l.spoke >= uint64(warmInterval.Milliseconds())) && !l.wire.full() {
		l.send(&pb.Upward{Rest: uint32(l.quickest.Milliseconds() + leastPatience.Milliseconds()/2)}, now)
	}
}

// unreachable names each endpoint, and what is wrong with it.
func (c *carrier) unreachable() error {
	var reasons []string
	for _, address := range slices.Concat(c.endpoints, c.learnt) {
		if f, failed := c.failures[address]; failed {
			reasons = append(reasons, fmt.Sprintf("%s: %v", address, f.err))
		}
	}
	if len(reasons) == 0 && c.group == "" {
		return errStarting
	}
	return fmt.Errorf("no replica can be reached: %s", cmp.Or(strings.Join(reasons, "; "), "none answers"))
}
