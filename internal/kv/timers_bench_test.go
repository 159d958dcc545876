package kv

import (
	"fmt"
	"slices"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// BenchmarkIdleLeases times a tick, with its share of the claims. There are 40 in a second.
func BenchmarkIdleLeases(b *testing.B) {
	for _, count := range []int{20_000, 200_000, 1_000_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			m := New(merkle.New(merkle.Options{Key: testKey}), &Limits{Members: protocol.Founding(1), Leases: 2 * int64(count)})
			defer m.tx.store.Close()
			for holder := 0; holder < count; {
				var data []byte
				for range 500 {
					holder++
					id := int64(OwnerOf(fmt.Sprint(holder)) >> 1)
					data = OwnerOf(fmt.Sprint(holder)).AppendRequest(data, encoded(grant(id, 3600)))
					data = OwnerOf(fmt.Sprint(holder)).AppendRequest(data, encoded(&pb.LeaseRenewRequest{Id: id}))
				}
				m.Apply([]Batch{{Data: data}}, -1)
			}
			if m.Tick(tick); m.Figures().Leases != int64(count) {
				b.Fatal(m.Figures())
			}
			for b.Loop() {
				if data := slices.Concat(m.Tick(tick), m.Claim()); len(data) > 0 {
					m.Apply([]Batch{{Data: data}}, 0)
				}
			}
		})
	}
}
