package sim

import "testing"

func BenchmarkSeed(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		RunSeed(seed, Campaign{}.size(seed), nil)
	}
}
