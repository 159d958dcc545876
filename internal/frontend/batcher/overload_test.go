package batcher

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// A scene is one replica and its stock clients, in steps of a millisecond. The load is half of the peak,
// except from sceneBegins to sceneEnds.
type scene struct {
	// peak is the requests that can be served in a step, and load what is offered as a multiple of that.
	// Of a request's cost, the share arrival is spent even if it is refused.
	peak, load, arrival float64
	// delay is the wait with no queue. As the scene begins, that grows by slower, and nothing is served for stall.
	delay, slower, stall int
	// jitter is the mean of the stalls that come three times a second.
	jitter float64
	// burst multiplies the load in the first tenth of each second. closed clients each ask again once answered.
	burst  float64
	closed int
}

const sceneBegins, sceneEnds, recovered, playEnds = 2000, 22_000, 26_000, 28_000

type stockCall struct {
	due, pause     int
	renewal, ended bool
	// admitted is set if its first copy was, and final by a refusal that invites no more.
	admitted, final bool
}

type stockCopy struct {
	*stockCall
	arrived int
}

type play struct {
	scene
	admission admission
	random    *rand.Rand
	now       int
	agenda    map[int][]func()
	queue     []stockCopy
	waiting   map[bool]int
	// credit is the work that the replica may yet do in this step.
	credit float64
	// These count the scene's calls. unwell counts those after it that failed, or were copied.
	offered, prompt, failed, renewalsFailed, unwell float64
}

func (p *play) in(steps int, do func()) { p.agenda[p.now+steps] = append(p.agenda[p.now+steps], do) }

func (p *play) begin() {
	c := &stockCall{due: p.now, renewal: p.random.IntN(4) == 0}
	if p.now >= sceneBegins && p.now < sceneEnds {
		p.offered++
	}
	switch c.admitted = p.send(c); {
	case c.admitted:
		p.in(300, func() { p.repeat(c) })
	case c.final:
		p.end(c, false)
	default:
		p.in(10, func() { p.repeat(c) })
	}
}

func (p *play) repeat(c *stockCall) {
	if c.ended || c.final {
		return
	}
	if c.pause = max(300, 2*c.pause); !p.send(c) && c.final && !c.admitted {
		p.end(c, false)
	}
	p.in(c.pause, func() { p.repeat(c) })
}

func (p *play) send(c *stockCall) (admitted bool) {
	if p.credit -= p.arrival; p.admission.full(c.renewal, p.waiting[true], p.waiting[false]) {
		c.final = !p.admission.invite()
		return false
	}
	p.queue = append(p.queue, stockCopy{c, p.now})
	p.waiting[c.renewal]++
	return true
}

func (p *play) end(c *stockCall, served bool) {
	if c.ended {
		return
	}
	if c.ended = true; p.closed > 0 && c.due >= sceneBegins && p.now < sceneEnds {
		p.in(10, p.begin)
	}
	switch prompt := served && p.now-c.due < 300; {
	case c.due >= recovered && !prompt:
		p.unwell++
	case c.due < sceneBegins || c.due >= sceneEnds:
	case prompt:
		p.prompt++
	case !served && c.renewal:
		p.renewalsFailed++
		fallthrough
	case !served:
		p.failed++
	}
}

func (p *play) offer() float64 {
	switch {
	case p.now < sceneBegins || p.now >= sceneEnds:
		return p.peak / 2
	case p.burst == 0:
		return p.peak * p.load
	case p.now%1000 < 100:
		return p.peak * p.load * p.burst
	}
	return p.peak * p.load * (10 - p.burst) / 9
}

// serve answers, as one batch, what the credit covers.
func (p *play) serve() {
	count := min(int(max(p.credit, 0)/(1-p.arrival)), len(p.queue))
	batch := p.queue[:count]
	if p.queue, p.credit = p.queue[count:], min(p.credit-float64(count)*(1-p.arrival), 1); count == 0 {
		return
	}
	p.in(p.delay*3/4+p.random.IntN(p.delay/2), func() {
		p.admission.observe(count, time.Duration(p.now-batch[0].arrived)*time.Millisecond)
		for _, c := range batch {
			p.waiting[c.renewal]--
			p.end(c.stockCall, true)
		}
	})
}

