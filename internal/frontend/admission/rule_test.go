package admission

import (
	"math"
	"slices"
	"testing"
	"time"
)

// admits counts the calls of some age that may wait, each of another client's.
func (c Controller) admits(age time.Duration, standing Standing) (ahead int) {
	for ahead < maxCalls && c.Judge(Call{Age: age, Clients: ahead}, Load{Others: ahead}, standing) == Admit {
		ahead++
	}
	return ahead
}

func TestAQueueSoLongThatAllOfItExpiresIsCut(t *testing.T) {
	c := Controller{gauge: gauge{rate: 16 << 10}}
	for range 10 {
		c.Observe(0, 16<<10, 3500*time.Millisecond)
		c.Review(Period, 3500*time.Millisecond)
	}
	if room := c.admits(0, Abreast); room > 640 {
		t.Errorf("%d calls may wait", room)
	}
}

func TestAReplicaThatLagsKeepsItsClientsOnlyWhileItForwardsQuickly(t *testing.T) {
	const offered = 2000 // in a second
	for wait, keeps := range map[time.Duration]bool{50 * time.Millisecond: true, 420 * time.Millisecond: true, time.Second: false} {
		var c Controller
		wanted := int(offered * wait.Seconds())
		for range 100 {
			waiting := min(wanted, c.admits(0, Lagging))
			c.Observe(int(time.Duration(waiting)*Period/wait), waiting, wait)
			c.Review(Period, 0)
		}
		if room := c.admits(0, Lagging); keeps && room < wanted || !keeps && room > leastRoom {
			t.Errorf("with waits of %v, %d calls may wait", wait, room)
		}
		for range 5 {
			c.Review(Period, 0)
		}
		if room := c.admits(0, Lagging); room > leastRoom {
			t.Errorf("after half a second with no answer, %d calls may wait", room)
		}
	}
}

func TestAgeRefusesOnlyACallThatWasGivenUp(t *testing.T) {
	for _, c := range []Controller{{}, {room: 1000, pressure: heavy}} {
		young := c.admits(0, Abreast)
		for range 1000 {
			c.Judge(Call{Age: time.Minute}, Load{}, Abreast)
		}
		for range 100 {
			c.Judge(Call{}, Load{}, Abreast)
		}
		c.Observe(1000, 1000, prompt)
		c.Review(Period, 0)
		if old, dead := c.admits(givenUp, Abreast), c.admits(givenUp+1, Abreast); old != young || dead != leastRoom || c.admits(0, Abreast) != young {
			t.Errorf("there is room for %d young calls, %d old ones and %d that were given up", young, old, dead)
		}
	}
}

func TestALateCallHasLessRoomWhileTheSocketsAreBehind(t *testing.T) {
	c := Controller{room: 1000, pressure: heavy, gauge: gauge{lag: time.Second}}
	if young, late := c.admits(0, Abreast), c.admits(lap+mild, Abreast); young != c.room || late > young/2 {
		t.Errorf("there is room for %d young calls, and %d late ones", young, late)
	}
}

// A replica that refuses most of its calls has a few that wait behind other replicas'.
func TestAFewSlowCallsShowTheGroupsOwnDelayOnlyWhileNoneIsRefused(t *testing.T) {
	for pressure, queues := range map[float64]bool{0: false, heavy: true} {
		c := Controller{pressure: pressure, gauge: gauge{wait: 2 * time.Second, unloaded: prompt}}
		c.Observe(1, 1, 2*time.Second)
		if c.Review(Period, 0); c.Queue() > 0 != queues {
			t.Errorf("at a pressure of %v the queue is %v", pressure, c.Queue())
		}
	}
}

func TestAStarvedMachineServesAFewCallsOfAnyAge(t *testing.T) {
	for _, c := range []Controller{{}, {room: 1}, {room: 1, pressure: heavy, gauge: gauge{lag: time.Hour}}} {
		for _, renewal := range []bool{false, true} {
			if c.Judge(Call{Age: time.Hour, Renewal: renewal, Clients: 6}, Load{Renewals: 3, Others: 3}, Lagging) != Admit {
				t.Errorf("%+v refuses, and renewal is %v", c, renewal)
			}
		}
	}
}

// A counter is a queue with no sockets or retries, which serves ten calls a millisecond.
type counter struct {
	Controller
	waiting, steps int
}

// offer returns how many calls were refused, and the wait at the end.
func (q *counter) offer(perMilli int, length time.Duration) (refused int, wait time.Duration) {
	const served = 10
	for range length / time.Millisecond {
		for range perMilli {
			if q.Judge(Call{Clients: q.waiting}, Load{Others: q.waiting}, Abreast) == Admit {
				q.waiting++
			} else {
				refused++
			}
		}
		wait = millis(q.waiting) / served
		q.Observe(min(q.waiting, served), q.waiting, wait)
		if q.waiting, q.steps = max(q.waiting-served, 0), q.steps+1; q.steps%100 == 0 {
			q.Review(Period, wait)
		}
	}
	return refused, wait
}

