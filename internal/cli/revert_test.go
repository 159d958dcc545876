package cli

import (
	"context"
	"fmt"
	"regexp"
	"sync"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
)

// startClearMirror is startMirror, whose times have no write near them but to another prefix.
func startClearMirror(t *testing.T, flags ...string) (catchUp func() string) {
	near := startMirror(t, flags...)
	return func() string {
		at := near()
		for range 2 { // The first may be in a cut that was asked for before that time.
			expect(t, "put elsewhere x", "OK.*")
			near()
		}
		return at
	}
}

func TestRevertUndoesOnlyWhatHappenedBetweenItsTimes(t *testing.T) {
	writeKeys(t)
	startGroup(t)
	put := func(value string, keys ...string) {
		for _, key := range keys {
			expect(t, "put "+key+" "+value, "OK.*")
		}
	}
	put("good", "s/changed", "s/deleted", "s/again", "s/rewritten", "s/later", "s/mended", "t")
	catchUp := startClearMirror(t, "--encrypt-to", "public")
	to := catchUp()
	put("bad", "s/changed", "s/created", "s/again", "s/rewritten", "s/mended", "t")
	put("bad --lease "+expect(t, "lease grant 1h", `\w+`), "s/leased")
	expect(t, "del s/deleted", "1")
	until := catchUp()
	put("better", "s/again", "s/later")
	put("bad", "s/rewritten")
	put("good", "s/mended")

	revert := "revert s/ --from files --identity key --to " + to
	plan := "skip s/again, which has changed again\nchange s/changed\ndelete s/created\ncreate s/deleted\nleave s/leased, .*lease\nskip s/rewritten, .*again\n"
	expect(t, revert+" --dry-run --until "+until, plan+"back to .*: would create 1 keys, change 1 and delete 1; skip 2 .* leave 1")
	expect(t, "get s/changed", "bad")
	expect(t, revert+" --until "+until, plan+"back to .*: created 1 keys, changed 1 and deleted 1; skipped 2 .* left 1")
	expect(t, "get s/ --prefix", "s/again\tbetter\ns/changed\tgood\ns/deleted\tgood\ns/later\tbetter\ns/leased\tbad\ns/mended\tgood\ns/rewritten\tbad")
	expect(t, revert+" --until "+until, ".*created 0 keys, changed 0 and deleted 0; skipped 2 .*")
	expect(t, revert, "change s/again\nchange s/later\nleave s/leased.*\nchange s/rewritten\n.*changed 3 .*")
	expect(t, "get t", "bad")

	expect(t, revert+" --until 1h", "error: --to must be .*")
	expect(t, revert+" --until 2999-01-01", "error: --until: .* is in the future.*")
	expect(t, revert+" --until 1/99999", "error: --until: the group is only at .*")
	expect(t, "revert s/ --from files --to 1h", "error: the first time that can be had.*")
	expect(t, "revert s* --from files --identity key --to "+to, "error: no key begins with.*")
	expect(t, "revert  --from files --to "+to, "error: the prefix is empty.*")
	other := startGroup(t)
	group := other.Group()
	group.ID++
	other.SetGroup(group)
	expect(t, revert, "error: the mirror is of group .*")
}

// interrupting ends a command at its first transaction, and drops that.
type interrupting struct {
	backend.Backend
	interrupt func()
}

func (i interrupting) Submit(request backend.Request, done func(backend.Reply, error)) {
	if opened, _ := pb.UnwrapRequest(request.Wrapped); opened.GetTxn() != nil {
		i.interrupt()
		done(backend.Reply{}, context.Canceled)
		return
	}
	i.Backend.Submit(request, done)
}

func TestRevertThatIsCutShortGivesBothItsTimes(t *testing.T) {
	writeKeys(t)
	g := startGroup(t)
	catchUp := startClearMirror(t)
	to := catchUp()
	expect(t, "put s/mistake bad", "OK.*")
	until := catchUp()
	expect(t, "put s/later good", "OK.*")

	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	g.Set(nativetest.Faults{Instead: interrupting{g.Backend, interrupt}})
	output := keelhaul(ctx, "revert", "s/", "--from", "files", "--to", to, "--until", until)
	advice := regexp.MustCompile(`again with (.*) for the rest`).FindStringSubmatch(output)
	if advice == nil {
		t.Fatal(output)
	}
	g.Set(nativetest.Faults{})
	expect(t, "revert s/ --from files "+advice[1], "delete s/mistake\nback to .*")
	expect(t, "get s/ --prefix", "s/later\tgood")
}

// racing has a key written just before the first transaction.
type racing struct {
	backend.Backend
	key  string
	once *sync.Once
}

func (r racing) Submit(request backend.Request, done func(backend.Reply, error)) {
	if opened, _ := pb.UnwrapRequest(request.Wrapped); opened.GetTxn() != nil {
		r.once.Do(func() { // The backend keeps the order.
			write := request
			write.Wrapped = pb.WrapRequest(&pb.Request{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: []byte(r.key), Value: []byte("7")}}})
			r.Backend.Submit(write, func(backend.Reply, error) {})
		})
	}
	r.Backend.Submit(request, done)
}

func TestRevertSparesCountersAndAWriteThatOvertakesIt(t *testing.T) {
	writeKeys(t)
	g := startGroup(t)
	expect(t, "add count 5 --producer meter --sequence 1", "5")
	catchUp := startClearMirror(t)
	to := catchUp()
	expect(t, "add count 5 --producer meter --sequence 2", "10")
	for i := range 130 {
		expect(t, fmt.Sprintf("put s/%03d 1", i), "OK.*")
	}
	expect(t, "revert count --from files --to "+to, "change count\nerror: nothing was changed.*the producer meter has gone from sequence 1 to 2.*")
	expect(t, "get count", "10")
	expect(t, "revert s/ --from files --to "+to, ".*error: nothing was changed.*--not-counters")
	g.Set(nativetest.Faults{Instead: racing{g.Backend, "s/042", new(sync.Once)}})
	expect(t, "revert s/ --from files --not-counters --to "+to, ".*skip s/042, which has changed again\n.*deleted 129; skipped 1 .*")
	expect(t, "get s/ --prefix", "s/042\t7")
}
