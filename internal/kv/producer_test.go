package kv

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

func once(name string, sequence uint64, op any) *pb.Request {
	return &pb.Request{Producer: &pb.Producer{Name: text(name), Sequence: sequence}, Op: wrap(op).Op}
}

func retire(name string) *pb.Request {
	return &pb.Request{Op: &pb.Request_ProducerRetire{ProducerRetire: &pb.ProducerRetireRequest{Name: text(name)}}}
}

func producersNamed(name string) *pb.Request {
	return &pb.Request{Op: &pb.Request_ProducerList{ProducerList: &pb.ProducerListRequest{Name: text(name)}}}
}

func (r rig) sequences(owner Owner) map[string]uint64 {
	all := map[string]uint64{}
	r.Tick(0)
	for _, p := range r.doAs(owner, producersNamed("")).GetProducerList().Producers {
		all[string(p.Name)] = p.Sequence
	}
	return all
}

func TestOnlyAWriteOfKeysMayNameAProducer(t *testing.T) {
	r := newRig(t, Limits{})
	for _, request := range []*pb.Request{
		once("", 1, add("n", 1)), once(strings.Repeat("p", MaxProducerName+1), 1, add("n", 1)), once("p", 0, add("n", 1)),
		once("p", 1, get("n", "")), once("p", 1, txn(get("n", ""))), once("p", 1, grant(0, 60)), retire(""),
	} {
		r.expect(request, "INVALID_PRODUCER")
	}
}

func TestRefusalLeavesTheSequenceUnused(t *testing.T) {
	r := newRig(t, Limits{QuotaBytes: 6000})
	r.must(put("large", strings.Repeat("v", 5900)))
	r.expect(once("p", 1, add("n", 1)), "NO_SPACE") // the key fits, and the producer does not
	r.expect(once("p", 1, txn(add("n", 1), get("large", ""))), "RESPONSE_TOO_LARGE")
	r.expect(once("p", 1, add("large", 1)), "NOT_A_NUMBER")
	r.must(del("large", ""), begin(1, &pb.Summary{}))
	r.expect(once("p", 1, add("n", 1)), "BUSY")
	r.newEpoch()
	if response := r.must(once("p", 1, add("n", 1))); response.Duplicate || show(response) != "1" {
		t.Fatal(response)
	}
}

func TestAWriteThatFollowsALostOneIsRefused(t *testing.T) {
	r, third := newRig(t, Limits{}), once("p", 3, add("n", 1))
	third.Producer.Follows = 2
	r.expect(third, "SEQUENCE_LOST")
	r.must(once("p", 1, add("n", 1)))
	r.expect(third, "SEQUENCE_LOST")
	r.must(once("p", 2, add("n", 1)))
	r.expect(third, "3")
}

func TestFullPoolRefusesNewProducersAndForgetsNone(t *testing.T) {
	r, alice := newRig(t, Limits{ResponseBytes: 2 * 100 * 64}), OwnerOf("alice")
	from := func(prefix string) func(int) any {
		return func(i int) any { return once(fmt.Sprint(prefix, i), 1, put("k", "")) }
	}
	if hers, rest := r.takeAll(alice, from("a")), r.takeAll(0, from("b")); hers != 50 || rest != 50 {
		t.Fatal("of 100, a limited name got", hers, "and then all rights got", rest)
	}
	if _, summary := r.backUp(func() {}); summary.Producers != 100 || len(r.sequences(alice)) != 50 {
		t.Fatal(summary, r.sequences(alice))
	}
	r.expect(once("new", 1, put("k", "")), "NO_SPACE")
	r.must(once("b1", 2, put("k", "")), retire("a1"), once("new", 1, put("k", "")))
}

// produced is the model's record of a producer's latest write.
type produced struct {
	client   string
	request  *pb.Request
	response *pb.Response
}

// producerModel has a second machine, which gets only the writes that should apply, without their producers.
type producerModel struct {
	plain  rig
	latest map[string]produced
}

