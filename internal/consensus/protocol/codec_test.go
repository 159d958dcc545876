package protocol

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
)

var testSecret = []byte("test")

// encodable returns a zero value of everything that has an encoding.
func encodable() []Message {
	return []Message{
		new(Heartbeat), new(Batch), new(Entry), new(Fetch), new(Fetched), new(Record), new(Mark), new(Seal),
		new(FetchPart), new(FetchedPart), new(Landmark),
	}
}

// leaves visits each flag and number in a value, and gives its slices two items
// if they have none. It goes by reflection, so that a new field cannot escape.
func leaves(v reflect.Value, path string, visit func(path string, leaf reflect.Value)) {
	switch v.Kind() {
	case reflect.Pointer:
		if v.IsNil() {
			v.Set(reflect.New(v.Type().Elem()))
		}
		leaves(v.Elem(), path, visit)
	case reflect.Struct:
		for i := range v.NumField() {
			field := reflect.NewAt(v.Field(i).Type(), unsafe.Pointer(v.Field(i).UnsafeAddr()))
			leaves(field, path+"."+v.Type().Field(i).Name, visit)
		}
	case reflect.Slice, reflect.Array:
		if v.Len() == 0 {
			v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		}
		for i := range v.Len() {
			leaves(v.Index(i), fmt.Sprintf("%s[%d]", path, i), visit)
		}
	default:
		visit(path, v)
	}
}

// filled gives every field a random value, of any width.
func filled[T any](value T, seed uint64) T {
	return filledWhere(value, seed, func(string) bool { return true })
}

func filledWhere[T any](value T, seed uint64, wanted func(path string) bool) T {
	random := rand.New(rand.NewPCG(seed, 0))
	leaves(reflect.ValueOf(value), "", func(path string, leaf reflect.Value) {
		if !wanted(path) {
			return
		} else if leaf.Kind() == reflect.Bool {
			leaf.SetBool(random.IntN(2) == 0)
		} else if leaf.SetUint(random.Uint64() >> random.IntN(64)); leaf.IsZero() && path == ".Status.Landmark.Seal.AppliedState.Point.Position" {
			leaf.SetUint(1) // zero says that there is no landmark
		}
	})
	return value
}

// eachChange calls check with one field after another changed, and the rest as they were.
func eachChange(value any, check func(path string)) {
	leaves(reflect.ValueOf(value), "", func(path string, leaf reflect.Value) {
		flip := func() {
			if leaf.Kind() == reflect.Bool {
				leaf.SetBool(!leaf.Bool())
			} else {
				leaf.SetUint(leaf.Uint() ^ 1)
			}
		}
		flip()
		check(path)
		flip()
	})
}

func blank(like Message) Message {
	return reflect.New(reflect.TypeOf(like).Elem()).Interface().(Message)
}

func TestEveryFieldSurvivesTheCodec(t *testing.T) {
	for seed := range uint64(32) {
		for _, sent := range encodable() {
			got := blank(filled(sent, seed))
			if err := Decode(Encode(nil, sent), got); err != nil || !reflect.DeepEqual(got, sent) {
				t.Fatalf("%T with seed %d: %v\nsent %+v\ngot  %+v", sent, seed, err, sent, got)
			}
		}
	}
}

// idleHeartbeat is what a replica of nine sends while nothing happens.
func idleHeartbeat(era, epoch, index uint64, incarnation Incarnation) *Heartbeat {
	mark := FirstMark(testSecret, 9, 0)
	tip := &mark.Head
	tip.Certificate.Ballot.Era, tip.Epoch, tip.Batches = era, epoch, []BatchName{{Hash: tip.Hash}}
	for seat := range 9 {
		tip.Roster[seat] = incarnation
	}
	point, state := tip.Point(), AppliedState{tip.Point(), epoch, index, checksum.Of(nil)}
	return &Heartbeat{
		Vote:          Vote{Incarnation: incarnation, Promise: point.Ballot, Head: point},
		Confirmations: []Confirmation{{AppliedState: state}},
		Status: &Status{
			StatusSummary: StatusSummary{Incarnation: incarnation, Promised: point.Ballot, Kept: Ceiling{epoch, index}},
			Promise:       tip.Certificate, Head: point, Tip: *tip, Best: *tip, Reach: point, Seal: Seal{AppliedState: state},
		},
	}
}