func TestABurstIsTakenAndAnOverloadRefused(t *testing.T) {
	for _, n := range []int{0, math.MaxInt, math.MinInt} {
		q := counter{Controller: Controller{room: n, refused: n}}
		q.offer(5, 5*time.Second)
		if refused, _ := q.offer(25, 100*time.Millisecond); refused > 0 {
			t.Errorf("%d of a burst were refused", refused)
		}
		q.offer(5, time.Second)
		if refused, wait := q.offer(20, time.Second); refused == 0 || wait > 400*time.Millisecond {
			t.Errorf("after a second of overload %d were refused, and the rest wait %v", refused, wait)
		}
		q.offer(20, 2*time.Second)
		for range 10_000 {
			if _, wait := q.offer(20, time.Millisecond); wait > 160*time.Millisecond {
				t.Fatalf("in a lasting overload calls wait %v", wait)
			}
		}
		if _, wait := q.offer(5, time.Second); wait > time.Millisecond {
			t.Errorf("a second after the overload calls wait %v", wait)
		}
	}
}

func TestRefusalsStayFinalThroughASpurtAndInviteAgainAfterACalm(t *testing.T) {
	var q counter
	verdict := func() Verdict { return q.Judge(Call{Age: time.Hour, Clients: 1000}, Load{Others: 1000}, Abreast) }
	if q.offer(5, time.Second); verdict() != Retry {
		t.Error("the first refusal is final")
	}
	q.offer(20, 5*time.Second)
	before := q.Room()
	q.Observe(3000, before, prompt)
	for range 4 {
		q.Review(Period, 0)
	}
	if !q.Overloaded() || q.Room() < before {
		t.Errorf("after a spurt the room is %d of %d, and the pressure %v", q.Room(), before, q.pressure)
	}
	if q.offer(5, 3*time.Second); verdict() != Retry {
		t.Error("refusals are final after three calm seconds")
	}
}

func TestWhatALongStallHasLeftIsSoonRefusedForGood(t *testing.T) {
	for age, final := range map[time.Duration]bool{2 * time.Second: false, 5 * time.Second: true} {
		var c Controller
		for range 4 {
			for range 1000 {
				c.Judge(Call{Age: age, Clients: 100}, Load{Others: 100}, Abreast)
			}
			c.Review(Period, 0)
		}
		if c.Overloaded() != final {
			t.Errorf("after a stall of %v the pressure is %v", age, c.pressure)
		}
	}
}

func TestDelayThatIsNotTheLoadsCostsNoRefusals(t *testing.T) {
	const rate = 20_000
	var c Controller
	for _, wait := range slices.Concat(slices.Repeat([]int{190}, 200), slices.Repeat([]int{300}, 10), []int{40}) {
		waiting := rate * wait / 1000
		if c.Judge(Call{Clients: waiting}, Load{Others: waiting}, Abreast) != Admit {
			t.Fatalf("a call is refused at a wait of %d ms", wait)
		}
		c.Observe(rate/10, waiting, millis(wait))
		c.Review(Period, 0)
	}
}

func TestEachKindOfCallHasItsRoom(t *testing.T) {
	c := Controller{room: 1200, pressure: heavy}
	var load Load
	admits := func(renewal bool) bool {
		return c.Judge(Call{Renewal: renewal, Clients: load.Renewals + load.Others}, load, Abreast) == Admit
	}
	for admits(true) {
		load.Renewals++
	}
	for admits(false) {
		load.Others++
	}
	if load != (Load{Renewals: 2100, Others: 150}) {
		t.Errorf("%+v are admitted", load)
	}
}

// A flood was admitted while there was room. Its calls are costly, so now there is far less.
func TestOnlyThoseWhoHoldLessThanTheirSharePassAFullQueue(t *testing.T) {
	for _, test := range []struct {
		heavy   []int
		crowd   int
		flooded bool
	}{
		{[]int{3000}, 2, true}, {[]int{5000, 4000, 1000}, 1, true}, {[]int{1500}, 20, false}, {nil, 20, false},
	} {
		c, held := Controller{room: 600, pressure: heavy}, slices.Concat(test.heavy, slices.Repeat([]int{test.crowd}, 100))
		total := 0
		for _, own := range held {
			total += own
		}
		for client, own := range held {
			for _, kind := range []func(int) Load{func(n int) Load { return Load{Others: n} }, func(n int) Load { return Load{Renewals: n} }} {
				call := Call{Renewal: kind(1).Renewals > 0, Own: kind(own), Clients: len(held)}
				if admitted := c.Judge(call, kind(total), Abreast) == Admit; admitted != (test.flooded && client >= len(test.heavy)) {
					t.Fatalf("%+v: %+v is judged wrongly", test, call)
				}
			}
		}
	}
}

func TestAnIdleReplicaTakesASuddenOverloadForOne(t *testing.T) {
	for _, idle := range []bool{true, false} {
		var q counter
		for range 30 {
			if idle {
				q.NoteIdle()
			}
			q.Review(Period, 0)
		}
		if q.offer(30, 600*time.Millisecond); q.Overloaded() != idle {
			t.Errorf("idle is %v, and the pressure %v", idle, q.pressure)
		}
	}
}
