package replica

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/store"
	"github.com/keelhaul/keelhaul/internal/sum"
	"github.com/keelhaul/keelhaul/internal/wal"
)

// These test each actor's own checks. Package sim tests the four together.

func founded(t *testing.T) *Config {
	config := &Config{
		Secret: []byte("test"), Seats: 1, Random: rand.New(rand.NewPCG(1, 1)).Uint64,
		Log: disk.NewMemory(0), Checkpoints: disk.NewMemory(0), Marks: disk.NewMemory(0), MarkName: "mark",
		Core: core.DefaultLimits, Store: store.Options{ChunkSize: 256}, WAL: wal.Options{Segment: 64 << 10},
	}
	if err := Format(config); err != nil {
		t.Fatal(err)
	}
	return config
}

// posted gives mail to the actor that it is for, and returns what comes back of one type.
func posted[T any](r *Replica, mail any) (found []T) {
	r.Handle(AddressOf(mail), []any{mail}, func(reply any) {
		if reply, ok := reply.(T); ok {
			found = append(found, reply)
		}
	})
	return found
}

// logged runs a group of one until it has answered a put, and returns its log.
func logged(t *testing.T) (records []core.Record) {
	config := founded(t)
	r := New(config)
	defer r.Close()
	records = []core.Record{{Entry: core.Found(config.Secret, 1, 0).Head}}
	var mail []any
	answered, submitted := false, false
	post := func(piece any) { mail = append(mail, piece) }
	for range 200 {
		for actor := range Actors {
			r.Handle(actor, []any{Tick{Clock: core.Built}}, post)
		}
		if !submitted && r.View().State == core.StateServing {
			put := pb.WrapRequest(&pb.Request{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: []byte("feeder/7"), Value: []byte("open")}}})
			post(core.Submit{Ticket: 7, Data: kv.AppendRequest(nil, put)})
			submitted = true
		}
		for ; len(mail) > 0; mail = mail[1:] {
			switch piece := mail[0].(type) {
			case core.Written:
				records = append(records, piece.Records...)
			case core.Answer:
				answered = answered || piece.Ticket == 7
			}
			if actor := AddressOf(mail[0]); actor < Actors {
				r.Handle(actor, mail[:1], post)
			}
		}
		if answered {
			return records
		}
	}
	t.Fatalf("a group of one is still %s", r.View().State)
	return nil
}

func rotten(record core.Record) core.Record {
	record.Bodies = slices.Clone(record.Bodies)
	record.Bodies[0].Data = bytes.Replace(record.Bodies[0].Data, []byte("open"), []byte("opan"), 1)
	return record
}

