package checksum

import "testing"

func TestOfNumbersSeesAnyOneOrTwoFlips(t *testing.T) {
	for _, numbers := range [][3]uint64{{}, {1, 2, 3}, {1<<64 - 1, 1 << 63, 4096}} {
		want := OfNumbers(numbers[:]...)
		if want == 0 {
			t.Errorf("memory that is cleared passes for %v", numbers)
		}
		for i := range 3 * 64 {
			for j := range i + 1 {
				flipped := numbers
				if flipped[i/64] ^= 1 << (i % 64); j < i {
					flipped[j/64] ^= 1 << (j % 64)
				}
				if OfNumbers(flipped[:]...) == want {
					t.Errorf("%x passes for %x", flipped, numbers)
				}
			}
		}
	}
}
