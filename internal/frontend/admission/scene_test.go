package admission

import (
	"math/rand/v2"
	"slices"
	"time"
)

// A scene is one replica and its clients, in steps of a millisecond. The load is usual, or else under half of the
// peak, except from sceneBegins to sceneEnds. One processor reads the sockets and serves the calls.
type scene struct {
	// peak is the calls that can be served in a step, and load what is offered as a multiple of that.
	// Of a call's cost, the share arrival is spent even if it is refused.
	peak, load, usual, arrival float64
	// delay is the wait with no queue. As the scene begins, that grows by slower.
	delay, slower int
	// Then the process stands still for pause, or reads its sockets but is answered nothing for outage.
	pause, outage int
	// jitter is the mean of the outages that come three times a second.
	jitter float64
	// burst multiplies the load in the first tenth of each second. flood is the load of one more client.
	burst, flood float64
	floodRenews  bool
	// closed clients each ask again once answered.
	closed  int
	clients manner
	// As the scene begins, the controller becomes damaged, unread calls appear in the sockets, and admitted ones in the queue.
	damaged          *Controller
	unread, admitted int
	seed             uint64
}

const sceneBegins, sceneEnds, playEnds = 3000, 28_000, 40_000

// A manner is how clients retry. All give up after giveUp, or at a final refusal.
type manner int

const (
	// hasty clients send a copy after 300 ms or a refusal, and another each time that the wait has doubled.
	hasty manner = iota
	// stock clients send no copy, but answer each invitation to retry after 25 ms, up to a hundred times.
	stock
)

const giveUp, inTime = 5000, 300

type call struct {
	due, pause, copies, refusals int
	renewal, flood, ended        bool
}

type waiting struct {
	*call
	admitted, ahead int
}

// A tally counts the calls that fell due in some span.
type tally struct{ offered, served, prompt, renewals, renewalsServed, renewalsPrompt float64 }

type play struct {
	scene
	controller Controller
	random     *rand.Rand
	now        int
	agenda     [playEnds + 2*giveUp][]func()
	// sockets has what came since this lap of the loop began, and lap what is left of that. That all came after cleared.
	sockets, lap      []*call
	lapBegan, cleared int
	queue             []waiting
	waiting           Load
	flooding          Load
	// cost is that of reading one call of this lap.
	cost       float64
	lateIsWell bool
	// credit is the work that the processor may yet do.
	credit float64
	// tallies has one for each tenth of a second. renewed counts the answers to renewals, by when they came.
	tallies [playEnds / 100]tally
	renewed [playEnds / 100]int
	// read counts the calls that were admitted in each second.
	read [playEnds / 1000]int
}

func millis(n int) time.Duration { return time.Duration(n) * time.Millisecond }

func (p *play) in(steps int, do func()) { p.agenda[p.now+steps] = append(p.agenda[p.now+steps], do) }

func (p *play) begin() {
	c := &call{due: p.now, renewal: p.random.IntN(4) == 0, pause: inTime}
	t := &p.tallies[p.now/100]
	if t.offered++; c.renewal {
		t.renewals++
	}
	p.send(c)
	if p.in(giveUp, func() { p.end(c, false) }); p.clients != stock {
		p.in(inTime, func() { p.rescue(c) })
	}
}

func (p *play) send(c *call) {
	if !c.ended {
		c.copies++
		p.sockets = append(p.sockets, c)
	}
}

// rescue begins a hasty client's copies.
func (p *play) rescue(c *call) {
	var again func()
	again = func() {
		if p.send(c); !c.ended {
			p.in(c.pause, again)
			c.pause *= 2
		}
	}
	if c.pause == inTime {
		again()
	}
}

func (p *play) refuse(c *call, verdict Verdict) {
	switch c.copies, c.refusals = c.copies-1, c.refusals+1; {
	case c.flood:
	case verdict == Refuse, c.refusals > 100:
		if c.pause = giveUp; c.copies == 0 {
			p.end(c, false)
		}
	case p.clients == stock:
		p.in(25, func() { p.send(c) })
	default:
		p.in(10, func() { p.rescue(c) })
	}
}

func (p *play) end(c *call, served bool) {
	if c.ended || c.flood {
		return
	}
	if c.ended = true; p.closed > 0 && c.due >= sceneBegins && p.now < sceneEnds {
		p.in(10, p.begin)
	}
	if t := &p.tallies[c.due/100]; served {
		prompt := 0.0
		if p.now-c.due < inTime {
			prompt = 1
		}
		if t.served, t.prompt = t.served+1, t.prompt+prompt; c.renewal {
			t.renewalsServed, t.renewalsPrompt = t.renewalsServed+1, t.renewalsPrompt+prompt
		}
	}
}

func (p *play) count(c *call, sign int) {
	add := func(to *Load) {
		if c.renewal {
			to.Renewals += sign
		} else {
			to.Others += sign
		}
	}
	if add(&p.waiting); c.flood {
		add(&p.flooding)
	}
}

func (p *play) admit(c *call) {
	p.queue = append(p.queue, waiting{c, p.now, p.waiting.Renewals + p.waiting.Others})
	p.count(c, 1)
	p.read[p.now/1000]++
}

