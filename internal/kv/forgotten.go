package kv

import (
	"bytes"
	"cmp"
	"strconv"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// A restore knows what it loses, as no other epoch does. So it notes the TTLs of the holders
// that it may forget, and the next holder of each lock waits out the longest.
//
// Invariant: no row makes a lock wait for more than longestGrace after a loss.
// Restored: a row is clamped when it is read, and dropped by the first epoch after it has been waited out.

// longestGrace is in seconds. No operator can cut a grace short, so a TTL of years must not count in full.
const longestGrace = 3600

// graceKeeper owns what says how long a lock must wait after a loss: those TTLs, and the time since.
type graceKeeper struct {
	*transaction
	cohorts *cohortKeeper
}

// queueOf returns NAME if an attachment's key is NAME/LEASE, with or without the nonce that package queue adds.
func queueOf(attachment []byte) (name []byte, lease int64, ok bool) {
	if len(attachment) <= 1+8 {
		return nil, 0, false
	}
	lease, key := lastNumber(attachment[:1+8]), attachment[1+8:]
	slash := bytes.LastIndexByte(key, '/')
	var id [17]byte
	nonce, ok := bytes.CutPrefix(key[slash+1:], strconv.AppendInt(id[:0], lease, 16))
	return key[:max(slash, 0)], lease, ok && slash >= 0 && (len(nonce) == 0 || nonce[0] == '-')
}

func isPlace(attachment, _ []byte) bool {
	_, _, ok := queueOf(attachment)
	return ok
}

// note takes the TTL of a place that a lock's queue loses.
func (k *graceKeeper) note(name []byte, ttl int64) {
	if ttl > k.forgottenTTL(name) {
		k.store.Put(k.key(forgotten, name), AppendNumbers(nil, ttl))
	}
}

func (k *graceKeeper) forgottenTTL(name []byte) int64 {
	row, _ := k.store.Get(k.key(forgotten, name))
	return graceIn(row)
}

// wait returns the whole grace of a claim whose lease has a TTL, and what is left of it, in milliseconds. A forgotten
// holder's last good renewal was before the epoch opened, and so before any client first saw that epoch.
func (k *graceKeeper) wait(r *pb.AcquireRequest, ttl int64) (grace, left int64) {
	grace = max(cmp.Or(saneAge(r.GraceMillis), ttl*1000), k.forgottenTTL(r.Name)*1000)
	passed := k.intactMillis()
	if r.KnownEpoch == uint64(k.meta.epoch) {
		passed = max(passed, r.KnownMillis)
	}
	return grace, max(grace-passed, 0)
}

func graceIn(row []byte) int64 {
	in := Reader{Rest: row}
	return min(max(in.Number(), 0), longestGrace)
}

// dropWaitedOut spares the locks a second wait for the same holders, after a further loss.
func (k *graceKeeper) dropWaitedOut(intactMillis int64) {
	for key := range k.keysOf(forgotten.all(), func(_, row []byte) bool { return graceIn(row)*1000 <= intactMillis }) {
		k.store.Delete(key)
	}
}

// awaitsForgotten reports whether a row may not have been waited out. Each tick asks, so it reads only a few.
func (k *graceKeeper) awaitsForgotten() bool {
	const few = 16
	rows := 0
	var longest int64
	k.scan(forgotten.all(), func(_, row []byte) bool {
		if rows, longest = rows+1, max(longest, graceIn(row)); rows > few {
			longest = longestGrace
		}
		return rows <= few
	})
	return rows > 0 && k.intactMillis() < longest*1000
}

// intactKey is that of a row with the time that was known, when this epoch opened, to have passed since the last loss.
func (k *graceKeeper) intactKey() []byte { return k.key(metadata, []byte("intact")) }

// intactMillis adds the age of the first cohort, which a reset makes last for the whole epoch.
func (k *graceKeeper) intactMillis() int64 {
	row, _ := k.store.Get(k.intactKey())
	in := Reader{Rest: row}
	before := saneAge(in.Number())
	if list := k.cohorts.list(); len(list) > 0 {
		return saneAge(before + list[0].age)
	}
	return before
}

func (k *graceKeeper) saveIntact(millis int64) {
	k.store.Put(k.intactKey(), AppendNumbers(nil, millis))
}
