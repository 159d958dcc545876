package transport

import (
	"math"
	"testing"
)

type modelSocket struct {
	sent, resent uint32
	bearing      bool
	changes      int
}

func (s *modelSocket) packets() (sent, resent uint32) { return s.sent, s.resent }
func (s *modelSocket) bearLoss(lossy bool)            { s.bearing, s.changes = lossy, s.changes+1 }

// carry writes so many packets, and loses one in every so many.
func (s *modelSocket) carry(w *lossWatch, packets, every int) {
	for i := 1; i <= packets; i++ {
		if s.sent++; i%every == 0 {
			s.resent++
		}
		w.wrote()
	}
}

func TestOnlyALossyConnectionIsTuned(t *testing.T) {
	s := new(modelSocket)
	w := &lossWatch{socket: s}
	if s.carry(w, 100_000, 200); s.changes != 0 {
		t.Fatal("a loss of 0.5% counted")
	}
	if s.carry(w, 64, 20); !s.bearing {
		t.Fatal("three losses in 64 packets did not count")
	}
	if s.carry(w, 100_000, 20); s.changes != 1 {
		t.Fatalf("it changed %d times under a steady loss", s.changes)
	}
	if s.carry(w, maxDebt+lookEvery, math.MaxInt); s.bearing {
		t.Fatal("it stayed tuned")
	}
}

func TestALossWatchHealsFromAnyState(t *testing.T) {
	for _, debt := range []int64{math.MinInt64, -1, 0, math.MaxInt64} {
		for _, count := range []uint32{0, 1 << 31, math.MaxUint32} {
			s := &modelSocket{sent: math.MaxUint32 - 100, bearing: true}
			w := &lossWatch{socket: s, debt: debt, sent: count, resent: ^count, lossy: true}
			if s.carry(w, maxDebt+2*lookEvery, math.MaxInt); s.bearing {
				t.Errorf("from a debt of %d and a count of %d it stayed tuned", debt, count)
			}
		}
	}
}

func TestRepeatsThatWereNeedlessAreNoLoss(t *testing.T) {
	s := new(modelSocket)
	w := &lossWatch{socket: s}
	for range 100 {
		s.carry(w, lookEvery, lookEvery)
		s.resent--
		s.carry(w, lookEvery, math.MaxInt)
	}
	if s.changes != 0 {
		t.Errorf("it changed %d times", s.changes)
	}
}
