package replica

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// keysAt returns every key as it was at an index, encoded.
func (a *alone) keysAt(t *testing.T, index uint64) []byte {
	request := pb.WrapRequest(&pb.Request{Op: &pb.Request_Range{Range: &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Revision: int64(index)}}})
	a.post(protocol.Submit{Ticket: readTicket, ReadOnly: true, Data: kvapi.AppendRequest(nil, request)})
	if a.run(10); len(a.replies) != 1 {
		t.Fatalf("It is %s, and answers no read.", a.View().State)
	}
	return must(must(pb.UnwrapResponse(a.replies[0], request)).GetRange().MarshalVT())
}

// A group of one has no peer to make up for a loss.
func TestAPowerCutAtAnyStepOfTheFirstStartOnAnEarlierFormatLosesNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("takes several seconds")
	}
	for version := format.OldestDisk; version < format.Disk; version++ {
		t.Run(fmt.Sprint("format ", version), func(t *testing.T) { cutPowerAtEachStep(t, version) })
	}
}

func cutPowerAtEachStep(t *testing.T, version int) {
	const ticks = 100
	spared, mark := unpackGolden(t, version)
	spared.run(ticks)
	want := spared.keysAt(t, mark.Seal.Index)
	if spared.Close(); len(want) < 3000 {
		t.Fatalf("The keys are %q.", want)
	}
	random, cuts := rand.New(rand.NewPCG(1, 1)), 0
	for _, place := range places {
		for step, cut := 1, true; cut; step++ {
			for range 2 { // each cut tears what was not synced in another way
				a, _ := unpackGolden(t, version)
				victim := a.directories()[place].(*disk.Memory)
				victim.CutPowerAt(step)
				a.halted = victim.PowerIsOff
				a.run(ticks)
				cut = victim.PowerIsOff()
				for _, other := range places {
					a.directories()[other].(*disk.Memory).Crash(random)
				}
				a.Close()

				if kept := markOnDisk(a.config); mark.Head.Above(&kept.Head) || !kept.Voter && !kept.Returned {
					t.Fatalf("After a cut at step %d in %s, the mark is %+v.", step, place, kept)
				}
				a = &alone{Replica: New(a.config), config: a.config}
				if a.run(ticks); !bytes.Equal(a.keysAt(t, mark.Seal.Index), want) {
					t.Fatalf("After a cut at step %d in %s, the keys differ.", step, place)
				}
				a.Close()
				cuts++
			}
		}
	}
	t.Log(cuts, "cuts")
}

func TestAMarkShowsTheRulesOfItsLog(t *testing.T) {
	for version, want := range map[int]format.Rules{6: format.Unsliced, 8: format.Rules8} {
		a, _ := unpackGolden(t, version)
		if got := RulesOnDisk(a.config); got != want {
			t.Errorf("those of format %d are %d", version, got)
		}
		a.Close()
	}
}