// step sends a random request, checks its response, and returns which case it was.
func (model producerModel) step(r rig, random *rand.Rand) string {
	name, key := fmt.Sprint("p", random.IntN(6)), fmt.Sprint("k", random.IntN(40))
	latest, known := model.latest[name]
	client := latest.client
	if !known || random.IntN(8) == 0 {
		client = []string{"", "alice", "bob"}[random.IntN(3)]
	}
	owner := []Owner{OwnerOf(client), OwnerOf(client).WithAllRights()}[random.IntN(2)]
	if client == "" {
		owner = 0
	}
	last := latest.request.GetProducer().GetSequence()
	guarded := &pb.TxnRequest{Compare: []*pb.Compare{{Key: text(key)}}, Success: ops(add(key, 1), add("sum", 1)), Failure: ops(get(key, ""))}
	op := []any{add(key, 5), put(key, strings.Repeat("v", random.IntN(200))), del(key, ""), guarded}[random.IntN(4)]
	request := once(name, max(last+random.Uint64N(4), 2)-1, op)
	if known && random.IntN(3) == 0 {
		request = latest.request
	} else if random.IntN(20) == 0 {
		request = retire(name)
	}

	got, want := r.doAs(owner, request), &pb.Response{Header: &pb.Header{Epoch: model.plain.Epoch(), Index: model.plain.Index()}}
	switch sequence := request.Producer.GetSequence(); {
	case known && client != latest.client && (sequence > 0 || owner.Limited() != 0):
		want.Error = pb.Error_ERROR_PRODUCER_TAKEN
	case sequence == 0:
		want.Result = &pb.Response_ProducerRetire{ProducerRetire: &pb.ProducerRetireResponse{Found: known}}
		delete(model.latest, name)
	case sequence < last:
		want.Error = pb.Error_ERROR_SEQUENCE_PASSED
	case proto.Equal(request, latest.request):
		want.Duplicate, want.FirstHeader, want.Result = true, latest.response.Header, latest.response.Result
	case sequence == last:
		want.Error = pb.Error_ERROR_SEQUENCE_REUSED
	default:
		if want = model.plain.do(op); want.Err() == nil {
			model.latest[name] = produced{client, request, want}
		}
	}
	if !proto.Equal(got, want) {
		r.t.Fatalf("%v\n got %v\nwant %v", request, got, want)
	}
	return fmt.Sprint(got.Error.String(), got.Duplicate)
}

func (r rig) restoreFrom(pages []*pb.Page, summary *pb.Summary) {
	r.must(begin(1, summary))
	for _, page := range pages {
		r.must(load(1, page))
	}
	if epoch := r.newEpoch(); !epoch.Restore.Complete || r.totals().DataBytes != summary.DataBytes {
		r.t.Fatal(epoch, r.totals())
	}
}

func TestProducersFollowAModelThroughEpochsRepairsAndRestores(t *testing.T) {
	cases := map[string]int{}
	for seed := range uint64(10) {
		random, limits := rand.New(rand.NewPCG(seed, 0)), Limits{ResponseBytes: 32 << 10}
		r, model := newRig(t, limits), producerModel{newRig(t, limits), map[string]produced{}}
		load := func() {
			for range 5 {
				cases[model.step(r, random)]++
			}
		}
		for range 200 {
			switch load(); random.IntN(20) {
			case 0:
				r = r.reload(func() bool { return false })
			case 1, 2: // An epoch that does not rise has the state repaired.
				reset := Reset{Epoch: r.Epoch() + random.Uint64N(2), Horizon: horizon, RollCall: random.IntN(2) == 0}
				r.Reset(reset)
				if model.plain.Reset(reset); r.Epoch() > 1 && r.lastEpoch().LostProducers {
					t.Fatal("a false alarm:", r.lastEpoch())
				}
			case 3:
				pages, summary := r.backUp(load)
				plainPages, plainSummary := model.plain.backUp(func() {})
				saved := maps.Clone(model.latest)
				load()
				r.restoreFrom(pages, summary)
				model.plain.restoreFrom(plainPages, plainSummary)
				model.latest = saved
			}
		}
		for name := range model.latest {
			r.must(retire(name))
		}
		if r.checkAccounts(); r.totals().DataBytes != model.plain.totals().DataBytes || r.tx.meta.producerBytes != 0 || r.rows(producerShares)+r.rows(producers) > 0 {
			t.Fatal("seed", seed, "has charges left:", r.totals(), model.plain.totals())
		}
	}
	if len(cases) != 6 {
		t.Error("the cases met:", cases)
	}
}

