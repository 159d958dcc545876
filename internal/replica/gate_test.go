package replica

import (
	"slices"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint"
)

func writeTo(key []byte) []byte {
	return pb.WrapRequest(&pb.Request{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: key}}})
}

// offer returns what has become of a request so far, as the front end would see it.
func (a *alone) offer(wrapped []byte) (passages *[]Passage) {
	if passages = new([]Passage); a.Admits(wrapped) {
		*passages = []Passage{Ready}
	} else {
		a.Park(wrapped, func(p Passage) { *passages = append(*passages, p) })
	}
	return passages
}

func ended(passages *[]Passage, want ...Passage) bool { return slices.Equal(*passages, want) }

func TestColdKeyHoldsUpOnlyItsOwnRequest(t *testing.T) {
	a, _ := restartedCold(t)
	warm, cold := getOf(coldKey(0), nil), getOf(coldKey(77), nil)
	a.ask(warm)
	passages := a.offer(cold)
	if a.run(10); !ended(passages) || !a.Admits(warm) {
		t.Fatalf("while the disk reads nothing, the cold request ends with %v, and the warm one is admitted: %v", *passages, a.Admits(warm))
	}
	a.idle = false
	a.run(2)
	misses := a.stateMachine.store.Misses()
	if !ended(passages, Ready) || a.ask(cold).GetRange().GetCount() != 1 || !a.View().Cold || a.stateMachine.store.Misses() != misses {
		t.Errorf("it ends with %v, and the state machine waits for %d chunks", *passages, a.stateMachine.store.Misses()-misses)
	}
}

func TestAbsentKeyInAWarmChunkIsNotCold(t *testing.T) {
	a, _ := restartedCold(t)
	if a.ask(getOf(coldKey(77), nil)); !a.Admits(getOf(append(coldKey(77), 0), nil)) {
		t.Error("it is not admitted")
	}
}

func TestParkedRequestEndsOnceWhateverHappens(t *testing.T) {
	for name, c := range map[string]struct {
		happen func(*alone)
		want   Passage
	}{
		"the disk hangs": {func(a *alone) { a.run(maxParkedTicks + 1) }, DiskIsFull},
		"the state machine too": {func(a *alone) {
			for range maxParkedTicks + 1 {
				a.handle(Consensus, Tick{Clock: protocol.Built})
			}
		}, DiskIsFull},
		"the replica is stopping": {(*alone).StopParking, DiskIsFull},
		"the replica closes":      {(*alone).Close, Ready},
		"the state is loaded":     {func(a *alone) { a.stateMachine.checksum++; a.run(second) }, Ready},
	} {
		a, _ := restartedCold(t)
		read, write := a.offer(getOf(coldKey(77), nil)), a.offer(writeTo(coldKey(78)))
		if c.happen(a); !ended(read, c.want) || !ended(write, c.want) {
			t.Errorf("%s: they end with %v and %v", name, *read, *write)
		}
	}
}

func TestAReplicaThatIsStoppingParksNothing(t *testing.T) {
	a, _ := restartedCold(t)
	a.StopParking()
	if passages := a.offer(writeTo(coldKey(78))); !ended(passages, DiskIsFull) {
		t.Errorf("a cold write ends with %v", *passages)
	}
}

func TestColdReadsGoBeforeColdWrites(t *testing.T) {
	a, _ := restartedCold(t)
	a.ask(getOf(coldKey(0), nil))
	key := 1
	for ; ended(a.offer(writeTo(coldKey(key)))) && key < coldKeys; key++ {
	}
	if key == 1 || key == coldKeys || !ended(a.offer(writeTo(coldKey(key))), DiskIsFull) || !ended(a.offer(getOf(coldKey(key), nil))) {
		t.Errorf("%d writes are parked, and then no read", key)
	}
	a.idle = false
	a.run(second)
	for i := range 100 {
		if !a.Admits(writeTo(coldKey(coldKeys + i))) {
			t.Fatal("a warm replica rations")
		}
	}
}

func TestRequestsForOneColdKeyTakeBoundedMemory(t *testing.T) {
	a, _ := restartedCold(t)
	for range maxParked {
		a.offer(getOf(coldKey(77), nil))
	}
	if passages := a.offer(getOf(coldKey(77), nil)); !ended(passages, DiskIsFull) {
		t.Errorf("one more ends with %v", *passages)
	}
}

