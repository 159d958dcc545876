package replica

import (
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

func TestEveryEffectHasAnAddress(t *testing.T) {
	var routed []string
	for address, effects := range map[Address][]protocol.Effect{
		LogWriter:    {protocol.Recover{}, protocol.Write{}, protocol.ReadRecords{}, protocol.Check{}},
		StateMachine: {protocol.Load{}, protocol.Apply{}, protocol.Settle{}, protocol.Read{}, protocol.Save{}, protocol.Compare{}},
		Checkpointer: {protocol.RetainCheckpoints{}, protocol.FindCheckpoint{}, protocol.OpenCheckpoints{}},
		Keeper:       {protocol.Keep{}},
		Network:      {protocol.Send{}},
		Frontend:     {protocol.Answer{}, protocol.Failure{}, protocol.Notice{}},
	} {
		for _, effect := range effects {
			routed = append(routed, reflect.TypeOf(effect).Name())
			if got := AddressOf(effect); got != address {
				t.Errorf("%T goes to address %d, not %d", effect, got, address)
			}
		}
	}
	// Reflection cannot list the types that implement an interface, so read the source.
	var declared []string
	files, _ := filepath.Glob("../consensus/protocol/*.go")
	for _, file := range files {
		source, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range regexp.MustCompile(`(\w+)\) effect\(\)`).FindAllSubmatch(source, -1) {
			declared = append(declared, string(match[1]))
		}
	}
	slices.Sort(routed)
	if slices.Sort(declared); !slices.Equal(routed, declared) {
		t.Errorf("the effects are %v, but this test covers %v", declared, routed)
	}
}

func TestUnknownMailIsNotDeliveredSilently(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("mail of an unknown type was given an address")
		}
	}()
	AddressOf(struct{}{})
}
