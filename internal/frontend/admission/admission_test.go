package admission

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
)

func playAll(t *testing.T, scenes map[string]scene, judge func(*testing.T, *play)) {
	t.Parallel()
	for name, s := range scenes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			judge(t, s.play())
		})
	}
}

// The first six seconds are left out, in which the least of these overloads has yet to show.
func TestAnOverloadIsServedPromptlyAndEnds(t *testing.T) {
	playAll(t, map[string]scene{
		"twice the peak":       {peak: 11, load: 2, arrival: 0.1, delay: 45, jitter: 5},
		"three times the peak": {peak: 5, load: 3, arrival: 0.08, delay: 45, jitter: 5},
		"invited retries":      {peak: 5, load: 2, arrival: 0.1, delay: 45, jitter: 5, clients: stock},
		"refusals are dear":    {peak: 5, load: 1.5, arrival: 0.3, delay: 55, jitter: 10},
		"a little too much":    {peak: 8, load: 1.3, arrival: 0.2, delay: 45, jitter: 5},
		"barely too much":      {peak: 8, load: 1.05, arrival: 0.2, delay: 45, jitter: 5},
		"a group that's far":   {peak: 5, load: 2, arrival: 0.1, delay: 100, jitter: 5},
		"nine replicas":        {peers: 8, peak: 9, load: 3, arrival: 0.08, delay: 45, jitter: 5},
		"nine, with jitter":    {peers: 8, peak: 9, load: 2.1, arrival: 0.1, delay: 70, jitter: 25},
		"a quick group":        {peak: 20, load: 2, arrival: 0.1, delay: 8, jitter: 2},
	}, func(t *testing.T, p *play) {
		const from = sceneBegins + 6000
		got, possible := p.between(from, sceneEnds), p.possible()*(sceneEnds-from)/1000
		leastRenewed := 0.99
		if p.load >= 3 { // Renewals alone would then take about all that they may have.
			leastRenewed = 0.93
		}
		well := p.wellAfter(sceneEnds, playEnds-giveUp)
		if t.Log(got.prompt/possible, got.renewalsPrompt/got.renewals, well); got.prompt < 0.85*possible || got.renewalsPrompt < leastRenewed*got.renewals || well > 1000 {
			t.Errorf("%+v, of a possible %.0f; it is well %d ms after the end", got, possible, well)
		}
	})
}

func TestAnOverloadIsServedPromptlyFromItsBeginning(t *testing.T) {
	playAll(t, map[string]scene{
		"twice the peak":     {peak: 11, load: 2, arrival: 0.1, delay: 45, jitter: 5},
		"refusals are dear":  {peak: 5, load: 1.5, arrival: 0.3, delay: 55, jitter: 10},
		"a little too much":  {peak: 8, load: 1.3, arrival: 0.2, delay: 45, jitter: 5},
		"a group that's far": {peak: 5, load: 2, arrival: 0.1, delay: 100, jitter: 5},
	}, func(t *testing.T, p *play) {
		got, possible := p.between(sceneBegins, sceneBegins+20_000), 20*p.possible()
		if got.prompt < 0.85*possible || got.renewals-got.renewalsServed > got.offered/100 || p.unwell() > 0 {
			t.Errorf("%+v, of a possible %.0f; %.0f suffered afterwards", got, possible, p.unwell())
		}
	})
}

// Here the copies of a single second would take more than the whole processor to refuse, and so never end.
func TestASuddenOverloadIsRefusedBeforeItsCopiesPileUp(t *testing.T) {
	playAll(t, map[string]scene{
		"three times the peak": {peers: 8, peak: 9, load: 3, arrival: 0.2, delay: 45, jitter: 5},
		"twice the peak":       {peers: 8, peak: 9, load: 2, arrival: 0.3, delay: 45, jitter: 5},
	}, func(t *testing.T, p *play) {
		if got, possible := p.between(sceneBegins, sceneBegins+10_000), 10*p.possible(); got.prompt < 0.85*possible || p.unwell() > 0 {
			t.Errorf("%+v, of a possible %.0f; %.0f suffered afterwards", got, possible, p.unwell())
		}
	})
}

