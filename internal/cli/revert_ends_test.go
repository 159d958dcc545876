package cli

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
	"github.com/keelhaul/keelhaul/internal/kv"
)

// meddling is told of each request before the group, and may refuse it.
type meddling struct {
	backend.Backend
	before func(*pb.Request) error
}

func (m *meddling) Submit(request backend.Request, done func(backend.Reply, error)) {
	opened, _ := pb.UnwrapRequest(request.Wrapped)
	if err := m.before(opened); err != nil {
		done(backend.Reply{}, err)
		return
	}
	m.Backend.Submit(request, done)
}

func meddle(g *nativetest.Group, before func(*pb.Request) error) {
	g.Set(nativetest.Faults{Instead: &meddling{g.Backend, before}})
}

// directly makes writes past any meddling: "KEY=VALUE" puts, and "KEY" deletes. It returns the stamp of the last.
func directly(t *testing.T, g *nativetest.Group, writes ...string) (stamp string) {
	for _, write := range writes {
		request := &pb.Request{Op: &pb.Request_DeleteRange{DeleteRange: &pb.DeleteRangeRequest{Key: []byte(write)}}}
		if key, value, puts := strings.Cut(write, "="); puts {
			request.Op = &pb.Request_Put{Put: &pb.PutRequest{Key: []byte(key), Value: []byte(value)}}
		}
		response, err := backend.Ask(context.Background(), g.Backend, request)
		if err != nil {
			t.Error(err)
		}
		stamp = fmt.Sprintf("%d/%d", response.GetHeader().GetEpoch(), response.GetHeader().GetIndex())
	}
	return stamp
}

func compact(t *testing.T, g *nativetest.Group) {
	_, index, _ := strings.Cut(directly(t, g, "elsewhere=x"), "/")
	request := new(pb.CompactRequest)
	fmt.Sscan(index, &request.Revision)
	if _, err := backend.Ask(t.Context(), g.Backend, &pb.Request{Op: &pb.Request_Compact{Compact: request}}); err != nil {
		t.Fatal(err)
	}
}

// mirrored starts a group and its mirror. cut makes some writes, and returns the stamp of a cut that ends with them.
func mirrored(t *testing.T) (g *nativetest.Group, cut func(writes ...string) string) {
	writeKeys(t)
	g = startGroup(t)
	catchUp := startMirror(t)
	return g, func(writes ...string) string {
		defer catchUp()
		return directly(t, g, writes...)
	}
}

// holdMirror returns once the mirror has stored all that it will, until release is called.
func holdMirror(g *nativetest.Group) (release func()) {
	var refused atomic.Int64
	meddle(g, func(request *pb.Request) error {
		if request.GetMirror() == nil {
			return nil
		}
		refused.Add(1)
		return backend.ErrRefused
	})
	for refused.Load() < 10 { // The first may be copies of a call that is yet answered.
		time.Sleep(10 * time.Millisecond)
	}
	return func() { g.Set(nativetest.Faults{}) }
}

func flagsIn(t *testing.T, output, before string) string {
	t.Helper()
	found := regexp.MustCompile(before + ` (--to \S+ --until \S+)`).FindStringSubmatch(output)
	if found == nil {
		t.Fatal(output)
	}
	return found[1]
}

func TestRevertLeavesWhatIsWrittenWhileItRuns(t *testing.T) {
	for name, when := range map[string]func(*pb.Request) bool{
		"as it reads":  func(r *pb.Request) bool { return len(r.GetRange().GetRangeEnd()) > 0 },
		"as it writes": func(r *pb.Request) bool { return r.GetTxn() != nil },
	} {
		t.Run(name, func(t *testing.T) {
			g, cut := mirrored(t)
			to := cut("s/a=good", "s/b=good", "s/back=good", "s/went=good")
			cut("s/a=bad", "s/b=bad", "s/back", "s/went")
			var once sync.Once
			meddle(g, func(request *pb.Request) error {
				if when(request) {
					once.Do(func() { directly(t, g, "s/b=newer", "s/new=newer", "s/went=newer", "s/went") })
				}
				return nil
			})
			expect(t, "revert s/ --from files --to "+to, ".*skip s/went, .*created 1 keys, changed 1 and deleted 0.*")
			expect(t, "get s/ --prefix", "s/a\tgood\ns/b\tnewer\ns/back\tgood\ns/new\tnewer")
		})
	}
}

