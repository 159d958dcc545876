package pace

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
)

func timed(handle func([]any)) Machine {
	began := time.Now()
	return Machine{Handle: handle, Uptime: func() time.Duration { return time.Since(began) }}
}

func TestEntriesOvertakeReadsOnlyIfThoseAreSlow(t *testing.T) {
	const entry = 0
	for cost, want := range map[time.Duration][]protocol.Nonce{0: {1, 2, entry, 3, entry}, time.Second: {1, entry, entry, 2, 3}} {
		synctest.Test(t, func(t *testing.T) {
			var r Reading
			var got []protocol.Nonce
			machine := func(mail []any) {
				read, _ := mail[0].(protocol.Read)
				got = append(got, read.Ticket)
				time.Sleep(cost)
			}
			more := r.Handle([]any{protocol.Read{Ticket: 1}, protocol.Read{Ticket: 2}, protocol.Apply{}, protocol.Read{Ticket: 3}}, timed(machine))
			for mail := []any{protocol.Apply{}}; more || mail != nil; mail = nil {
				more = r.Handle(mail, timed(machine))
			}
			if !slices.Equal(got, want) {
				t.Errorf("at %v each, the order is %v", cost, got)
			}
			if r.Handle(slices.Repeat([]any{protocol.Read{}}, 2*maxPutOff), timed(machine)); len(r.putOff) > maxPutOff {
				t.Errorf("%d are put off", len(r.putOff))
			}
		})
	}
}

func TestReadsThatWereGivenUpDoNotRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, runs := time.Now(), 0
		var r Reading
		machine := timed(func([]any) {
			runs++
			time.Sleep(time.Second)
		})
		machine.Abandoned = func(protocol.Nonce) bool { return time.Since(began) >= 3*time.Second }
		for mail := slices.Repeat([]any{protocol.Read{}}, 100); r.Handle(mail, machine); {
			mail = nil
		}
		if runs != 3 {
			t.Errorf("%d ran", runs)
		}
	})
}

func TestLogGetsSomeTicksBetweenLongReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r Reading
		ticks, ranAt := 0, []int{}
		machine := func(mail []any) {
			if _, read := mail[0].(protocol.Read); read {
				ranAt = append(ranAt, ticks)
				time.Sleep(2 * time.Second)
			}
		}
		r.Handle([]any{protocol.Read{}, protocol.Read{}}, timed(machine))
		for ticks = 1; ticks < 2*restTicks; ticks++ {
			r.Handle([]any{replica.Tick{}}, timed(machine))
		}
		if !slices.Equal(ranAt, []int{0, restTicks}) {
			t.Errorf("they ran at the ticks %v", ranAt)
		}
	})
}

func TestClientThatRepeatsALongReadDoesNotShutOutOthers(t *testing.T) {
	const long, short = 1, 2
	synctest.Test(t, func(t *testing.T) {
		var r Reading
		var got []protocol.Nonce
		machine := func(mail []any) {
			if read, ok := mail[0].(protocol.Read); ok {
				if got = append(got, read.Ticket); read.Ticket == long {
					time.Sleep(2 * time.Second)
				}
			}
		}
		r.Handle([]any{protocol.Read{Ticket: long}}, timed(machine))
		r.Handle([]any{protocol.Read{Ticket: short}}, timed(machine))
		r.Handle([]any{protocol.Read{Ticket: long}}, timed(machine))
		r.Handle(slices.Repeat([]any{replica.Tick{}}, restTicks), timed(machine))
		if !slices.Equal(got, []protocol.Nonce{long, short, long}) {
			t.Errorf("the order is %v", got)
		}
	})
}

func TestLongReadThatComesAsTheRestEndsGoesBehindThoseThatWait(t *testing.T) {
	const long, short = 1, 2
	synctest.Test(t, func(t *testing.T) {
		var r Reading
		var got []protocol.Nonce
		machine := func(mail []any) {
			if read, ok := mail[0].(protocol.Read); ok {
				if got = append(got, read.Ticket); read.Ticket == long {
					time.Sleep(2 * time.Second)
				}
			}
		}
		r.Handle([]any{protocol.Read{Ticket: long}, protocol.Read{Ticket: short}}, timed(machine))
		r.Handle(slices.Repeat([]any{replica.Tick{}}, restTicks-1), timed(machine))
		r.Handle([]any{replica.Tick{}, protocol.Read{Ticket: long}}, timed(machine))
		if !slices.Equal(got, []protocol.Nonce{long, short, long}) {
			t.Errorf("the order is %v", got)
		}
	})
}

func TestSmallReadBehindSeveralLongOnesWaitsForOnlyOneMore(t *testing.T) {
	const long, short = 1, 2
	synctest.Test(t, func(t *testing.T) {
		var r Reading
		shareSpent, answered := false, false
		machine := func(mail []any) {
			switch read, ok := mail[0].(protocol.Read); {
			case !ok:
				shareSpent = false
			case read.Ticket == short:
				answered = true
			case !shareSpent:
				shareSpent = true
				time.Sleep(1200 * time.Millisecond)
			}
		}
		r.Handle(append(slices.Repeat([]any{protocol.Read{Ticket: long}}, 3), protocol.Read{Ticket: short}), timed(machine))
		if r.Handle(slices.Repeat([]any{replica.Tick{}}, restTicks), timed(machine)); !answered {
			t.Error("it waits for a third")
		}
	})
}

func TestUrgentReadsOvertakeOthersButDoNotStarveThem(t *testing.T) {
	const firstUrgent = 100
	for cost, want := range map[time.Duration][]protocol.Nonce{0: {1, 100, 101, 2, 3}, readingTurn: {1, 100, 2, 101, 3}} {
		synctest.Test(t, func(t *testing.T) {
			var r Reading
			var got []protocol.Nonce
			machine := timed(func(mail []any) {
				ticket := mail[0].(protocol.Read).Ticket
				if got = append(got, ticket); ticket < firstUrgent {
					time.Sleep(400 * time.Millisecond)
				} else {
					time.Sleep(cost)
				}
			})
			machine.Urgent = func(ticket protocol.Nonce) bool { return ticket >= firstUrgent }
			var mail []any
			for _, ticket := range []protocol.Nonce{1, 2, 100, 101, 3} {
				mail = append(mail, protocol.Read{Ticket: ticket})
			}
			for r.Handle(mail, machine) {
				mail = nil
			}
			if !slices.Equal(got, want) {
				t.Errorf("at %v each, the order is %v", cost, got)
			}
		})
	}
}

func TestTheWaitOfReadsThatArePutOffIsKnown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r Reading
		var waits []time.Duration
		machine := timed(func([]any) { time.Sleep(400 * time.Millisecond) })
		for mail, more := slices.Repeat([]any{protocol.Read{}}, 4), true; more; mail = nil {
			more = r.Handle(mail, machine)
			waits = append(waits, r.Waited(machine.Uptime()))
		}
		if !slices.Equal(waits, []time.Duration{0, 400 * time.Millisecond, 800 * time.Millisecond, 0}) {
			t.Error(waits)
		}
	})
}