func TestAnOverloadIsServedFromAnyFigures(t *testing.T) {
	scenes := map[string]scene{}
	for _, n := range []int{math.MaxInt, math.MinInt, -1} {
		scenes[fmt.Sprint(n)] = scene{peak: 5, load: 2, arrival: 0.1, delay: 45, damaged: damaged(func() int { return n })}
	}
	playAll(t, scenes, func(t *testing.T, p *play) {
		if got := p.between(sceneBegins, sceneBegins+20_000); got.prompt < got.offered/3 || p.unwell() > 0 {
			t.Errorf("%+v, and %.0f suffered afterwards", got, p.unwell())
		}
	})
}

func TestMostCallsArePromptDespiteTrouble(t *testing.T) {
	playAll(t, map[string]scene{
		"a jittery group, near its peak": {peak: 6, load: 0.8, arrival: 0.45, delay: 80, jitter: 35},
		"an outage":                      {peak: 8, load: 0.8, arrival: 0.3, delay: 45, outage: 5000},
		"an outage that leaves it slow":  {peak: 11, load: 0.5, arrival: 0.25, delay: 45, outage: 3000, slower: 170},
	}, func(t *testing.T, p *play) {
		if got := p.between(sceneBegins, sceneBegins+20_000); got.prompt < got.offered/2 || p.unwell() > 0 {
			t.Errorf("%+v, and %.0f suffered afterwards", got, p.unwell())
		}
	})
}

// Merely to refuse this load takes 96% of the processor, so its copies pile up in the sockets.
func TestKnownBugAHopelessOverloadOutlastsItsLoad(t *testing.T) {
	t.Parallel()
	var wrong error
	if p := (scene{peak: 4, load: 4, arrival: 0.24, delay: 45}).play(); p.unwell() > 0 {
		wrong = fmt.Errorf("%.0f calls suffered afterwards", p.unwell())
	}
	knownbug.Shows(t, wrong)
}

func TestALoadThatCanBeServedIs(t *testing.T) {
	playAll(t, map[string]scene{
		"near the peak":           {peak: 12, load: 0.9, arrival: 0.25, delay: 60, jitter: 15},
		"an election":             {peak: 12, load: 0.6, arrival: 0.25, delay: 60, outage: 280, jitter: 10},
		"bursts":                  {peak: 11, load: 0.5, arrival: 0.25, delay: 45, burst: 5, jitter: 5},
		"a slow group":            {peak: 11, load: 0.5, arrival: 0.25, delay: 200},
		"a group slows":           {peak: 11, load: 0.5, arrival: 0.25, delay: 45, slower: 170},
		"round trips of 600 ms":   {peak: 11, load: 0.5, arrival: 0.25, delay: 1500, clients: stock},
		"those, and copies":       {peak: 11, load: 0.15, arrival: 0.25, delay: 1200},
		"a cold disk's fits":      {peak: 6, load: 0.5, arrival: 0.25, delay: 60, jitter: 60, clients: stock},
		"patient requests":        {peak: 7, closed: 1400, usual: 0.45, arrival: 0.2, delay: 20, jitter: 15},
		"a closed loop of 300 ms": {peak: 5, closed: 1500, usual: 0.45, arrival: 0.2, delay: 20, jitter: 15, clients: stock},
		"a short pause":           {peak: 5, load: 0.2, arrival: 0.2, delay: 45, pause: 2000},
		"that, with no copies":    {peak: 5, load: 0.2, arrival: 0.2, delay: 45, pause: 2000, clients: stock},
		"a short outage":          {peak: 5, load: 0.2, arrival: 0.2, delay: 45, outage: 2000},
	}, func(t *testing.T, p *play) {
		if p.failed() > 0 || p.delay < inTime && p.unwell() > 0 {
			t.Errorf("%.0f calls failed, and %.0f suffered afterwards", p.failed(), p.unwell())
		}
	})
}

