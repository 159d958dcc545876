package backend

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

func TestTheTableHasEveryReasonOfTheProtocol(t *testing.T) {
	if len(pb.Refusal_name) != int(pb.Refusals) {
		t.Fatalf("the protocol has %d reasons, and the table %d", len(pb.Refusal_name), pb.Refusals)
	}
	for reason := range pb.Refusals {
		if want := strings.ToLower(strings.TrimPrefix(reason.String(), "REFUSAL_")); reason.Label() != want || !strings.HasPrefix(reason.Error(), "request refused") {
			t.Errorf("%s has the label %q and the text %q", want, reason.Label(), reason.Error())
		}
	}
	if later := pb.Refusals + 1; later.Label() != "other" || Relayed(later, "") != ErrRefused {
		t.Errorf("a later release's reason is taken for %s", later.Label())
	}
}

func TestAReasonSurvivesEveryWording(t *testing.T) {
	why := errors.New("why")
	for reason := range pb.Refusals {
		for _, err := range []error{
			reason, Refuse(reason, nil), Refuse(reason, why), Refuse(ErrDamaged, reason), Relayed(reason, ""), Relayed(reason, "words"),
			fmt.Errorf("step: %w", reason), errors.Join(why, Refuse(reason, why)),
		} {
			if got, refused := ReasonOf(err); got != reason || !refused || !errors.Is(err, reason) || !errors.Is(err, ErrRefused) {
				t.Errorf("%s in %q became %s", reason.Label(), err, got.Label())
			}
			if errors.Is(err, ErrCold) != (reason == ErrCold) || errors.Is(err, ErrUnknown) {
				t.Errorf("%q matches another error", err)
			}
		}
	}
	for _, err := range []error{nil, why, ErrUnknown, pb.Error_ERROR_BUSY} {
		if _, refused := ReasonOf(err); refused || Lasts(err) {
			t.Errorf("%v is taken for a refusal", err)
		}
	}
}

func TestARefusalAllocatesNothing(t *testing.T) {
	var outage Outage[int]
	view, why, size := new(int), errors.New("isolated"), 0
	allocations := testing.AllocsPerRun(10, func() {
		for reason := range pb.Refusals {
			for _, err := range []error{Relayed(reason, ""), outage.Refusal(view, func() error { return why })} {
				if got, _ := ReasonOf(err); errors.Is(err, ErrRefused) && !Lasts(err) {
					size += len(err.Error()) + len(got.Label())
				}
			}
		}
	})
	if allocations != 0 || size == 0 {
		t.Errorf("%v allocations", allocations)
	}
	if err := outage.Refusal(new(int), func() error { return errors.New("in doubt") }); err.Error() != "request refused: in doubt" {
		t.Errorf("a new view is worded %q", err)
	}
}
