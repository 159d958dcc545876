package kv

import pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"

// moment identifies one change: its revision, and its place among that revision's changes.
type moment struct{ revision, step int64 }

func (a moment) before(b moment) bool {
	return a.revision < b.revision || a.revision == b.revision && a.step < b.step
}

// record is a key's state after a change. A deletion leaves a tombstone, whose
// version is 0, and a key of which nothing is known has the zero record.
type record struct {
	written                 moment
	created, version, lease int64
	// owner is the client that wrote the record, and whose account is charged for it.
	owner Owner
	// shortcuts point to earlier changes of this key, oldest first: the key's first change in each
	// of the nested blocks of revisions that contain this record's revision. See widestBlock.
	shortcuts []byte
	value     []byte

	encoded []byte
}

// History keeps what each change replaced, so a key's past is a chain that leads
// back from its record. A busy key's chain has tens of thousands of links; with
// a shortcut for each of these nested blocks of revisions a walk takes about
// twenty, and a key that is seldom written has no shortcuts to store.
// Their sizes are in bits.
const widestBlock, narrowestBlock, blockStep = 17, 5, 3

// keyOverhead is what the quota charges for a key or a lease beyond its bytes.
const keyOverhead = 32

func (r *record) live() bool            { return r.version != 0 }
func (r *record) onLease(id int64) bool { return r.live() && r.lease == id }
func (r *record) tombstone() bool       { return r.version == 0 && len(r.encoded) > 0 }

// appendHead encodes all but the value, which follows it.
func (r *record) appendHead(to []byte) []byte {
	to = appendNumbers(to, r.written.revision, r.written.step, r.written.revision-r.created, r.version, r.lease, int64(r.owner))
	return appendBytes(to, r.shortcuts)
}

func decodeRecord(encoded []byte) record {
	in := reader{rest: encoded}
	r := record{written: moment{in.number(), in.number()}, encoded: encoded}
	r.created, r.version, r.lease = r.written.revision-in.number(), in.number(), in.number()
	r.owner, r.shortcuts = Owner(in.number()), in.bytes()
	r.value = in.rest
	if in.broken {
		return record{}
	}
	return r
}

// nextShortcut reads one of r's shortcuts. In a block for which r has no shortcut, r's own change
// is the first.
func (r *record) nextShortcut(in *reader) moment {
	if !in.more() {
		return r.written
	}
	return moment{r.written.revision - in.number(), in.number()}
}

// appendShortcuts encodes the shortcuts of the record that replaces r at a revision.
func (r *record) appendShortcuts(to []byte, revision int64) []byte {
	in := reader{rest: r.shortcuts}
	for bits := widestBlock; bits >= narrowestBlock; bits -= blockStep {
		if len(r.encoded) == 0 || r.written.revision>>bits != revision>>bits {
			break
		}
		first := r.nextShortcut(&in)
		to = appendNumbers(to, revision-first.revision, first.step)
	}
	return to
}

// oldestChangeAfter returns the oldest change after a revision that r knows of.
func (r *record) oldestChangeAfter(revision int64) moment {
	for in := (reader{rest: r.shortcuts}); in.more(); {
		if first := r.nextShortcut(&in); first.revision > revision {
			return first
		}
	}
	return r.written
}

// keyValue shares the bytes of key and r. It is nil unless r is live.
func (r *record) keyValue(key []byte) *pb.KeyValue {
	if !r.live() {
		return nil
	}
	return r.fill(new(pb.KeyValue), key)
}

func (r *record) fill(kv *pb.KeyValue, key []byte) *pb.KeyValue {
	kv.Key, kv.Value, kv.Lease = key, r.value, r.lease
	kv.CreateRevision, kv.ModRevision, kv.Version = r.created, r.written.revision, r.version
	return kv
}

func (t *totals) count(key []byte, r *record, sign int64) {
	if r.live() {
		t.keys += sign
		t.dataBytes += sign * r.size(key)
	}
}

// size is what the quota charges for a key with this record.
func (r *record) size(key []byte) int64 {
	if !r.live() {
		return 0
	}
	return int64(keyOverhead + len(key) + len(r.value))
}