func TestAStallNearThePeakIsOverInFiveSeconds(t *testing.T) {
	playAll(t, map[string]scene{
		"a pause":                       {peak: 5, load: 0.9, usual: 0.9, arrival: 0.1, delay: 45, pause: 5000},
		"a pause, with invited retries": {peak: 5, load: 0.9, usual: 0.9, arrival: 0.1, delay: 45, pause: 5000, clients: stock},
		"a pause, with dearer refusals": {peak: 6, load: 0.9, usual: 0.9, arrival: 0.15, delay: 45, pause: 5000},
		"an outage":                     {peak: 5, load: 0.9, usual: 0.9, arrival: 0.1, delay: 45, outage: 5000},
		"refusals are dear":             {peak: 8, load: 0.8, arrival: 0.3, delay: 45, outage: 5000},
		"nine replicas":                 {peers: 8, peak: 9, load: 0.9, usual: 0.9, arrival: 0.1, delay: 45, pause: 5000},
	}, func(t *testing.T, p *play) {
		end := sceneBegins + p.pause + p.outage
		if well := p.wellAfter(end, sceneEnds); well > 5000 {
			t.Errorf("it is well after %d ms", well)
		}
		for at := end / 100; at < end/100+50; at += 5 {
			if renewed := p.renewed[at:][:5]; renewed[0]+renewed[1]+renewed[2]+renewed[3]+renewed[4] == 0 {
				t.Errorf("no renewal is answered for half a second, from %d ms on", at*100-end)
			}
		}
	})
}

func TestAGroupThatAnOutageLeavesSlowIsNotTakenForFull(t *testing.T) {
	playAll(t, map[string]scene{
		"one replica": {peak: 11, load: 0.5, arrival: 0.25, delay: 45, outage: 3000, slower: 170},
		"nine":        {peers: 8, peak: 11, load: 0.5, arrival: 0.25, delay: 45, outage: 3000, slower: 170},
	}, func(t *testing.T, p *play) {
		if well := p.wellAfter(sceneBegins+p.outage, sceneEnds); well > 8000 {
			t.Errorf("it is well after %d ms", well)
		}
	})
}

// The group's own delay is about a budget, so no call finds room to spare, though none queues.
func TestAnOverloadEndsWhateverTheGroupsOwnDelay(t *testing.T) {
	scenes := map[string]scene{}
	for slower := 60; slower <= 210; slower += 15 {
		scenes[fmt.Sprint(45+slower)] = scene{peers: slower % 2 * 4, peak: 5, load: 0.7, arrival: 0.1, delay: 45, outage: 5000, slower: slower, clients: stock}
	}
	playAll(t, scenes, func(t *testing.T, p *play) {
		if got := p.between(sceneBegins+p.outage+10_000, sceneEnds); got.served < got.offered {
			t.Errorf("%.0f of %.0f calls are served", got.served, got.offered)
		}
	})
}

func TestAFarGroupStillServes(t *testing.T) {
	playAll(t, map[string]scene{
		"in an overload":  {peak: 5, load: 2, arrival: 0.1, delay: 1200, clients: stock},
		"all of a sudden": {peak: 11, load: 0.5, arrival: 0.25, delay: 45, slower: 1200, clients: stock},
	}, func(t *testing.T, p *play) {
		const from = sceneBegins + 5000
		if got, possible := p.between(from, sceneEnds), p.possible()*(sceneEnds-from)/1000; got.served < 0.7*possible {
			t.Errorf("%.0f of a possible %.0f are served", got.served, possible)
		}
	})
}

