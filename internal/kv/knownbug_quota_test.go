package kv

import (
	"fmt"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/knownbug"
)

// Each chunk has both its bounds in full, and a lease's row has the key again.
func TestKnownBugLongKeysOnALeaseTakeFarMoreThanTheQuotaCounts(t *testing.T) {
	g := newGroup(t, 1)
	g.apply(batchOf(grant(lockLease, 60)))
	for i := range 500 {
		g.apply(batchOf(&pb.PutRequest{Key: fmt.Appendf(nil, "%04096d", i), Lease: lockLease}))
	}
	var wrong error
	if size, charged := g[0].tx.store.Size(), g[0].tx.meta.charged(); g[0].totals().Keys < 500 {
		t.Fatal(g[0].totals())
	} else if size > 3*charged {
		wrong = fmt.Errorf("the state has %d bytes, and the quota counts %d", size, charged)
	}
	knownbug.Shows(t, wrong)
}