func TestHeartbeatSaysEachThingOnceAndIsNoLongerInALaterEpoch(t *testing.T) {
	first, later := idleHeartbeat(1, 1, 1, 1), idleHeartbeat(Built.Seconds(), timeline.Epoch(Built.Seconds(), timeline.PerEra-1), 99_999_999_999_999, 1<<63)
	encoded, got := Encode(nil, later), new(Heartbeat)
	if err := Decode(encoded, got); err != nil || !reflect.DeepEqual(got, later) {
		t.Fatalf("%v: got %+v", err, got)
	}
	if size := len(Encode(nil, first)); len(encoded) != size {
		t.Errorf("it has grown from %d bytes to %d", size, len(encoded))
	}
	signature := binary.LittleEndian.AppendUint64(nil, later.Status.Promise.Signatures[0][0])
	if bytes.Count(encoded, later.Vote.Head.Hash[:]) != 1 || bytes.Count(encoded, signature) != 1 {
		t.Errorf("%x repeats itself", encoded)
	}
}

func TestDecodeTakesOnlyWholeValuesOfItsKind(t *testing.T) {
	for _, sent := range encodable() {
		encoded := Encode(nil, filled(sent, 1))
		for n := range encoded {
			if Decode(encoded[:n], blank(sent)) == nil {
				t.Fatalf("%T decodes from %d of its %d bytes", sent, n, len(encoded))
			}
		}
		if Decode(append(encoded, 0), blank(sent)) == nil {
			t.Errorf("%T decodes with a byte left over", sent)
		}
		for _, other := range encodable() {
			if err := Decode(encoded, other); (err == nil) != (other.kind() == sent.kind()) {
				t.Errorf("decoding a %T as a %T: %v", sent, other, err)
			}
		}
		if _, err := DecodeMessage(encoded); (err == nil) != (sent.kind() <= kindFetched || sent.kind() == kindFetchPart || sent.kind() == kindFetchedPart) {
			t.Errorf("decoding a %T as a message: %v", sent, err)
		}
	}
}

func TestDecodeRefusesListsBeyondTheirBounds(t *testing.T) {
	for _, m := range []Message{
		&Entry{Batches: make([]BatchName, MaxBatches+1)},
		&Record{Bodies: make([]Batch, MaxBatches+1)},
		&Heartbeat{Confirmations: make([]Confirmation, MaxConfirmations+1)},
		&Fetched{Records: make([]Record, MaxFetch+1)},
	} {
		if Decode(Encode(nil, m), blank(m)) == nil {
			t.Errorf("an overlong %T decodes", m)
		}
	}
}

// Whatever field of a piece of evidence changes, it must stop being evidence.
func TestEveryFieldIsUnderItsHashOrSignature(t *testing.T) {
	// A bare majority signs, so that each of its signatures is needed.
	signer := func(seat Seat) *Signer { return NewSigner(testSecret, MaxSeats, seat) }
	majority, unneeded := []Seat{0, 1, 2, 3, 8, 9, 11}, []string{"Signatures[4]", "Signatures[5]", "Signatures[6]", "Signatures[7]", "Signatures[10]"}
	me := signer(0)

	record, seal := filled(new(Record), 1), filled(new(Seal), 2)
	for i := range record.Bodies {
		record.Bodies[i].Hash = record.Bodies[i].hash()
		record.Batches[i] = record.Bodies[i].BatchName
	}
	record.Certificate.Ballot.Seat, record.Certificate.Ballot.Manifest, seal.Ballot.Manifest = 0, 0, 0
	for _, seat := range majority {
		signer(seat).AddPreVote(&record.Certificate)
		signer(seat).Confirm(seal)
	}
	me.SignEntry(&record.Entry)
	mark, vote, query := filled(new(Mark), 3), filled(new(Vote), 4), filled(new(ReadProof), 5)
	me.SignMark(mark)
	vote.Signature = me.sign(forVote, (*voteBody)(vote))
	saved, result := filled(new(Checkpoint), 6), filled(new(Result), 7)
	onQuery, onSaved := me.sign(forRead, query), me.sign(forCheckpoint, saved)
	*result = NewResult(result.Ticket, result.State, result.Replies)

	for _, c := range []struct {
		evidence any
		holds    func() bool
		exempt   []string
	}{
		{record, func() bool { return record.Intact() && me.Authenticates(&record.Entry) }, unneeded},
		{&record.Entry, func() bool { return me.Authenticates(&record.Entry) }, unneeded},
		{&record.Certificate, func() bool { return me.Certifies(&record.Certificate) }, unneeded},
		{seal, func() bool { return me.Seals(seal) }, unneeded},
		{mark, func() bool { return me.Owns(mark) }, nil},
		{vote, func() bool { return me.signedBy(0, forVote, (*voteBody)(vote), vote.Signature) }, nil},
		{query, func() bool { return me.signedBy(0, forRead, query, onQuery) }, nil},
		{saved, func() bool { return me.signedBy(0, forCheckpoint, saved, onSaved) }, nil},
		{result, result.Intact, nil},
	} {
		if !c.holds() {
			t.Fatalf("a %T is no evidence as it was made", c.evidence)
		}
		eachChange(c.evidence, func(path string) {
			exempt := slices.ContainsFunc(c.exempt, func(part string) bool { return strings.Contains(path, part) })
			if c.holds() != exempt {
				t.Errorf("%T%s has changed, and it holds: %v", c.evidence, path, !exempt)
			}
		})
	}
}

