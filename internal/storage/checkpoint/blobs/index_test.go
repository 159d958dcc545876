package blobs

import (
	"math/rand/v2"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

func TestIndexIsAMap(t *testing.T) {
	random, x, model := rand.New(rand.NewPCG(1, 1)), newIndex(0), map[checksum.Hash]place{}
	for step := range uint32(200_000) {
		hash := checksum.Of(le.AppendUint32(nil, random.Uint32N(step/50+1)))
		switch want, there := model[hash]; random.IntN(3) {
		case 0:
			x.set(hash, place{step, 1})
			model[hash] = place{step, 1}
		case 1:
			x.remove(hash)
			delete(model, hash)
		default:
			if got, ok := x.get(hash); got != want || ok != there || x.count != len(model) {
				t.Fatalf("step %d: %v, %t of %d, not %v, %t of %d", step, got, ok, x.count, want, there, len(model))
			}
		}
	}
}

func TestIndexThatIsFullOfGarbageGoesOn(t *testing.T) {
	x, hash := newIndex(10), checksum.Of([]byte("piece"))
	for i := range x.rows {
		x.rows[i].hash = checksum.Of([]byte{byte(i)})
	}
	x.remove(hash)
	x.set(hash, place{7, 7})
	if got, _ := x.get(hash); got != (place{7, 7}) {
		t.Errorf("got %v", got)
	}
}

func TestSegmentsThatAreOutOfOrderAreUnsound(t *testing.T) {
	for second, sound := range map[uint32]bool{2: true, none: false, 1: false, 3: false, 1 << 30: false} {
		p := Set{checksum: checksum.OfNumbers(0), segments: []*segment{{number: 1}, {number: second}, {number: 3}}}
		p.listed = p.sumOfNumbers()
		if p.Sound() != sound {
			t.Errorf("the segments 1, %d and 3 are sound: %t", second, !sound)
		}
	}
}