func (s scene) play(a admission) *play {
	p := &play{scene: s, admission: a, random: rand.New(rand.NewPCG(1, 1)), agenda: map[int][]func(){}, waiting: map[bool]int{}}
	for owed, stalled := 0.0, 0; p.now < playEnds; p.now++ {
		if p.now == sceneBegins {
			owed, stalled, p.delay = float64(s.closed), s.stall, s.delay+s.slower
		} else if p.random.IntN(333) == 0 {
			stalled += int(p.random.ExpFloat64() * s.jitter)
		}
		for owed += p.offer(); owed >= 1; owed-- {
			p.begin()
		}
		for _, do := range p.agenda[p.now] {
			do()
		}
		delete(p.agenda, p.now)
		if p.credit = max(p.credit, -100*s.peak) + s.peak; stalled > 0 {
			stalled, p.credit = stalled-1, min(p.credit, 0)
		} else if p.now%5 == 0 {
			p.serve()
		}
		if p.now%100 == 0 {
			p.admission.review(time.UnixMilli(int64(p.now)), p.waiting[false])
		}
	}
	return p
}

func TestAnOverloadIsServedPromptlyAndEnds(t *testing.T) {
	for name, s := range map[string]scene{
		"twice the peak":     {peak: 11, load: 2, arrival: 0.1, delay: 45, jitter: 5},
		"refusals are dear":  {peak: 5, load: 1.5, arrival: 0.3, delay: 55, jitter: 10},
		"a little too much":  {peak: 8, load: 1.3, arrival: 0.2, delay: 45, jitter: 5},
		"a group that's far": {peak: 5, load: 2, arrival: 0.1, delay: 100, jitter: 5},
	} {
		p, possible := s.play(admission{}), (sceneEnds-sceneBegins)*s.peak*(1-s.load*s.arrival)/(1-s.arrival)
		t.Log(name, p.prompt/possible, p.renewalsFailed/p.offered, p.unwell)
		if p.prompt < 0.85*possible || p.renewalsFailed > p.offered/100 || p.unwell > 0 {
			t.Errorf("%s: %.0f of a possible %.0f were prompt, %.0f renewals failed, and %.0f calls suffered afterwards", name, p.prompt, possible, p.renewalsFailed, p.unwell)
		}
	}
}

func TestALoadThatCanBeServedIs(t *testing.T) {
	for name, s := range map[string]scene{
		"near the peak":    {peak: 12, load: 0.9, arrival: 0.25, delay: 60, jitter: 15},
		"an election":      {peak: 12, load: 0.6, arrival: 0.25, delay: 60, stall: 280, jitter: 10},
		"bursts":           {peak: 11, load: 0.5, arrival: 0.25, delay: 45, burst: 5, jitter: 5},
		"a slow group":     {peak: 11, load: 0.5, arrival: 0.25, delay: 200},
		"a group slows":    {peak: 11, load: 0.5, arrival: 0.25, delay: 45, slower: 170},
		"patient requests": {peak: 7, closed: 1400, arrival: 0.2, delay: 20, jitter: 15},
	} {
		if p := s.play(admission{}); p.failed > 0 || p.unwell > 0 {
			t.Errorf("%s: %.0f of %.0f failed, and %.0f suffered afterwards", name, p.failed, p.offered, p.unwell)
		}
	}
}

func TestAdmissionRecoversFromAnything(t *testing.T) {
	for name, s := range map[string]scene{
		"a hopeless overload":            {peak: 4, load: 4, arrival: 0.24, delay: 45},
		"a jittery group, near its peak": {peak: 6, load: 0.8, arrival: 0.45, delay: 80, jitter: 35},
		"an outage":                      {peak: 8, load: 0.8, arrival: 0.3, delay: 45, stall: 5000},
		"an outage that leaves it slow":  {peak: 11, load: 0.5, arrival: 0.25, delay: 45, stall: 3000, slower: 170},
	} {
		p := s.play(admission{})
		t.Log(name, p.prompt/p.offered)
		if p.unwell > 0 || s.load < 1 && p.prompt < p.offered/2 {
			t.Errorf("%s: %.0f of %.0f were prompt, and %.0f suffered afterwards", name, p.prompt, p.offered, p.unwell)
		}
	}
	for _, n := range []int{math.MaxInt, math.MinInt, -1} {
		d := time.Duration(n)
		p := scene{peak: 5, load: 2, arrival: 0.1, delay: 45}.play(admission{
			rate: n, steadyRate: n, wait: d, unread: d, delay: d, refusals: n, stuck: n, futile: n, outage: n, since: time.Unix(int64(n), 0), batches: n, answered: n,
		})
		if p.prompt < p.offered/3 || p.unwell > 0 {
			t.Errorf("from %d: %.0f of %.0f were prompt, and %.0f suffered afterwards", n, p.prompt, p.offered, p.unwell)
		}
	}
}
