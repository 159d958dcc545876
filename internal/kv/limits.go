package kv

import (
	"cmp"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// Limits bound the state and the work of one request. They decide outcomes, so
// they are part of the program, and never configured: see Settings. A zero field
// has its default.
type Limits struct {
	// Members is the group as it was founded. Only [transaction.members] reads it. Default one seat.
	Members protocol.Membership
	// Succeeds is the id of the group for which this is a reserve, or zero: see reserve.go.
	Succeeds uint64
	// Succession is how many sites have had that id before this one.
	Succession uint8
	// QuotaBytes bounds keys, values and leases, until the group votes. Default 8 GiB.
	QuotaBytes int64
	// HistoryBytes bounds past revisions, likewise. Default 256 MiB.
	HistoryBytes int64
	// Leases bounds their number, since every tick visits each one's timer.
	// Default 500,000.
	Leases int64
	// Sessions bounds their number. Default 65,536.
	Sessions int64
	// SessionBytes bounds the responses that they remember. Default 128 MiB.
	SessionBytes int64
	// ResponseBytes bounds the keys and values in one response. Default 64 MiB.
	ResponseBytes int64
	// Work bounds one request, in units of about one key visited by a scan, or 256
	// bytes hashed: see ration.go. Default 32 million.
	Work int64
	// ShareWork and ShareBytes are what one entry may spend before its further
	// requests are rationed. Default 8 million and 16 MiB.
	ShareWork, ShareBytes int64
	// SliceBytes bounds one slice of a large deletion: see slices.go. Default 4 MiB, which is some 3,000 small keys.
	SliceBytes int64
	// One tick's reads may together spend ShareWork and readBytes, which is 24 MiB
	// unless ShareBytes is set, and then the same.
	readBytes int64
	// chunks is how many the store may have before it is crowded. The default leaves room for more than any entry adds.
	chunks int64
}

func (l Limits) orDefaults() Limits {
	return Limits{
		Members:       cmp.Or(l.Members, protocol.Founding(1)),
		Succeeds:      l.Succeeds,
		Succession:    l.Succession,
		QuotaBytes:    cmp.Or(l.QuotaBytes, 8<<30),
		HistoryBytes:  cmp.Or(l.HistoryBytes, 256<<20),
		Leases:        cmp.Or(l.Leases, MaxLeases),
		Sessions:      cmp.Or(l.Sessions, 1<<16),
		SessionBytes:  cmp.Or(l.SessionBytes, 128<<20),
		ResponseBytes: cmp.Or(l.ResponseBytes, DefaultResponseBytes),
		Work:          cmp.Or(l.Work, 32_000_000),
		ShareWork:     cmp.Or(l.ShareWork, 8_000_000),
		ShareBytes:    cmp.Or(l.ShareBytes, 16<<20),
		SliceBytes:    cmp.Or(l.SliceBytes, 4<<20),
		readBytes:     cmp.Or(l.ShareBytes, 24<<20),
		chunks:        cmp.Or(l.chunks, merkle.MaxChunks/16*15),
	}
}
