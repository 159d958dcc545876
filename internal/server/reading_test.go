package server

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

func TestEntriesOvertakeReadsOnlyIfThoseAreSlow(t *testing.T) {
	const entry = 0
	for cost, want := range map[time.Duration][]protocol.Nonce{0: {1, 2, entry, 3, entry}, time.Second: {1, entry, entry, 2, 3}} {
		synctest.Test(t, func(t *testing.T) {
			var r reading
			var got []protocol.Nonce
			machine := func(mail []any) {
				read, _ := mail[0].(protocol.Read)
				got = append(got, read.Ticket)
				time.Sleep(cost)
			}
			more := r.handle([]any{protocol.Read{Ticket: 1}, protocol.Read{Ticket: 2}, protocol.Apply{}, protocol.Read{Ticket: 3}}, machine)
			for mail := []any{protocol.Apply{}}; more || mail != nil; mail = nil {
				more = r.handle(mail, machine)
			}
			if !slices.Equal(got, want) {
				t.Errorf("at %v each, the order is %v", cost, got)
			}
			if r.handle(slices.Repeat([]any{protocol.Read{}}, 2*maxPutOff), machine); len(r.putOff) > maxPutOff {
				t.Errorf("%d are put off", len(r.putOff))
			}
		})
	}
}
