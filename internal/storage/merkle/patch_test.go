package merkle

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// versions returns a chunk as random puts and deletions leave it.
func versions(random *rand.Rand, count int) (all [][]byte) {
	records, keys := map[string][]byte{}, 1+random.IntN(64)
	for i := range count {
		changes := random.IntN(1 << random.IntN(7))
		if i == 0 {
			changes = 8 * keys
		}
		deletions := random.IntN(3)
		for range changes {
			key := fmt.Sprint("key/", random.IntN(keys))
			if records[key] = bytes.Repeat([]byte{byte(random.IntN(3))}, random.IntN(3)*70); random.IntN(4) < deletions {
				delete(records, key)
			}
		}
		chunk := appendHeader(nil, false, []byte("key"), []byte("z"))
		for _, key := range slices.Sorted(maps.Keys(records)) {
			chunk = appendPair(chunk, []byte(key), records[key])
		}
		all = append(all, chunk)
	}
	return all
}

func TestAPatchOfAnyRunOfEditsMakesTheLastVersionOfTheFirstAndOfItsStandIn(t *testing.T) {
	for seed := range uint64(1000) {
		all := versions(rand.New(rand.NewPCG(seed, 0)), 5)
		after := all[len(all)-1]
		merged, standIn := Edit{}, after
		for i := len(all) - 2; i >= 0; i-- {
			edit, ok := Diff(all[i], all[i+1])
			merged, standIn = edit.Then(merged), edit.AppendStandIn(nil, standIn)
			for _, before := range [][]byte{all[i], standIn} {
				if got, applied := ApplyPatch(nil, before, merged.AppendPatch(nil, after), len(after)); !ok || !applied || !bytes.Equal(got, after) {
					t.Fatalf("seed %d, from version %d: %q makes %q, want %q", seed, i, before, got, after)
				}
			}
		}
	}
}

// The real version is on the disk, so the stand-in is all that a merged patch is tried on.
func TestAStandInExposesEveryWrongEditThatTheRealVersionWould(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		all := versions(random, 2)
		edit, _ := Diff(all[0], all[1])
		wrong := Edit{edit.Dropped ^ 1<<random.IntN(8), edit.Fresh ^ 1<<random.IntN(8)}
		passes := func(before []byte) bool {
			got, ok := ApplyPatch(nil, before, wrong.AppendPatch(nil, all[1]), len(all[1]))
			return ok && bytes.Equal(got, all[1])
		}
		if passes(edit.AppendStandIn(nil, all[1])) && !passes(all[0]) {
			t.Fatalf("seed %d: %+v passes for %+v", seed, wrong, edit)
		}
	}
}

func TestAPatchHoldsOnlyWhatChanged(t *testing.T) {
	header := appendHeader(nil, false, []byte("key"), nil)
	chunk := func(second string) []byte {
		return appendPair(appendPair(slices.Clone(header), []byte("key/1"), []byte("same")), []byte("key/2"), []byte(second))
	}
	edit, _ := Diff(chunk("old"), chunk("new"))
	if got, want := edit.AppendPatch(nil, chunk("new")), "\x02\x02\x04\x01\x032new"; string(got) != want {
		t.Errorf("the patch is %q, want %q", got, want)
	}
	if _, ok := Diff(chunk("old"), appendHeader(nil, false, []byte("key"), []byte("z"))); ok {
		t.Error("there is an edit between different ranges")
	}
}

func FuzzPatch(f *testing.F) {
	all := versions(rand.New(rand.NewPCG(1, 0)), 2)
	edit, _ := Diff(all[0], all[1])
	f.Add(all[0], all[1])
	f.Add(all[0], edit.AppendPatch(nil, all[1]))
	f.Fuzz(func(t *testing.T, before, other []byte) {
		const limit = 1 << 16
		if got, ok := ApplyPatch(nil, before, other, limit); ok && len(got) > limit {
			t.Fatalf("the result has %d bytes", len(got))
		}
		if edit, ok := Diff(before, other); ok {
			// Only a length that is not in its shortest form can be written otherwise.
			got, ok := ApplyPatch(nil, before, edit.AppendPatch(nil, other), len(other))
			if !ok || len(got) == len(other) && !bytes.Equal(got, other) {
				t.Fatalf("%q became %q, want %q", before, got, other)
			}
		}
	})
}