func TestScribeFindsTheFirstMarkOnlyInItsOwnSeat(t *testing.T) {
	config := founded(t)
	first := core.Found(config.Secret, 1, 0)
	want := []core.Recovered{{Entries: []core.Entry{first.Head}, Mark: first, Copy: first}}
	if got := posted[core.Recovered](New(config), core.Recover{}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	config.Binding[0]++
	if got := posted[core.Recovered](New(config), core.Recover{}); len(got) != 1 || got[0].Mark.Incarnation != 0 || got[0].Copy.Incarnation != 0 {
		t.Errorf("another seat finds %+v", got)
	}
}

func TestScribeNeitherStoresNorSuppliesRot(t *testing.T) {
	records, config := logged(t), founded(t)
	r, record := New(config), records[len(records)-1]
	mark := core.Found(config.Secret, 1, 0)
	if len(posted[core.Written](r, core.Write{Records: []core.Record{rotten(record)}, Mark: mark})) > 0 {
		t.Fatal("a rotten record is written")
	}
	rottenMark := mark
	rottenMark.Incarnation++
	if len(posted[core.Written](r, core.Write{Mark: rottenMark})) > 0 {
		t.Fatal("a rotten mark is written")
	}
	if len(posted[core.Written](r, core.Write{Records: []core.Record{record}, Mark: mark})) != 1 {
		t.Fatal("a good record is not written")
	}
	supply := core.Supply{Fetched: core.Fetched{Records: []core.Record{{Entry: record.Entry}}}}
	if got := posted[core.Received](r, supply)[0].Message.(*core.Fetched).Records; !reflect.DeepEqual(got, []core.Record{record}) {
		t.Fatalf("wrote %+v, and read %+v", record, got)
	}

	log := config.Log.(*disk.Memory)
	names, _ := log.List()
	for _, name := range names {
		log.Overwrite(name, bytes.ReplaceAll(log.Bytes(name), []byte("open"), []byte("opan")))
	}
	if lost := posted[core.Lost](r, supply); len(lost) != 1 || !slices.Equal(lost[0].Records, []sum.Hash{record.Hash}) {
		t.Errorf("after rot it reports %+v", lost)
	}
	if got := posted[core.Received](r, supply)[0].Message.(*core.Fetched).Records; len(got) > 0 {
		t.Errorf("after rot it supplies %+v", got)
	}
}

func TestScribeReadsForOnePeerBetweenWrites(t *testing.T) {
	var mail []any
	for range 2 * mostSupplies {
		mail = append(mail, core.Supply{To: 1})
	}
	var order []string
	config := founded(t)
	mail = append(mail, core.Write{Mark: core.Found(config.Secret, 1, 0)})
	New(config).Handle(Scribe, mail, func(piece any) { order = append(order, reflect.TypeOf(piece).Name()) })
	if want := append(slices.Repeat([]string{"Supply"}, mostSupplies), "Written", "Send"); !slices.Equal(order, want) {
		t.Errorf("it posts %v", order)
	}
}

func TestMachineAppliesOnlyTheNextIntactRecordToASoundStore(t *testing.T) {
	records, r := logged(t), New(founded(t))
	last := records[len(records)-1]
	apply := func(record core.Record) core.Progress { return posted[core.Progress](r, core.Apply{Record: record})[0] }
	posted[any](r, core.Shelve{})
	posted[any](r, core.Load{Life: 1})
	if apply(last).Stamp.Position != 0 {
		t.Fatal("it skips records")
	}
	for _, record := range records[:len(records)-1] {
		apply(record)
	}
	if apply(rotten(last)).Stamp.Position != last.Position-1 {
		t.Fatal("it applies a rotten record")
	}
	once := apply(last)
	if again := apply(last); once.Stamp.Point != last.Point() || once.Stamp.Index != 2 || again.Stamp != once.Stamp || len(again.Results) > 0 {
		t.Fatalf("%+v, and for the same record again %+v", once, again)
	}

	r.machine.store.Put([]byte("stray"), []byte("write"))
	if got := posted[core.Progress](r, core.Read{Ticket: 1})[0]; got.Loaded || len(got.Results) > 0 {
		t.Errorf("with a store that is not its stamp's it says %+v", got)
	}
}

// fill writes 64 MiB behind the machine's back.
func fill(r *Replica, with byte) {
	for i := range byte(64) {
		r.machine.store.Put([]byte{'z', i}, bytes.Repeat([]byte{with}, 1<<20))
	}
	r.machine.Stamp.Root = r.machine.store.Root()
}

func TestReplayGivesUpASaveThatTiesUpTooMuchMemory(t *testing.T) {
	records := logged(t)
	for _, replayed := range []bool{false, true} {
		r := New(founded(t))
		posted[any](r, core.Shelve{})
		posted[any](r, core.Load{Life: 1})
		fill(r, 1)
		posted[any](r, core.Save{})
		posted[any](r, core.Shelve{}) // the keeper takes the snapshot with its next mail
		fill(r, 2)
		posted[any](r, core.Apply{Record: records[0], Replayed: replayed})
		if saving := r.keeper.shelf.Report().Saving != (sum.Hash{}); saving == replayed || r.machine.store.HasCostlySnapshot() != saving {
			t.Errorf("replayed %t, and saving %t", replayed, saving)
		}
		r.Close()
	}
}

// A replay may end before the save that it has burdened is seen to be so.
func TestSaveIsGivenUpEvenAfterTheReplayHasEnded(t *testing.T) {
	records, r := logged(t), New(founded(t))
	defer r.Close()
	posted[any](r, core.Shelve{})
	posted[any](r, core.Load{Life: 1})
	fill(r, 1)
	posted[any](r, core.Save{})
	posted[any](r, core.Shelve{})
	posted[any](r, core.Apply{Record: records[0], Replayed: true})
	if r.keeper.shelf.Report().Saving == (sum.Hash{}) {
		t.Fatal("a save that ties up nothing is given up")
	}
	fill(r, 2)
	if posted[any](r, core.Apply{Record: records[1]}); r.keeper.shelf.Report().Saving != (sum.Hash{}) {
		t.Error("it goes on saving")
	}
}

func TestMachineWhoseIndexFallsIsNotLoaded(t *testing.T) {
	records, r := logged(t), New(founded(t))
	defer r.Close()
	posted[any](r, core.Shelve{})
	posted[any](r, core.Load{Life: 1})
	for _, record := range records[:len(records)-1] {
		posted[any](r, core.Apply{Record: record})
	}
	r.machine.Stamp.Index += 10
	if got := posted[core.Progress](r, core.Apply{Record: records[len(records)-1]})[0]; got.Loaded || len(got.Results) > 0 {
		t.Errorf("it says %+v", got)
	}
}

func FuzzSplit(f *testing.F) {
	f.Add(Join(nil, []byte("one"), nil, []byte("three")))
	f.Add([]byte("\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"))
	f.Fuzz(func(t *testing.T, data []byte) {
		parts := append(Split(data), data)
		if again := Split(Join(nil, parts...)); !slices.EqualFunc(again, parts, bytes.Equal) {
			t.Fatalf("joined %q, and split %q", parts, again)
		}
	})
}