// readSockets spends some credit on the sockets, in no order. It knows only that a call came after the last lap began.
func (p *play) readSockets(credit float64) {
	for began := false; credit > 0; credit, p.credit = credit-p.cost, p.credit-p.cost {
		if len(p.lap) == 0 && !began {
			began, p.lap, p.sockets, p.cleared, p.lapBegan = true, p.sockets, nil, p.lapBegan, p.now
			// Half of the cost is the read's, which the calls of one connection share. Each has a call every 300 ms at the peak.
			p.cost = p.arrival / 2 * (1 + min(300*p.peak/float64(len(p.lap)+1), 1))
			p.random.Shuffle(len(p.lap), func(i, j int) { p.lap[i], p.lap[j] = p.lap[j], p.lap[i] })
		}
		if len(p.lap) == 0 {
			return
		}
		c, own := p.lap[0], Load{}
		if p.lap = p.lap[1:]; c.flood {
			own = p.flooding
		}
		if verdict := p.controller.Judge(Call{millis(p.now - p.cleared), c.renewal, own}, p.waiting, Abreast); verdict == Admit {
			p.admit(c)
		} else {
			p.refuse(c, verdict)
		}
	}
}

// serve answers, as one batch, what the credit covers.
func (p *play) serve() {
	count := min(int(max(p.credit, 0)/(1-p.arrival)), len(p.queue))
	batch := p.queue[:count]
	if p.queue, p.credit = p.queue[count:], min(p.credit-float64(count)*(1-p.arrival), 1); count == 0 {
		return
	}
	p.in(p.delay*3/4+p.random.IntN(p.delay/2), func() {
		p.controller.Observe(count, batch[count-1].ahead, millis(p.now-batch[0].admitted))
		for _, c := range batch {
			if p.count(c.call, -1); c.renewal {
				p.renewed[p.now/100]++
			}
			p.end(c.call, true)
		}
	})
}

// expire is the batcher's: what the group has not taken in a second is refused.
func (p *play) expire() {
	late := slices.IndexFunc(p.queue, func(c waiting) bool { return p.now-c.admitted <= 1000 })
	if late < 0 {
		late = len(p.queue)
	}
	for _, c := range p.queue[:late] {
		p.count(c.call, -1)
		p.refuse(c.call, Retry)
	}
	p.queue = p.queue[late:]
}

func (p *play) offer() float64 {
	switch {
	case p.now < sceneBegins || p.now >= sceneEnds:
		return p.peak * p.usual
	case p.burst == 0:
		return p.peak * p.load
	case p.now%1000 < 100:
		return p.peak * p.load * p.burst
	}
	return p.peak * p.load * (10 - p.burst) / 9
}

func (p *play) upset() {
	if p.delay += p.slower; p.damaged != nil {
		p.controller = *p.damaged
	}
	for range p.closed {
		p.begin()
	}
	for range p.unread {
		p.sockets = append(p.sockets, &call{ended: true, renewal: p.random.IntN(4) == 0})
	}
	for range p.admitted {
		p.admit(&call{ended: true})
	}
}

func (s scene) play() *play {
	if s.usual == 0 {
		s.usual = min(s.load, 0.45)
	}
	p := &play{scene: s, random: rand.New(rand.NewPCG(1, s.seed))}
	for owed, flood, silent, reviewed := 0.0, 0.0, 0, 0; p.now < playEnds; p.now++ {
		since := p.now - sceneBegins
		if since == 0 {
			p.upset()
		} else if p.random.IntN(333) == 0 {
			silent += int(p.random.ExpFloat64() * s.jitter)
		}
		for owed += p.offer(); owed >= 1 && p.now < playEnds-giveUp; owed-- {
			p.begin()
		}
		for flood += s.flood * s.peak; flood >= 1; flood-- {
			if since >= 0 && p.now < sceneEnds {
				p.send(&call{flood: true, renewal: s.floodRenews})
			}
		}
		for _, do := range p.agenda[p.now] {
			do()
		}
		if p.agenda[p.now] = nil; since >= 0 && since < s.pause {
			continue
		}
		// The loop has no priority: beside a group with work to do, it gets half of the processor.
		outage := since >= 0 && since < s.outage
		if p.credit += s.peak; len(p.queue) > 0 && !outage {
			p.readSockets(s.peak / 2)
		} else {
			p.readSockets(s.peak)
		}
		if silent > 0 || outage {
			silent, p.credit = max(silent-1, 0), min(p.credit, 0)
		} else if p.now%5 == 0 {
			p.serve()
		}
		if p.now-reviewed >= 100 {
			if p.controller.Review(millis(p.now - reviewed)); outage {
				p.expire()
			}
			reviewed = p.now
		}
	}
	return p
}

// between sums the calls that fell due in a span.
func (p *play) between(from, to int) (sum tally) {
	for _, t := range p.tallies[from/100 : to/100] {
		sum = tally{sum.offered + t.offered, sum.served + t.served, sum.prompt + t.prompt,
			sum.renewals + t.renewals, sum.renewalsServed + t.renewalsServed, sum.renewalsPrompt + t.renewalsPrompt}
	}
	return sum
}

func (p *play) failed() float64 {
	all := p.between(0, playEnds)
	return all.offered - all.served
}

// wellAfter is how long after a time 99% of each second's calls were served, and promptly if the group is near.
func (p *play) wellAfter(from, until int) int {
	for at := until - 1000; at >= from; at -= 100 {
		if t := p.between(at, at+1000); t.served < 0.99*t.offered || p.delay < inTime/2 && !p.lateIsWell && t.prompt < 0.99*t.offered {
			return at + 100 - from
		}
	}
	return 0
}

// possible is how many calls a second the processor could serve, beside refusing the rest once.
func (s scene) possible() float64 {
	return 1000 * s.peak * min(s.load, (1-(s.load+s.flood)*s.arrival)/(1-s.arrival))
}
