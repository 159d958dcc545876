package server

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/core"
)

func TestEntriesOvertakeReadsOnlyIfThoseAreSlow(t *testing.T) {
	const entry = 0
	for cost, want := range map[time.Duration][]core.Nonce{0: {1, 2, entry, 3, entry}, time.Second: {1, entry, entry, 2, 3}} {
		synctest.Test(t, func(t *testing.T) {
			var r reading
			var got []core.Nonce
			machine := func(mail []any) {
				read, _ := mail[0].(core.Read)
				got = append(got, read.Ticket)
				time.Sleep(cost)
			}
			more := r.handle([]any{core.Read{Ticket: 1}, core.Read{Ticket: 2}, core.Apply{}, core.Read{Ticket: 3}}, machine)
			for mail := []any{core.Apply{}}; more || mail != nil; mail = nil {
				more = r.handle(mail, machine)
			}
			if !slices.Equal(got, want) {
				t.Errorf("at %v each, the order is %v", cost, got)
			}
			if r.handle(slices.Repeat([]any{core.Read{}}, 2*mostPutOff), machine); len(r.putOff) > mostPutOff {
				t.Errorf("%d are put off", len(r.putOff))
			}
		})
	}
}
