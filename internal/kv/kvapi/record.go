package kvapi

import pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"

// Moment identifies one change: its revision, and its place among that revision's changes.
type Moment struct{ Revision, Step int64 }

// Before orders moments.
func (a Moment) Before(b Moment) bool {
	return a.Revision < b.Revision || a.Revision == b.Revision && a.Step < b.Step
}

// Record is a key's state after a change. A deletion leaves a tombstone, whose
// version is 0, and a key of which nothing is known has the zero record.
type Record struct {
	Written                 Moment
	Created, Version, Lease int64
	// Owner is the client that wrote the record, and whose account is charged for it.
	Owner Owner
	// Shortcuts point to earlier changes of this key, oldest first: the key's first change in each
	// of the nested blocks of revisions that contain this record's revision. See widestBlock.
	Shortcuts []byte
	Value     []byte

	Encoded []byte
}

// History keeps what each change replaced, so a key's past is a chain that leads
// back from its record. A busy key's chain has tens of thousands of links; with
// a shortcut for each of these nested blocks of revisions a walk takes about
// twenty, and a key that is seldom written has no shortcuts to store.
// Their sizes are in bits.
const widestBlock, narrowestBlock, blockStep = 17, 5, 3

// KeyOverhead is what the quota charges for a key or a lease beyond its bytes.
const KeyOverhead = 32

func (r *Record) Live() bool            { return r.Version != 0 }
func (r *Record) OnLease(id int64) bool { return r.Live() && r.Lease == id }
func (r *Record) Tombstone() bool       { return r.Version == 0 && len(r.Encoded) > 0 }

// AppendHead encodes all but the value, which follows it.
func (r *Record) AppendHead(to []byte) []byte {
	to = AppendNumbers(to, r.Written.Revision, r.Written.Step, r.Written.Revision-r.Created, r.Version, r.Lease, int64(r.Owner))
	return AppendBytes(to, r.Shortcuts)
}

// DecodeRecord returns the zero record for bytes that are none. The result shares them.
func DecodeRecord(encoded []byte) Record {
	in := Reader{Rest: encoded}
	r := Record{Written: Moment{in.Number(), in.Number()}, Encoded: encoded}
	r.Created, r.Version, r.Lease = r.Written.Revision-in.Number(), in.Number(), in.Number()
	r.Owner, r.Shortcuts = Owner(in.Number()), in.Bytes()
	r.Value = in.Rest
	if in.Broken {
		return Record{}
	}
	return r
}

// nextShortcut reads one of r's shortcuts. In a block for which r has no shortcut, r's own change
// is the first.
func (r *Record) nextShortcut(in *Reader) Moment {
	if !in.More() {
		return r.Written
	}
	return Moment{r.Written.Revision - in.Number(), in.Number()}
}

// AppendShortcuts encodes the shortcuts of the record that replaces r at a revision.
func (r *Record) AppendShortcuts(to []byte, revision int64) []byte {
	in := Reader{Rest: r.Shortcuts}
	for bits := widestBlock; bits >= narrowestBlock; bits -= blockStep {
		if len(r.Encoded) == 0 || r.Written.Revision>>bits != revision>>bits {
			break
		}
		first := r.nextShortcut(&in)
		to = AppendNumbers(to, revision-first.Revision, first.Step)
	}
	return to
}

// OldestChangeAfter returns the oldest change after a revision that r knows of.
func (r *Record) OldestChangeAfter(revision int64) Moment {
	for in := (Reader{Rest: r.Shortcuts}); in.More(); {
		if first := r.nextShortcut(&in); first.Revision > revision {
			return first
		}
	}
	return r.Written
}

// KeyValue shares the bytes of key and r. It is nil unless r is live.
func (r *Record) KeyValue(key []byte) *pb.KeyValue {
	if !r.Live() {
		return nil
	}
	return r.Fill(new(pb.KeyValue), key)
}

// Fill is KeyValue into a given message, for a live record.
func (r *Record) Fill(kv *pb.KeyValue, key []byte) *pb.KeyValue {
	kv.Key, kv.Value, kv.Lease = key, r.Value, r.Lease
	kv.CreateRevision, kv.ModRevision, kv.Version = r.Created, r.Written.Revision, r.Version
	return kv
}

// Size is what the quota charges for a key with this record.
func (r *Record) Size(key []byte) int64 {
	if !r.Live() {
		return 0
	}
	return int64(KeyOverhead + len(key) + len(r.Value))
}
