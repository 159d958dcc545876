package admission

import (
	"math/rand/v2"
	"slices"
	"time"
)

// A scene is a replica and its clients, in steps of a millisecond. The load is usual, or else under half of the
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
	// The group also stands still for stall in every stallEvery.
	stall, stallEvery int
	// age is the mean of what the loop's laps add to the bound on a call's age. If hidden is set, the group's queue cannot be timed.
	age    int
	hidden bool
	// burst multiplies the load in the first tenth of each second. flood is the load of one more client.
	burst, flood float64
	floodRenews  bool
	// closed clients each ask again once answered.
	closed  int
	clients manner
	// As the scene begins, the controller becomes damaged, unread calls appear in the sockets, and admitted ones in the queue.
	damaged          *Controller
	unread, admitted int
	// peers is how many more replicas share the processor and the group's queue. They are not damaged.
	peers int
	seed  uint64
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

type replica struct {
	Controller
	waiting, flooding Load
}

type waiting struct {
	*call
	at              *replica
	admitted, ahead int
}

// A socket has had calls since some time, and was last read at heard.
type socket struct {
	at           *replica
	calls        []*call
	since, heard int
}

// A tally counts the calls that fell due in some span, and the refusals in it.
type tally struct{ offered, served, prompt, renewals, renewalsServed, renewalsPrompt, refusals float64 }

type play struct {
	scene
	replicas []replica
	random   *rand.Rand
	now      int
	agenda   [playEnds + 2*giveUp][]func()
	// The sockets that have calls are ready, or stale and in line.
	sockets     []socket
	ready, line []*socket
	queue       []waiting
	lateIsWell  bool
	// credit is the work that the processor may yet do.
	credit float64
	// loopCredit is the loop's part of that, and lineAhead how much more of it the line has had than the other sockets.
	loopCredit, lineAhead float64
	// tallies has one for each tenth of a second. renewed counts the answers to renewals, by when they came.
	tallies [playEnds / 100]tally
	renewed [playEnds / 100]int
	// read counts the calls, but for renewals, that were admitted in each second.
	read [playEnds / 1000]int
	// queued is the least that a call has waited in the queue since the last review, or negative if none has left it.
	queued int
	// renewalsRefused counts those that were not admitted in the outage.
	renewalsRefused int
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
		p.arrive(c)
	}
}

func (p *play) arrive(c *call) {
	s := &p.sockets[p.random.IntN(len(p.sockets))]
	if s.calls = append(s.calls, c); len(s.calls) == 1 {
		s.since, p.ready = p.now, append(p.ready, s)
	}
}

// rescue begins a hasty client's copies.
func (p *play) rescue(c *call) {
	var again func()
	again = func() {
		if c.pause != giveUp && !c.ended {
			p.send(c)
			p.in(c.pause, again)
			c.pause *= 2
		}
	}
	if c.pause == inTime {
		again()
	}
}

