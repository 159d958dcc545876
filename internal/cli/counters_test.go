package cli

import (
	"strings"
	"sync"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
)

func TestACounterDoesNotGoBackWithoutItsProducers(t *testing.T) {
	startGroup(t)
	t.Chdir(t.TempDir())
	for _, line := range []string{"add meter/7 10 --producer rtu-7 --sequence 1", "put set/7 230", "put mode/7 open", "backup b", "del meter/7"} {
		expect(t, line, "(OK|saved|1).*")
	}
	expect(t, "restore b --prefix meter/", "created 1 keys, changed 0 and deleted 0")

	for _, line := range []string{"add meter/7 10 --producer rtu-7 --sequence 2", "put set/7 0", "put mode/7 shut"} {
		expect(t, line, "(OK|20).*")
	}
	const refusal = "error: nothing was changed.* such as meter/7, and the producer rtu-7 has gone from sequence 1 to 2.*"
	expect(t, "restore b --prefix m --replace", refusal)
	expect(t, "restore b --prefix m --dry-run", "change meter/7\nchange mode/7\n"+refusal)
	expect(t, "get meter/7", "20")
	expect(t, "get mode/7", "shut")
	expect(t, "restore b --prefix mode/ --replace", "created 0 keys, changed 1 and deleted 0")
	expect(t, "restore b --prefix set/ --replace --not-counters", "created 0 keys, changed 1 and deleted 0")
	expect(t, "get set/7", "230")

	report := strings.Fields(expect(t, "restore b --check", "intact.*"))
	move := "restore b --replace --from-group " + report[len(report)-1]
	startGroup(t)
	expect(t, move+" --prefix meter/", "error: .*the producer rtu-7 is not in this group.*")
	expect(t, "add meter/8 10 --producer rtu-8 --sequence 1", "10")
	expect(t, move+" --prefix meter/8", "error: .*the producer rtu-8 has gone from sequence 0 to 1.*")
	expect(t, "get meter/ --prefix", "meter/8\t10")
}

func TestACounterDoesNotGoBackAfterItsProducerHasComeAndGone(t *testing.T) {
	startGroup(t)
	t.Chdir(t.TempDir())
	for _, line := range []string{"put meter/7 50", "backup early", "add meter/7 10 --producer batch --sequence 1", "backup tied", "producer retire batch", "put other v", "backup late", "put meter/7 0"} {
		expect(t, line, "[^e].*")
	}
	expect(t, "restore early --prefix meter/ --replace", "error: nothing was changed.* a producer has been retired since.*")
	expect(t, "restore late --prefix meter/ --replace", "created 0 keys, changed 1 and deleted 0")
	expect(t, "add meter/7 10 --producer batch --sequence 1", "70")
	expect(t, "restore tied --prefix meter/ --replace", "error: nothing was changed.* a producer has been retired since.*")
}

func TestACounterDoesNotGoBackToAnotherGroupsBackupAfterARetirement(t *testing.T) {
	startGroup(t)
	t.Chdir(t.TempDir())
	for range 10 {
		expect(t, "put meter/7 50", "OK.*")
	}
	expect(t, "backup b", "saved.*")
	report := strings.Fields(expect(t, "restore b --check", "intact.*"))
	startGroup(t)
	for _, line := range []string{"add meter/7 60 --producer batch --sequence 1", "producer retire batch"} {
		expect(t, line, "[^e].*")
	}
	expect(t, "restore b --prefix meter/ --replace --from-group "+report[len(report)-1], "error: nothing was changed.* a producer has been retired.*")
}

// counting has a reading added just before the first transaction.
type counting struct {
	backend.Backend
	once *sync.Once
}

func (c counting) Submit(request backend.Request, done func(backend.Reply, error)) {
	submit := func() { c.Backend.Submit(request, done) }
	if opened, _ := pb.UnwrapRequest(request.Wrapped); opened.GetTxn() != nil {
		c.once.Do(func() {
			add, later := request, submit
			add.Wrapped = pb.WrapRequest(&pb.Request{
				Producer: &pb.Producer{Name: []byte("rtu-7"), Sequence: 1},
				Op:       &pb.Request_Add{Add: &pb.AddRequest{Key: []byte("meter/7"), Delta: 10}},
			})
			submit = func() { c.Backend.Submit(add, func(backend.Reply, error) { go later() }) }
		})
	}
	submit()
}

func TestAReadingThatOvertakesTheRestoreOfItsCounterStays(t *testing.T) {
	g := startGroup(t)
	t.Chdir(t.TempDir())
	for _, line := range []string{"put meter/7 500", "backup b", "put meter/7 1"} {
		expect(t, line, "(OK|saved).*")
	}
	g.Set(nativetest.Faults{Instead: counting{g.Backend, new(sync.Once)}})
	expect(t, "restore b --prefix meter/ --replace", "error: another client has just written.*")
	expect(t, "get meter/7", "11")
}
