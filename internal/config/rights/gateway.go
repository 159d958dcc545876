package rights

import (
	"slices"
	"strings"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// A gateway checks its clients' rights, and a replica checks the gateway's. So a request through a gateway
// needs both, and a thief of a gateway's key gets its names and its prefixes.

// SpeaksFor reports whether the identity is a gateway that may pass on the requests of a name.
func (id *Identity) SpeaksFor(name string) bool {
	covers := func(beginning string) bool { return strings.HasPrefix(name, beginning) }
	return len(id.For) > 0 && name == id.Name || slices.ContainsFunc(id.For, covers)
}

// WritableOf returns the parts of some prefixes that the identity may write.
func (id *Identity) WritableOf(prefixes []string) (both []string) {
	for _, prefix := range prefixes {
		for _, own := range id.Write {
			if strings.HasPrefix(prefix, own) || strings.HasPrefix(own, prefix) {
				both = append(both, max(prefix, own))
			}
		}
	}
	slices.Sort(both)
	return slices.Compact(both)
}

// censorHistory is for a gateway, which reads the history of all its watches at once.
func (id *Identity) censorHistory(r *pb.Response) {
	if history := r.GetHistory(); history != nil {
		history.Events = slices.DeleteFunc(history.Events, func(e *pb.Event) bool { return !id.MayRead(e.GetKv().GetKey(), nil) })
		for i, key := range history.Unswept {
			if !id.MayRead(key, nil) {
				history.Unswept[i] = nil // the reader must still ask again
			}
		}
	}
	if keys := r.CompactedKeys; keys != nil && (len(keys.End) == 0 || !id.MayRead(keys.Start, keys.End)) {
		r.CompactedKeys = new(pb.KeyRange)
	}
}