func (p *play) refuse(c *call, verdict Verdict) {
	p.tallies[p.now/100].refusals++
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

func (r *replica) count(c *call, sign int) {
	add := func(to *Load) {
		if c.renewal {
			to.Renewals += sign
		} else {
			to.Others += sign
		}
	}
	if add(&r.waiting); c.flood {
		add(&r.flooding)
	}
}

func (p *play) admit(c *call, r *replica) {
	p.queue = append(p.queue, waiting{c, r, p.now, r.waiting.Renewals + r.waiting.Others})
	if r.count(c, 1); !c.renewal {
		p.read[p.now/1000]++
	}
}

// readSockets spends some credit as package rpc does. The line gets at least half.
func (p *play) readSockets(credit float64) {
	for p.loopCredit = min(p.loopCredit, 0) + credit; p.loopCredit > 0 && len(p.ready)+len(p.line) > 0; {
		var s *socket
		if len(p.line) == 0 {
			p.lineAhead = 0
		}
		inLine := len(p.ready) == 0 || p.lineAhead < 0
		if inLine {
			s, p.line = p.line[0], p.line[1:]
		} else if s, p.ready = p.ready[0], p.ready[1:]; p.now-s.since >= inTime {
			p.line = append(p.line, s)
			continue
		}
		// Half of the cost is the read's, which a socket's calls share.
		cost := p.arrival / 2 * float64(1+len(s.calls))
		if p.credit, p.loopCredit = p.credit-cost, p.loopCredit-cost; inLine {
			p.lineAhead = min(p.lineAhead, 0) + cost
		} else {
			p.lineAhead -= cost
		}
		p.judge(s)
	}
}

// judge knows only a bound on the calls' age.
func (p *play) judge(s *socket) {
	age := millis(min(2*(p.now-s.since)+1, p.now-s.heard))
	if p.age > 0 {
		age += millis(p.age/2 + p.random.IntN(p.age))
	}
	if len(p.line) > 0 {
		age = max(age, millis(p.now-p.line[0].since))
	}
	for _, c := range s.calls {
		var own Load
		if c.flood {
			own = s.at.flooding
		}
		// Each call but the flood's is of another client.
		flooding := s.at.flooding.Renewals + s.at.flooding.Others
		clients := s.at.waiting.Renewals + s.at.waiting.Others - flooding + min(flooding, 1)
		verdict := s.at.Judge(Call{age, c.renewal, own, clients}, s.at.waiting, Abreast)
		if verdict == Admit && !c.renewal && s.at.waiting.Renewals+s.at.waiting.Others >= 18<<10 { // the batcher's limit on memory
			verdict = Retry
		}
		if verdict == Admit {
			p.admit(c, s.at)
		} else if p.refuse(c, verdict); c.renewal && p.now < sceneBegins+p.outage {
			p.renewalsRefused++
		}
	}
	s.calls, s.heard = s.calls[:0], p.now
}

// serve answers, as one batch, what the credit covers.
func (p *play) serve() {
	count := min(int(max(p.credit, 0)/(1-p.arrival)), len(p.queue))
	batch := p.queue[:count]
	if p.queue, p.credit = p.queue[count:], min(p.credit-float64(count)*(1-p.arrival), 1); count == 0 {
		return
	}
	if waited := p.now - batch[count-1].admitted; p.queued < 0 || waited < p.queued {
		p.queued = waited
	}
	p.in(p.delay*3/4+p.random.IntN(p.delay/2), func() {
		for i := range p.replicas {
			r := &p.replicas[i]
			if own := slices.DeleteFunc(slices.Clone(batch), func(c waiting) bool { return c.at != r }); len(own) > 0 {
				r.Observe(len(own), own[len(own)-1].ahead, millis(p.now-own[0].admitted))
			}
		}
		for _, c := range batch {
			if c.at.count(c.call, -1); c.renewal {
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
		c.at.count(c.call, -1)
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
		p.replicas[0].Controller = *p.damaged
	}
	for range p.closed {
		p.begin()
	}
	for range p.unread {
		p.arrive(&call{ended: true, renewal: p.random.IntN(4) == 0})
	}
	for range p.admitted {
		p.admit(&call{ended: true}, &p.replicas[0])
	}
}

func (s scene) play() *play {
	if s.usual == 0 {
		s.usual = min(s.load, 0.45)
	}
	p := &play{scene: s, random: rand.New(rand.NewPCG(1, s.seed))}
	p.sockets = make([]socket, int(300*s.peak)) // At the peak each has a call every 300 ms.
	p.replicas = make([]replica, 1+s.peers)
	for i := range p.sockets {
		p.sockets[i].at = &p.replicas[i%len(p.replicas)]
	}
	for owed, flood, silent, reviewed := 0.0, 0.0, 0, 0; p.now < playEnds; p.now++ {
		since := p.now - sceneBegins
		if since == 0 {
			p.upset()
		} else if p.random.IntN(333) == 0 {
			silent += int(p.random.ExpFloat64() * s.jitter)
		}
		if s.stallEvery > 0 && since > 0 && p.now < sceneEnds && since%s.stallEvery == 0 {
			silent += s.stall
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
			if s.hidden && !outage {
				p.queued = 0
			} else if p.queued < 0 && len(p.queue) > 0 {
				p.queued = p.now - p.queue[0].admitted
			}
			for i := range p.replicas {
				p.replicas[i].Review(millis(p.now-reviewed), millis(p.queued))
			}
			if p.queued = -1; outage {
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
			sum.renewals + t.renewals, sum.renewalsServed + t.renewalsServed, sum.renewalsPrompt + t.renewalsPrompt, sum.refusals + t.refusals}
	}
	return sum
}

func (p *play) failed() float64 {
	all := p.between(0, playEnds)
	return all.offered - all.served
}

// unwell counts the calls that were not prompt, from four seconds after the scene.
func (p *play) unwell() float64 {
	after := p.between(sceneEnds+4000, sceneEnds+6000)
	return after.offered - after.prompt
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