// A chunk that a read has warmed at one replica is still cold at the others.
func TestPeersReadAWritesChunkBeforeItIsSubmitted(t *testing.T) {
	origin, _ := restartedCold(t)
	peer, _ := restartedCold(t)
	read, write := getOf(coldKey(77), nil), writeTo(coldKey(77))
	origin.ask(read)
	peer.ask(getOf(coldKey(0), nil))
	passages, machine := origin.offer(write), &origin.stateMachine
	message := machine.gate.tick(machine.start)
	if !ended(passages) || !checkpoint.Foretells(message) {
		t.Fatalf("it ends with %v, and the peers get %x", *passages, message)
	}
	if again := machine.gate.tick(machine.start); !ended(passages, Ready) || again != nil || !origin.Admits(write) {
		t.Fatalf("it ends with %v, and the peers get %x", *passages, again)
	}
	if peer.Admits(read) || !peer.Foresee(message) {
		t.Fatal("the peer has the chunk, or does not take the message")
	}
	if peer.Work(peer.post); !peer.Admits(write) {
		t.Error("the peer has not read the chunk")
	}
}

func TestNonsenseFromAPeerCostsNothing(t *testing.T) {
	a, _ := restartedCold(t)
	for _, message := range [][]byte{nil, {3}, {3, 1}, {3, 255, 255, 255, 255}, {3, 255, 255, 255, 127, 0}, {1, 0, 0, 0, 0}} {
		if a.Foresee(message) != (len(message) > 0 && message[0] == 3) {
			t.Errorf("%x is mistaken", message)
		}
	}
	if writes, _ := a.stateMachine.start.Backlog(); writes != 0 {
		t.Errorf("the disk has a backlog of %v", writes)
	}
}

func TestWriteToAWideRangeIsRefusedOnlyWhileCold(t *testing.T) {
	a, _ := restartedWithSlice(t, 16<<10) // so that the map has many ranges
	deletion := func(from, to string) []byte {
		op := &pb.Op{Op: &pb.Op_DeleteRange{DeleteRange: &pb.DeleteRangeRequest{Key: []byte(from), RangeEnd: []byte(to)}}}
		return pb.WrapRequest(&pb.Request{Op: &pb.Request_Txn{Txn: &pb.TxnRequest{Failure: []*pb.Op{op}}}})
	}
	wide, narrow, read := a.offer(deletion("k", "\x00")), a.offer(deletion("k17", "k171")), a.offer(getOf([]byte("k"), []byte("k18")))
	a.idle = false
	if a.run(5); !ended(wide, TooWide) || !ended(narrow, Ready) || !ended(read, Ready) || !a.View().Cold {
		t.Errorf("a wide write ends with %v, a narrow one with %v, and a wide read with %v", *wide, *narrow, *read)
	}
	if a.run(5 * second); !a.Admits(deletion("k", "\x00")) {
		t.Error("a warm replica refuses it")
	}
}

func TestOnlyAScanOfAVeryWideRangeIsRefusedWhileCold(t *testing.T) {
	a, _ := restartedWithSlice(t, 16<<10)
	limited := func(end string, skipCount bool) []byte {
		return pb.WrapRequest(&pb.Request{Op: &pb.Request_Range{Range: &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte(end), Limit: 1, SkipCount: skipCount}}})
	}
	count, page, narrow := a.offer(limited("l", false)), a.offer(limited("l", true)), a.offer(limited("k11", false))
	a.idle = false
	if a.run(5); !ended(count, TooWide) || !ended(page, Ready) || !ended(narrow, Ready) {
		t.Errorf("a wide count ends with %v, a page with %v, and a narrow count with %v", *count, *page, *narrow)
	}
	if a.run(5 * second); !a.Admits(limited("l", false)) {
		t.Error("a warm replica refuses it")
	}
}

// A replica that is far behind with its log gets entries and hardly a tick.
func TestSweepGoesOnWithoutTicks(t *testing.T) {
	a, _ := restartedCold(t)
	for range 100 {
		a.Work(a.post)
		a.handle(StateMachine, protocol.Settle{})
	}
	if !a.Admits(getOf(coldKey(77), nil)) {
		t.Error("the store has not been given what was read")
	}
}

func TestStateMachineLooksAheadOnlyWhileItMeetsColdChunks(t *testing.T) {
	a, _ := restartedCold(t)
	m := &a.stateMachine
	if a.run(2 * lookTicks); m.lookout.looks(m.store) {
		t.Error("it goes on looking")
	}
	for key := range manyMisses {
		a.ask(getOf(coldKey(10*key+5), nil))
	}
	if !m.lookout.looks(m.store) {
		t.Error("it does not look again at once")
	}
	if a.run(lookTicks / 2); !m.lookout.looks(m.store) {
		t.Error("it stops looking too soon")
	}
}
