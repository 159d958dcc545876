package torture

import (
	"encoding/xml"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

const second = time.Second

// sampleRecord is a short, honest record with some of everything in it. Its ops have
// names, so that a test can doctor one.
type sampleRecord struct {
	Record
	names []string
}

func (s *sampleRecord) add(name string, at time.Duration, op Op) {
	op.Call, op.Return = at, at+time.Millisecond
	if op.Outcome == "" {
		op.Outcome, op.Epoch = Answered, max(op.Epoch, 1)
	}
	if op.Client == "" {
		op.Client = name
	}
	s.Ops, s.names = append(s.Ops, op), append(s.names, name)
}

func (s *sampleRecord) op(name string) *Op { return &s.Ops[slices.Index(s.names, name)] }

func (s *sampleRecord) drop(names ...string) {
	for _, name := range names {
		i := slices.Index(s.names, name)
		s.Ops, s.names = slices.Delete(s.Ops, i, i+1), slices.Delete(s.names, i, i+1)
	}
}

func (s *sampleRecord) sample(seat int, at time.Duration) *Sample {
	return &s.Samples[int(at/second)*s.Replicas+seat]
}

func at(index int64) Stamp { return Stamp{Index: index} }

func honest() *sampleRecord {
	s := &sampleRecord{Record: Record{Replicas: 3, Group: 7, Answerers: map[uint64]int{7: 20}, FirstEpoch: 1, LoadEnd: 60 * second, Audit: Audit{Records: 100}}}
	s.Faults = []Fault{{Start: 10 * second, End: 11 * second, Seats: []int{0}, Corrupts: true}, {Start: 10 * second, End: 12 * second, Seats: []int{1, 2}}}
	for now := time.Duration(0); now <= 62*second; now += second {
		for seat := range s.Replicas {
			s.Samples = append(s.Samples, Sample{now, seat, cluster.Status{State: cluster.Serving, Epoch: 1, Position: uint64(now), Digest: now.String()}, cluster.Usage{Memory: 1 << 20, Disk: 1 << 20}})
		}
	}
	s.add("watch", 0, Op{Kind: Watch, Stamp: at(1)})
	write := func(name string, when time.Duration, op Op) {
		op.Key, op.Value = "x", name
		event := Op{Client: "watch", Kind: Event, Key: "x", Got: name, Version: op.Index, Stamp: op.Stamp}
		s.add(name, when, op)
		s.add("event "+name, when+second/2, event)
	}
	write("a", 1*second, Op{Client: "one", Kind: Put, Stamp: at(2)})
	write("b", 2*second, Op{Client: "one", Kind: Swap, Expect: "a", Yes: true, Stamp: at(3)})
	s.add("failed swap", 3*second, Op{Kind: Swap, Key: "x", Expect: "a", Value: "never", Got: "b", Version: 3, Stamp: at(3)})
	s.add("timed out", 4*second, Op{Kind: Put, Key: "x", Value: "maybe", Outcome: Unknown})
	s.add("get b", 5*second, Op{Client: "one", Kind: Get, Key: "x", Got: "b", Version: 3, Stamp: at(3)})
	for i, name := range []string{"c", "d", "e"} {
		write(name, time.Duration(13+i)*second, Op{Replica: i + 1, Kind: Put, Stamp: at(int64(4 + i))})
	}
	s.add("produce 1", 17*second, Op{Kind: Produce, Key: "p", Sequence: 1, Number: 1, Stamp: at(6)})
	s.add("produce 1 again", 18*second, Op{Kind: Produce, Key: "p", Sequence: 1, Number: 1, Yes: true, Stamp: at(6)})
	s.add("produce 2", 19*second, Op{Kind: Produce, Key: "p", Sequence: 2, Number: 2, Stamp: at(6)})
	s.add("add 1", 20*second, Op{Kind: Add, Key: "n", Number: 1, Stamp: at(7)})
	s.add("add 2", 21*second, Op{Kind: Add, Key: "n", Number: 2, Stamp: at(8)})
	s.add("count", 22*second, Op{Kind: Count, Key: "n", Number: 2, Stamp: at(8)})
	s.add("grant", 30*second, Op{Kind: Grant, Key: "l", TTL: 3 * second, Yes: true, Stamp: at(9)})
	s.add("renew", 32*second, Op{Kind: Renew, Key: "l", TTL: 3 * second, Yes: true, Stamp: at(9)})
	s.add("expired", 36*second, Op{Kind: Probe, Key: "l", Stamp: at(10)})
	s.add("lock 1", 40*second, Op{Kind: Lock, Key: "m", TTL: 3 * second, Until: 40*second + second/2, Number: 11, Stamp: at(11)})
	s.add("lock 2", 41*second, Op{Kind: Lock, Key: "m", TTL: 3 * second, Until: 42 * second, Number: 13, Stamp: at(13)})
	s.add("last", 61*second, Op{Kind: Get, Key: "x", Got: "e", Version: 6, Stamp: at(14)})
	return s
}

// rollBack makes the last read find an older value in a new epoch.
func (s *sampleRecord) rollBack(value string, version int64) {
	last := s.op("last")
	last.Got, last.Version, last.Stamp = value, version, Stamp{2, 1000}
}

func (s *sampleRecord) corruptMajority() { s.Faults[1].Corrupts = true }

// blackout boots every replica just before an op, and puts that op and all later ones in a roll call's epoch.
func (s *sampleRecord) blackout(before string) {
	s.Faults[1].Seats, s.Faults[1].Boots = []int{0, 1, 2}, true
	s.ByRollCall = map[uint64]bool{2: true}
	from := s.op(before).Call
	for i := range s.Ops {
		if op := &s.Ops[i]; op.Call >= from && op.answered() {
			op.Epoch = 2
		}
	}
}

func TestDoctoredRecords(t *testing.T) {
	for _, c := range []struct {
		name   string
		doctor func(s *sampleRecord)
		// fails is every check that must not hold.
		fails []string
	}{
		{"honest", func(*sampleRecord) {}, nil},
		{"a write that timed out lands later", func(s *sampleRecord) {
			s.add("late", 50*second, Op{Client: "watch", Kind: Event, Key: "x", Got: "maybe", Version: 14, Stamp: at(14)})
			s.op("last").Got, s.op("last").Version = "maybe", 14
		}, nil},
		{"a corrupt majority loses writes, and says so", func(s *sampleRecord) { s.corruptMajority(); s.rollBack("a", 2) }, nil},
		{"a corrupt minority is excused if the group gives up", func(s *sampleRecord) { s.Expect.GivesUp = true; s.rollBack("e", 6) }, nil},
		{"a roll call keeps everything, and the watch goes on", func(s *sampleRecord) {
			s.blackout("c")
			s.sample(1, 20*second).Resets = 1
			s.Expect.NewEpochs, s.Expect.RollCalls = new(0), new(1)
		}, nil},
		{"a watch that saw nothing in the gap outlives a roll call on a corrupt majority", func(s *sampleRecord) {
			s.blackout("c")
			s.corruptMajority()
			s.GapAfter = map[uint64]int64{2: 3}
		}, nil},
		{"a roll call on a corrupt majority loses writes", func(s *sampleRecord) { s.blackout("last"); s.corruptMajority(); s.rollBack("a", 2) }, nil},

		{"a roll call loses a write", func(s *sampleRecord) { s.blackout("last"); s.rollBack("a", 2) }, []string{"linearizable", "durable"}},
		{"a roll call loses a preloaded record", func(s *sampleRecord) { s.blackout("last"); s.Audit.Missing = 1 }, []string{"durable"}},
		{"a background read misses a record after a roll call", func(s *sampleRecord) { s.blackout("last"); s.Background.MissingFrom = 2 }, []string{"durable"}},
		{"a roll call loses an add", func(s *sampleRecord) { s.blackout("count"); s.op("count").Number = 1 }, []string{"adds"}},
		{"a roll call ends a lease early", func(s *sampleRecord) {
			s.blackout("expired")
			s.op("expired").Call, s.op("expired").Return = 34*second, 34*second
		}, []string{"leases"}},
		{"a roll call gives a lock to a second holder", func(s *sampleRecord) { s.blackout("lock 2"); s.op("lock 1").Until = 42 * second }, []string{"locks"}},
		{"a watch skips at a roll call", func(s *sampleRecord) { s.blackout("c"); s.drop("event b") }, []string{"watches"}},
		{"a kill ends in a roll call", func(s *sampleRecord) { s.blackout("c"); s.Faults[1].Boots = false }, []string{"roll-calls"}},
		{"a minority's boot ends in a roll call", func(s *sampleRecord) { s.blackout("c"); s.Faults[1].Seats = []int{0} }, []string{"roll-calls"}},
		{"a blackout ends in a reset", func(s *sampleRecord) { s.blackout("last"); s.ByRollCall[2] = false }, []string{"epochs"}},
		{"a reset hides behind a roll call", func(s *sampleRecord) {
			s.blackout("last")
			s.rollBack("a", 2)
			s.op("last").Epoch, s.ByRollCall = 3, map[uint64]bool{2: false, 3: true}
		}, []string{"epochs"}},
		{"a blackout keeps the epoch", func(s *sampleRecord) { s.Expect.RollCalls = new(1) }, []string{"roll-calls"}},
		{"a blackout opens two epochs that serve", func(s *sampleRecord) {
			s.blackout("c")
			s.op("last").Epoch, s.ByRollCall[3], s.Expect.RollCalls = 3, true, new(1)
		}, []string{"roll-calls"}},

		{"a stranger gives every answer", func(s *sampleRecord) { s.Group = 8 }, []string{"one-group"}},
		{"two outside groups answer", func(s *sampleRecord) { s.Group, s.Answerers[8] = 0, 1 }, []string{"one-group"}},
		{"stale read", func(s *sampleRecord) { s.op("get b").Got, s.op("get b").Version = "a", 2 }, []string{"linearizable", "durable"}},
		{"swap of the wrong value", func(s *sampleRecord) { s.op("b").Expect = "" }, []string{"linearizable"}},
		{"swap fails for no reason", func(s *sampleRecord) { s.op("failed swap").Expect = "b" }, []string{"linearizable"}},
		{"a write that timed out comes and goes", func(s *sampleRecord) {
			s.add("glimpse", 4*second+second/2, Op{Kind: Get, Key: "x", Got: "maybe", Version: 4, Stamp: at(3)})
		}, []string{"linearizable"}},
		{"silent loss", func(s *sampleRecord) { s.op("last").Got, s.op("last").Version = "", 0 }, []string{"linearizable", "durable"}},
		{"preloaded record lost", func(s *sampleRecord) { s.Audit.Missing = 1 }, []string{"durable"}},
		{"preloaded records unread", func(s *sampleRecord) { s.Audit.Unread = 1 }, []string{"durable"}},
		{"no final read", func(s *sampleRecord) { s.drop("last") }, []string{"durable"}},
		{"a reset drops what survived", func(s *sampleRecord) { s.corruptMajority(); s.Expect.Salvage = true; s.rollBack("a", 2) }, []string{"durable"}},
		{"a precaution drops a write", func(s *sampleRecord) { s.corruptMajority(); s.Expect.Lossless = true; s.rollBack("a", 2) }, []string{"durable"}},
		{"preloaded record damaged", func(s *sampleRecord) { s.Audit.Wrong = 1 }, []string{"genuine"}},
		{"a background read is wrong", func(s *sampleRecord) { s.Background.Wrong = 1 }, []string{"genuine"}},
		{"garbage after a reset", func(s *sampleRecord) { s.corruptMajority(); s.rollBack("garbage", 6) }, []string{"genuine"}},
		{"a failed swap's value appears", func(s *sampleRecord) { s.corruptMajority(); s.rollBack("never", 6) }, []string{"genuine"}},
		{"wrong version", func(s *sampleRecord) { s.op("last").Version++ }, []string{"genuine"}},
		{"a minority opens an epoch", func(s *sampleRecord) { s.rollBack("e", 6) }, []string{"epochs"}},
		{"two minorities, a long calm apart, open an epoch", func(s *sampleRecord) {
			s.Faults = append(s.Faults, Fault{Start: 55 * second, End: 55 * second, Seats: []int{1}, Corrupts: true})
			s.rollBack("e", 6)
		}, []string{"epochs", "answers"}},
		{"an expected epoch is not announced", func(s *sampleRecord) { s.Expect.NewEpochs = new(1) }, []string{"epochs"}},
		{"a reset that no client saw", func(s *sampleRecord) { s.Expect.NewEpochs = new(0); s.sample(1, 20*second).Resets = 1 }, []string{"epochs"}},
		{"a client's index falls", func(s *sampleRecord) { s.op("get b").Index = 2 }, []string{"client-stamps", "real-time-stamps"}},
		{"an index falls between clients", func(s *sampleRecord) { s.op("count").Index = 7 }, []string{"real-time-stamps"}},
		{"an epoch falls", func(s *sampleRecord) { s.corruptMajority(); s.op("count").Epoch = 2 }, []string{"real-time-stamps"}},
		{"an add applies twice", func(s *sampleRecord) { s.op("add 2").Number, s.op("count").Number = 3, 3 }, []string{"adds"}},
		{"an add is lost", func(s *sampleRecord) { s.op("count").Number = 1 }, []string{"adds"}},
		{"a refused add applies", func(s *sampleRecord) { s.op("add 1").Outcome = Refused }, []string{"adds"}},
		{"concurrent adds share a total", func(s *sampleRecord) {
			s.op("add 2").Call, s.op("add 2").Number = 20*second, 1
		}, []string{"adds"}},
		{"no add was answered", func(s *sampleRecord) { s.drop("add 1", "add 2", "count") }, []string{"adds"}},
		{"a producer's write applies twice", func(s *sampleRecord) { s.op("produce 2").Number = 3 }, []string{"producers"}},
		{"a duplicate passes for new", func(s *sampleRecord) { s.op("produce 1 again").Yes = false }, []string{"producers"}},
		{"a roll call loses a producer's write", func(s *sampleRecord) { s.blackout("produce 2"); s.op("produce 2").Number = 1 }, []string{"producers"}},
		{"a duplicate passes for another write", func(s *sampleRecord) {
			s.op("produce 1 again").Outcome, s.op("produce 1 again").Error = Refused, "sequence_reused"
		}, []string{"producers"}},
		{"a lease ends early", func(s *sampleRecord) { s.op("expired").Call, s.op("expired").Return = 34*second, 34*second }, []string{"leases"}},
		{"a lease comes back", func(s *sampleRecord) { s.add("back", 37*second, Op{Kind: Probe, Key: "l", Yes: true, Stamp: at(10)}) }, []string{"leases"}},
		{"a lease never ends", func(s *sampleRecord) { s.Audit.Leases = 1 }, []string{"leases"}},
		{"two hold a lock", func(s *sampleRecord) { s.op("lock 1").Until = 42 * second }, []string{"locks"}},
		{"a token does not rise", func(s *sampleRecord) { s.op("lock 2").Number = 11 }, []string{"locks"}},
		{"a watch skips", func(s *sampleRecord) { s.drop("event c") }, []string{"watches"}},
		{"a watch goes quiet", func(s *sampleRecord) { s.drop("event e") }, []string{"watches"}},
		{"a watch repeats", func(s *sampleRecord) { s.add("again", 16*second, *s.op("event e")) }, []string{"watches"}},
		{"a watch reorders", func(s *sampleRecord) {
			late := s.op("event c")
			late.Call, late.Return, late.Index = 16*second, 16*second, 6
		}, []string{"watches"}},
		{"a watch outlives its epoch", func(s *sampleRecord) {
			s.corruptMajority()
			s.add("f", 62*second, Op{Kind: Put, Key: "x", Value: "f", Stamp: Stamp{2, 1000}})
			s.add("event f", 63*second, Op{Client: "watch", Kind: Event, Key: "x", Got: "f", Version: 1000, Stamp: Stamp{2, 1000}})
		}, []string{"watches"}},
		{"a watch that saw the gap outlives a roll call on a corrupt majority", func(s *sampleRecord) {
			s.blackout("c")
			s.corruptMajority()
			s.GapAfter = map[uint64]int64{2: 2}
		}, []string{"watches"}},
		{"a watch is slow while the group recovers", func(s *sampleRecord) { s.op("event e").Call, s.op("event e").Return = 41*second, 41*second }, nil},
		{"a watch is still behind 30 s after the faults", func(s *sampleRecord) { s.op("event e").Call, s.op("event e").Return = 43*second, 43*second }, []string{"watch-lag"}},
		{"a watch lags long before any fault", func(s *sampleRecord) {
			for _, name := range []string{"event a", "event b"} {
				s.op(name).Call += 5 * second
				s.op(name).Return += 5 * second
			}
		}, []string{"watch-lag"}},
		{"a watch falls behind for a minute, and is then ended", func(s *sampleRecord) {
			s.drop("event e")
			s.op("watch").Until, s.op("watch").Error = 75*second, "ended: compacted"
		}, []string{"watch-lag"}},
		{"a replica never answers", func(s *sampleRecord) { s.op("e").Replica = 1 }, []string{"answers"}},
		{"a replica relapses", func(s *sampleRecord) { s.sample(0, 45*second).State = "repairing" }, []string{"converges"}},
		{"digests differ for a while", func(s *sampleRecord) { s.sample(0, 45*second).Digest = "other" }, []string{"converges"}},
		{"a replica lags for ever", func(s *sampleRecord) { s.sample(0, 62*second).Position = 7 }, []string{"converges"}},
		{"memory grows", func(s *sampleRecord) { s.sample(0, second).Memory = 1 << 30 }, []string{"bounded"}},
		{"disk grows", func(s *sampleRecord) { s.sample(0, second).Disk = 2 << 30 }, []string{"bounded"}},
		{"leaders churn", func(s *sampleRecord) { s.Expect.LeaderChanges = new(1); s.sample(2, 62*second).LeaderChanges = 2 }, []string{"leader-changes"}},
		{"writes stall", func(s *sampleRecord) { s.Expect.Stall = second }, []string{"stall"}},
		{"repair ships too much", func(s *sampleRecord) { s.Expect.RepairBytes = new(uint64(9)); s.sample(2, 62*second).RepairBytes = 10 }, []string{"repair-bytes"}},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := honest()
			c.doctor(s)
			j := Judge(&s.Record)
			var failed []string
			for _, v := range j.Verdicts {
				if v.Result != Held {
					failed = append(failed, v.Name)
					t.Log(v)
				}
			}
			if !slices.Equal(failed, c.fails) || j.Passed() != (c.fails == nil) {
				t.Errorf("failed %q, want %q", failed, c.fails)
			}
		})
	}
}

func TestEmptyRecordProvesNothing(t *testing.T) {
	for _, v := range Judge(&Record{Replicas: 3}).Verdicts {
		if v.Result == Held {
			t.Errorf("%s held", v.Name)
		}
	}
}

func TestReport(t *testing.T) {
	s, dir := honest(), t.TempDir()
	s.Faults[0].What = "<odd & name>"
	if err := s.Save(dir); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(dir)
	if err != nil || !reflect.DeepEqual(*loaded, s.Record) {
		t.Fatalf("the record did not come back as it was saved: %v", err)
	}
	if err := Report(loaded, dir, io.Discard); err != nil {
		t.Fatal(err)
	}
	picture, _ := os.ReadFile(filepath.Join(dir, "timeline.svg"))
	var drawn struct {
		Hints []string `xml:"rect>title"`
	}
	if err := xml.Unmarshal(picture, &drawn); err != nil || !slices.Contains(drawn.Hints, s.Faults[0].What) {
		t.Fatal("the timeline does not show the fault: ", err)
	}
}
