package client

import (
	"errors"
	"slices"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

func TestAProducersWriteAppliesOnceAcrossARebootAndAnEpoch(t *testing.T) {
	g := startGroup(t, 1)
	c, reading := connect(t, g, neverHedge), Add("n", 5).Once("rtu", 2)
	do(t, c, Add("n", 1).Once("rtu", 1))
	g.Set(faults{Swallow: 1})
	errs := start(t.Context(), c, reading, 1)
	eventually(t, "the add is applied", func() bool { return string(readDirectly(g, "n")) == "6" })
	c.Close()
	if err := await(t, errs); !isUnknown(err) {
		t.Fatal(err)
	}
	g.NewEpoch(false)
	g.Set(faults{})

	c = connect(t, g)
	seen := do(t, c, Add("n", 100)).Stamp
	if r := do(t, c, reading); !r.Duplicate || r.Counter != 6 || r.Stamp != seen || r.First != (Stamp{1, 3}) {
		t.Errorf("%+v", r)
	}
	for want, op := range map[error]Op{
		ErrSequencePassed:               Add("n", 1).Once("rtu", 1),
		ErrSequenceReused:               Add("n", 1).Once("rtu", 2),
		pb.Error_ERROR_INVALID_PRODUCER: Get("n").Once("rtu", 3),
		pb.Error_ERROR_MALFORMED:        Txn(reading),
	} {
		if _, err := c.Do(t.Context(), op); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	wantValue(t, c, "n", "106")
	if got := do(t, c, InspectProducer("rtu")).Producers; !slices.Equal(got, []Producer{{"rtu", 2}}) {
		t.Error(got)
	}
	if do(t, c, RetireProducer("rtu")).Count != 1 || len(do(t, c, ListProducers()).Producers) != 0 {
		t.Error("it was not retired")
	}
}
