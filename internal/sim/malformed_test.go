package sim

import (
	"testing"
	"time"
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/store"
)

// A flip while an entry is applied goes into the root. If a majority has the same, it is sealed.
func TestMalformedChunkThatIsSealedIsOutlived(t *testing.T) {
	for name, replicas := range map[string]int{"alone": 1, "three": 3} {
		t.Run(name, func(t *testing.T) {
			variants(t, Options{Replicas: replicas}, map[string]bool{"touched": true, "untouched": false}, func(g *stage, touched bool) {
				puts := g.Fill()
				key := []byte("k" + puts[18].key)
				g.AllowResets()
				g.ForgeState(g.nodes, func(_ int, s *store.Store) {
					s.Run(func() {
						value, _ := s.Get(key)
						s.Put(key, value)
						value, _ = s.Get(key)
						*(*byte)(unsafe.Add(unsafe.Pointer(&value[0]), -len(key)-2)) = 0xff // the key's length
					})
				})
				g.KeepWriting()
				g.Run(time.Second)
				if touched {
					g.put(g.anyServing(), puts[18].key)
				}
				g.Run(3 * time.Second)
				g.ConvergesWithin(time.Second)
				g.Reads(puts[:18]...)
				g.Put(puts[18].key)
			})
		})
	}
}
