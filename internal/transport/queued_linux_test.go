package transport_test

import "testing"

// No round trip is as short as the shortest every time.
func TestTheKernelTellsOfTheWaitOnAControlLane(t *testing.T) {
	t.Parallel()
	g := newGroup(t)
	low, _ := g.collect(0)
	if wait := low.Queued(); wait != 0 {
		t.Error("with no peer it is", wait)
	}
	high, _ := g.collect(1)
	await(t, bothConnected(low, high, 0, 1))
	await(t, func() bool { return low.Queued() > 0 })
}