func TestAFloodShutsOutOnlyItsSender(t *testing.T) {
	playAll(t, map[string]scene{
		"of writes":   {peak: 5, load: 0.5, flood: 2, arrival: 0.1, delay: 45, jitter: 5},
		"of renewals": {peak: 5, load: 0.5, flood: 2, floodRenews: true, arrival: 0.1, delay: 45, jitter: 5},
	}, func(t *testing.T, p *play) {
		if got := p.between(sceneBegins+3000, sceneEnds); got.prompt < 0.9*got.offered || got.renewalsPrompt < 0.99*got.renewals {
			t.Errorf("of the others' calls: %+v", got)
		}
	})
}

// Reading every retry of every call took most of the processor from a reset that had to move data.
func TestFewCallsAreReadInALongOutage(t *testing.T) {
	p := scene{peak: 11, load: 0.5, arrival: 0.25, delay: 45, outage: 20_000}.play()
	for second := sceneBegins/1000 + 3; second < sceneBegins/1000+20; second++ {
		if p.read[second] > 2560 {
			t.Errorf("%d calls are read in second %d", p.read[second], second)
		}
	}
	if p.renewalsRefused > 0 {
		t.Errorf("%d renewals are not let wait", p.renewalsRefused)
	}
}

// This is the claim of spec/CONVERGENCE.md.
func TestTheLoadComesBackFromAnyState(t *testing.T) {
	scenes := map[string]scene{}
	for seed := range uint64(map[bool]int{true: 16, false: 100}[testing.Short()]) {
		random := rand.New(rand.NewPCG(2, seed))
		number := func() int {
			return []int{0, -1, math.MaxInt, math.MinInt, random.Int(), random.IntN(1 << 14), int(random.Int64N(5e9))}[random.IntN(7)]
		}
		s := scene{
			seed: seed, peak: 2 + 6*random.Float64(), load: 0.1 + 0.7*random.Float64(), arrival: 0.1, delay: 8 + random.IntN(60), clients: manner(random.IntN(2)),
			damaged: damaged(number),
		}
		s.peers = random.IntN(3)
		s.usual, s.unread, s.admitted = s.load, random.IntN(int(20_000*s.peak)), random.IntN(16<<10)
		scenes[fmt.Sprint(seed)] = s
	}
	playAll(t, scenes, func(t *testing.T, p *play) {
		backlog := int((float64(p.unread)*p.arrival + float64(p.admitted)) / p.peak)
		// Where a whole number of copies just fills the group, the queue neither grows nor drains. Calls are answered, but late.
		if copies := 1 / p.load; p.clients == hasty && math.Abs(copies/math.Round(copies)-1) < 0.05 {
			p.lateIsWell = true
		}
		if well := p.wellAfter(sceneBegins, playEnds-giveUp); well > 10_000+2*backlog || p.replicas[0].Overloaded() {
			t.Errorf("with %d ms of backlog it is well after %d ms, and ends as %+v", backlog, well, p.replicas[0].pressure)
		} else {
			t.Log("beyond twice the backlog:", well-2*backlog)
		}
	})
}

// damaged returns a controller whose every figure is drawn.
func damaged(number func() int) *Controller {
	span := func() time.Duration { return time.Duration(number()) }
	share := func() float64 {
		if n := number(); n > 0 && n < 1<<14 {
			return float64(n) / (1 << 14)
		}
		return math.Float64frombits(uint64(number()))
	}
	g := gauge{span(), span(), span(), span(), span(), 0, span(), span(), span(), share() * maxCalls, share() * maxCalls, ages{}, number(), number(), number()%2 == 0, false}
	g.ages[uint(number())%uint(len(g.ages))] = uint32(number())
	c := &Controller{g, number(), share() / 2, number(), 0}
	own := rand.New(rand.NewPCG(uint64(c.room), uint64(c.stood))) // which leaves the scenes' other draws as they are
	drawn := func() int { return []int{0, -1, math.MaxInt, math.MinInt, own.Int()}[own.IntN(5)] }
	c.steady, c.stale, c.idle = time.Duration(drawn()), drawn(), own.IntN(2) == 0
	return c
}