func TestRevertThatIsCutShortGivesItsStartAsItsEnd(t *testing.T) {
	g, cut := mirrored(t)
	to := cut("s/a=good", "s/b=good", "s/back=good")
	cut("s/a=bad", "s/b=bad", "s/back")
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	g.Set(nativetest.Faults{Instead: interrupting{g.Backend, interrupt}})
	again := flagsIn(t, keelhaul(ctx, "revert", "s/", "--from", "files", "--to", to), "again with")
	g.Set(nativetest.Faults{})
	cut("s/b=newer", "s/new=newer")
	expect(t, "revert s/ --from files "+again, ".*created 1 keys, changed 1 and deleted 0.*")
	expect(t, "get s/ --prefix", "s/a\tgood\ns/b\tnewer\ns/back\tgood\ns/new\tnewer")
}

func TestRevertGuessesNothingOfTheTimeInWhichTheMirrorStalled(t *testing.T) {
	for _, compacted := range []bool{false, true} {
		t.Run(fmt.Sprint("compacted ", compacted), func(t *testing.T) {
			g, cut := mirrored(t)
			now := func() string {
				time.Sleep(2 * time.Millisecond) // A cut's time is in milliseconds.
				defer time.Sleep(2 * time.Millisecond)
				return time.Now().Format(time.RFC3339Nano)
			}
			first := cut("s/7=220")
			release := holdMirror(g)
			directly(t, g, "s/7=230", "s/brief=1")
			within := now()
			directly(t, g, "s/brief")
			release()
			cut("elsewhere=1")
			cut("elsewhere=2")
			last := cut("s/later=bad")
			if compacted {
				compact(t, g)
			}
			revert, refusal := "revert s/ --from files --not-counters ", "error: nothing was changed, since the mirror cannot tell .*"
			late := expect(t, revert+"--to "+first+" --until "+within, "unsure s/7, .* --until\n"+refusal)
			early := expect(t, revert+"--to "+within+" --until "+last, "unsure s/7, .* --to\nunsure s/brief, .* --to\ndelete s/later\n"+refusal)
			expect(t, "get s/ --prefix", "s/7\t230\ns/later\tbad")
			expect(t, revert+flagsIn(t, early, "To keep them, give"), "delete s/later\nback to .*")
			expect(t, revert+flagsIn(t, late, "To undo those changes too, give"), "change s/7\nback to .*")
			expect(t, "get s/ --prefix", "s/7\t220")
		})
	}
}

func TestRevertBringsBackNoKeyThatCameAndWentAfterItsEnd(t *testing.T) {
	for _, compacted := range []bool{false, true} {
		t.Run(fmt.Sprint("compacted ", compacted), func(t *testing.T) {
			g, cut := mirrored(t)
			to, until := cut("s/back=good", "s/went=good"), cut("s/back", "s/went")
			if cut("s/went=newer", "s/went"); compacted {
				compact(t, g)
			}
			expect(t, "revert s/ --from files --to "+to+" --until "+until, "create s/back\nskip s/went, .*again\nback to .*")
			expect(t, "get s/ --prefix", "s/back\tgood")
		})
	}
}