func TestRestoreThatLacksAProducerIsNotComplete(t *testing.T) {
	r := newRig(t, Limits{})
	r.must(once("p", 7, add("n", 1)))
	pages, summary := r.backUp(func() {})
	r.must(begin(1, summary), load(1, &pb.Page{Kvs: pages[0].Kvs, Summary: summary}))
	if r.newEpoch().Restore.Complete || r.sequences(0)["p"] != 7 {
		t.Fatal(r.lastEpoch(), r.sequences(0))
	}
}

func TestSalvageKeepsEachProducersTrueAnswerOrSaysThatItLostSome(t *testing.T) {
	const names = 60
	announced, replayed := 0, 0
	for seed := range uint64(150) {
		random, whole := rand.New(rand.NewPCG(seed, 0)), newRig(t, Limits{})
		var log []produced
		write := func(name int) Batch {
			key := fmt.Sprint(random.IntN(100))
			op := []any{add("n"+key, 1), &pb.PutRequest{Key: text(key), Value: text(strings.Repeat(key, 40)), PrevKv: true}}[random.IntN(2)]
			request := once(fmt.Sprint("p", name), uint64(len(log)+1), op)
			log = append(log, produced{request: request, response: whole.must(request)})
			return batchOf(request)
		}
		for i := range 5 * names {
			write(i % names)
		}
		saved, r := whole.Index(), whole.reload(func() bool { return random.IntN(25) == 0 })
		for range 30 {
			r.Apply([]Batch{write(random.IntN(names))}, -1)
		}
		r.Reset(Reset{Epoch: 5, Index: 10_000, Horizon: horizon})
		e, truth := r.lastEpoch(), map[string]produced{}
		if e.PreviousIndex == 0 {
			continue // it says that anything may be lost
		}
		for _, p := range log[:e.PreviousIndex-1] {
			truth[string(p.request.Producer.Name)] = p
		}
		kept := r.sequences(0)
		if e.LostProducers != (len(kept) < names) || e.LostProducers && !e.Lossy {
			t.Fatalf("seed %d keeps %d producers, and says %v", seed, len(kept), e)
		}
		for name := range kept {
			got, want := r.do(truth[name].request), truth[name].response
			if !proto.Equal(&pb.Response{Header: got.FirstHeader, Result: got.Result}, want) {
				t.Fatalf("seed %d\n got %v\nwant %v", seed, got, want)
			}
		}
		if replayed += int(e.PreviousIndex - saved); e.LostProducers {
			announced++
		}
	}
	if announced < 10 || replayed < 500 {
		t.Error(announced, "losses, and", replayed, "writes replayed")
	}
}

func BenchmarkAddsOfProducers(b *testing.B) {
	for _, named := range []bool{false, true} {
		b.Run(fmt.Sprint("named=", named), func(b *testing.B) {
			const fleet, batchSize = 20_000, 500
			r, sent := newRigWithChunks(b, Limits{}, 0), 0
			for b.Loop() {
				b.StopTimer()
				var batch Batch
				for range batchSize {
					sent++
					name := fmt.Sprint("rtu-", sent*7919%fleet)
					request := wrap(add("meter/"+name, 5))
					if named {
						request = once(name, uint64(sent), request)
					}
					batch.Data = AppendRequest(batch.Data, encoded(request))
				}
				b.StartTimer()
				r.Apply([]Batch{batch}, -1)
			}
			if r.Index() != uint64(sent+1) {
				b.Fatal("index", r.Index(), "after", sent, "adds")
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(sent), "ns/add")
		})
	}
}

// The commands would then let an earlier backup put that producer's counter back.
func TestKnownBugARetirementFromBeforeFormat8LeavesNoTrace(t *testing.T) {
	r := newRig(t, Limits{})
	r.must(once("job", 1, add("count", 10)))
	r.applyBy(format.Rules7, batchOf(retire("job")))
	listed := r.must(producersNamed("")).GetProducerList()
	if len(listed.Producers) > 0 {
		t.Fatal("it was not retired")
	}
	var wrong error
	if listed.RetiredAt == 0 {
		wrong = fmt.Errorf("the group lists %v", listed)
	}
	knownbug.Shows(t, wrong)
}
