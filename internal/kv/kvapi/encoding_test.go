package kvapi

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

// Any bytes may be stored, and how they are read is state.
func TestNumbersAreReadAsTheStandardLibraryReadsThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200_000 {
		data, continued := make([]byte, random.IntN(13)), random.IntN(12)
		for i := range data {
			if data[i] = byte(random.Uint32() & 0xff >> random.IntN(9)); i < continued {
				data[i] |= 0x80
			}
		}
		want, size := binary.Uvarint(data)
		in := Reader{Rest: data}
		if got := in.Number(); uint64(got) != want || in.Broken != (size <= 0) || size > 0 && len(in.Rest) != len(data)-size {
			t.Fatalf("%x gives %d and %+v, not %d in %d bytes", data, got, in, want, size)
		}
	}
}