func TestRevertFailsForAKeyOfWhichNoHistoryTells(t *testing.T) {
	g, cut := mirrored(t)
	to, until := cut("s/a=good", "s/went=good"), cut("s/a=bad", "s/went")
	holdMirror(g)
	directly(t, g, "s/went=newer", "s/went")
	compact(t, g)
	expect(t, "revert s/ --from files --to "+to+" --until "+until, "change s/a\nunsure s/went, .*changed 1 .*error: 1 of the keys above cannot be put back safely.*")
	expect(t, "get s/ --prefix", "s/a\tgood")
}

// The mirror's pieces never name most keys of a lease that ends in slices.
func TestRevertBringsBackNoKeyThatALargeLeaseTookAfterItsEnd(t *testing.T) {
	writeKeys(t)
	g := nativetest.Start(1, kv.Limits{SliceBytes: 2 << 10})
	t.Cleanup(g.Close)
	t.Setenv("KEELHAUL_ENDPOINTS", g.Endpoints()[0])
	ask := func(request *pb.Request) *pb.Response {
		response, _ := backend.Ask(t.Context(), g.Backend, request)
		return response
	}
	leased := func(key string) {
		ask(&pb.Request{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: []byte(key), Lease: 7}}})
	}
	ask(&pb.Request{Op: &pb.Request_LeaseGrant{LeaseGrant: &pb.LeaseGrantRequest{Id: 7, Ttl: 3600}}})
	for i := range 150 {
		leased(fmt.Sprint("a/", i))
	}
	directly(t, g, "s/early=good", "s/late=good", "s/mistake=good")
	catchUp := startClearMirror(t)
	to := catchUp()
	leased("s/early")
	directly(t, g, "s/mistake=bad")
	until := catchUp()
	leased("s/late")
	catchUp()
	ask(&pb.Request{Op: &pb.Request_LeaseRevoke{LeaseRevoke: &pb.LeaseRevokeRequest{Id: 7}}})
	for ask(&pb.Request{Op: &pb.Request_Status{Status: new(pb.StatusRequest)}}).GetStatus().GetLeases() > 0 {
		time.Sleep(50 * time.Millisecond)
	}
	catchUp()
	compact(t, g)
	expect(t, "revert s/ --from files --to "+to+" --until "+until, "skip s/early, [^\n]*\nchange s/mistake\nback to .*")
	expect(t, "get s/ --prefix", "s/mistake\tgood")
}

// The mirror's one piece has the mistake and what came after the command's start, and the group's history is gone.
func TestRevertTakesNoDeletionOfTheMistakesForALaterOne(t *testing.T) {
	g, cut := mirrored(t)
	to := cut("s/a=good", "s/back=good")
	holdMirror(g)
	directly(t, g, "s/a=bad", "s/back")
	var caughtUp, compacted atomic.Bool
	var meanwhile sync.WaitGroup
	defer meanwhile.Wait()
	atFirstWrite := sync.OnceFunc(func() {
		meanwhile.Go(func() {
			defer compacted.Store(true)
			directly(t, g, "elsewhere=x", "elsewhere=y")
			caughtUp.Store(true)
			cut("elsewhere=z")
			compact(t, g)
			cut()
		})
	})
	meddle(g, func(request *pb.Request) error {
		if request.GetTxn() != nil {
			atFirstWrite()
		}
		if request.GetMirror() != nil && !caughtUp.Load() || request.GetTxn() != nil && !compacted.Load() {
			return backend.ErrRefused
		}
		return nil
	})
	expect(t, "revert s/ --timeout 1m --from files --to "+to, ".*unsure s/back.*cannot be put back safely.*")
}

func TestARestoreThatIsCutShortNamesItsCut(t *testing.T) {
	g, cut := mirrored(t)
	good := cut("s/a=good")
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	at := time.Now().Format(time.RFC3339Nano)
	directly(t, g, "s/a=bad")
	g.Set(nativetest.Faults{Instead: interrupting{g.Backend, interrupt}})
	if output := keelhaul(ctx, "restore", "files", "--at", at, "--prefix", "s/", "--replace"); !strings.Contains(output, "Give --at "+good) {
		t.Error(output)
	}
}
