package sieve

import (
	"fmt"
	"testing"
)

func FuzzAMarkPassesEveryKeyOfItsRange(f *testing.F) {
	long := string(make([]byte, 100))
	for _, c := range [][3]string{
		{"a", "a\x00", "a"}, {"a/", "a0", "a/7"}, {"a/3", "a/9", "a/5x"}, {"", "", "z"}, {"m", "", "z"}, {"a\xff", "b", "a\xff\xff"},
		{"a", "ab", "aa"}, {"a", "b\x00", "b"}, {"a", "a\x01", "a\x00b"}, {long + "a", long + "b", long + "ax"},
	} {
		f.Add(c[0], c[1], c[2])
	}
	f.Fuzz(func(t *testing.T, start, end, key string) {
		var s Sieve
		mark := MarkOf(start, end)
		if s.Add(mark); !s.Has(mark) || s.Empty() || key >= start && (end == "" || key < end) && !s.Passes([]byte(key)) {
			t.Error("it is stopped")
		}
	})
}

func TestFewOtherKeysPass(t *testing.T) {
	const watched, others = 18_000, 100_000
	var s Sieve
	for i := range watched {
		key, prefix := fmt.Sprint("setpoints/rtu-", i), fmt.Sprint("orders/", i)
		s.Add(MarkOf(key, key+"\x00"))
		s.Add(MarkOf(prefix+"/", prefix+"0"))
	}
	passed := 0
	for i := range others {
		if s.Passes(fmt.Append(nil, "setpoints/rtu-", watched+i)) {
			passed++
		}
	}
	if passed > others/40 {
		t.Errorf("%d of %d pass", passed, others)
	}
}