func TestSignaturesAreBoundToGroupSeatAndPurpose(t *testing.T) {
	mark, point := FirstMark(testSecret, 5, 0), Point{Position: 1, Hash: checksum.Of(nil)}
	me := NewSigner(testSecret, 5, 0)
	if !me.Owns(&mark) || !me.Authenticates(&mark.Head) {
		t.Fatal("a first mark is not good")
	}
	for name, other := range map[string]*Signer{
		"seat": NewSigner(testSecret, 5, 1), "size": NewSigner(testSecret, 3, 0), "secret": NewSigner([]byte("other"), 5, 0),
	} {
		if other.Owns(&mark) {
			t.Errorf("a mark passes with another %s", name)
		}
	}
	if me.signedBy(0, forEntry, &point, me.sign(forLeaderToken, &point)) {
		t.Error("a signature passes for another purpose")
	}
	alone := Certificate{Ballot: Ballot{Era: 2}}
	me.AddPreVote(&alone)
	alone.Signatures[1], alone.Signatures[2] = alone.Signatures[0], alone.Signatures[0]
	if me.Certifies(&alone) {
		t.Error("one seat's signature passes for three")
	}
}

// fuzzDecoder demands that whatever decodes can be encoded and read back as the
// same, takes no more bytes than it came in, and can be put to a signer.
func fuzzDecoder(f *testing.F, decode func([]byte) (Message, error), like ...Message) {
	for _, m := range like {
		f.Add(Encode(nil, m))
		f.Add(Encode(nil, filled(m, 1)))
	}
	f.Add(Encode(nil, idleHeartbeat(1, 1, 1, 1)))
	signer := NewSigner(testSecret, 3, 0)
	f.Fuzz(func(t *testing.T, data []byte) {
		first, err := decode(data)
		if err != nil {
			return
		}
		encoded := Encode(nil, first)
		second, err := decode(encoded)
		if err != nil || !reflect.DeepEqual(first, second) || !bytes.Equal(Encode(nil, second), encoded) || len(encoded) > len(data) {
			t.Fatalf("%x decodes to %+v, and by way of %x to %+v: %v", data, first, encoded, second, err)
		}
		var evidence bool
		switch m := first.(type) {
		case *Entry:
			evidence = signer.Authenticates(m)
		case *Record:
			evidence = m.Intact() || signer.Authenticates(&m.Entry)
		case *Mark:
			evidence = signer.Owns(m)
		case *Seal:
			evidence = signer.Seals(m)
		}
		if evidence {
			t.Fatalf("made-up bytes pass for evidence: %+v", first)
		}
	})
}

func fuzzStored(f *testing.F, like Message) {
	fuzzDecoder(f, func(data []byte) (Message, error) {
		m := blank(like)
		return m, Decode(data, m)
	}, like)
}

func FuzzDecodeMessage(f *testing.F) { fuzzDecoder(f, DecodeMessage, encodable()[:kindFetched]...) }
func FuzzDecodeRecord(f *testing.F)  { fuzzStored(f, new(Record)) }
func FuzzDecodeMark(f *testing.F)    { fuzzStored(f, new(Mark)) }
func FuzzDecodeSeal(f *testing.F)    { fuzzStored(f, new(Seal)) }

func TestAnEntryKeepsItsRulesAndIsUnsoundIfTheyAreUnknown(t *testing.T) {
	signer := NewSigner(testSecret, 9, 0)
	for rules := range format.Current + 2 {
		e, got := FirstMark(testSecret, 9, 0).Head, Entry{Rules: format.Current}
		e.Rules = rules
		signer.SignEntry(&e)
		known := rules == 0 || rules >= 7 && rules <= format.Current
		if err := Decode(Encode(nil, &e), &got); err != nil || got.Rules != rules || got.Sound(signer) != known {
			t.Errorf("rules %d are read as %d, and are sound: %t; %v", rules, got.Rules, got.Sound(signer), err)
		}
	}
}
