package kv

import (
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// BenchmarkEnding reports the entry that deletes 500,000 keys, its longest slice, and all of them together.
func BenchmarkEnding(b *testing.B) {
	for lease, removal := range []any{del("0/", "00"), &pb.LeaseRevokeRequest{Id: 1}} {
		b.Run([]string{"range", "lease"}[lease], func(b *testing.B) {
			var first, longest time.Duration
			for b.Loop() {
				b.StopTimer()
				r := newRigWithChunks(b, Limits{}, 0)
				r.TakeFormat7()
				r.must(grant(1, 3600))
				r.fill(500_000, func(i int) *pb.PutRequest { return onLease(int64(lease), 256)(i * 7919 % 500_000) })
				b.StartTimer()
				began := time.Now()
				r.do(removal)
				for first = time.Since(began); r.tx.meta.sweeping; longest = max(longest, time.Since(began)) {
					began = time.Now()
					r.sweepOnce()
				}
			}
			b.ReportMetric(first.Seconds()*1000, "first-ms")
			b.ReportMetric(longest.Seconds()*1000, "slice-ms")
		})
	}
}
