package cli

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
	"github.com/keelhaul/keelhaul/internal/kv"
)

// TestMain lets the test's binary stand in for the program, which `keelhaul lock` starts again.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != "lock" && os.Args[1] != "guard" && os.Args[1] != "backup" {
		os.Exit(m.Run())
	}
	root := &cobra.Command{Use: "keelhaul"}
	if root.AddCommand(Commands()...); root.Execute() != nil {
		os.Exit(1)
	}
}

func startGroup(t *testing.T) *nativetest.Group {
	g := nativetest.Start(3, kv.Limits{})
	t.Cleanup(g.Close)
	t.Setenv("KEELHAUL_ENDPOINTS", strings.Join(g.Endpoints(), ","))
	return g
}

// keelhaul returns what a command printed, and then its error.
func keelhaul(ctx context.Context, args ...string) string {
	var out strings.Builder
	root := &cobra.Command{Use: "keelhaul", SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(Commands()...)
	root.SetArgs(args)
	root.SetIn(strings.NewReader("from\ninput\xff"))
	root.SetOut(&out)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(&out, "error:", err)
	}
	return out.String()
}

// expect runs a command line, in which two spaces make an empty argument.
func expect(t *testing.T, line, pattern string) string {
	t.Helper()
	got := strings.TrimSuffix(keelhaul(t.Context(), strings.Split(line, " ")...), "\n")
	if !regexp.MustCompile("(?s)^" + pattern + "$").MatchString(got) {
		t.Errorf("keelhaul %s\n got: %s\nwant: %s", line, got, pattern)
	}
	return got
}

func TestACommandUsesOnlyTheGroupThatItIsGiven(t *testing.T) {
	id := startGroup(t).Group().ID
	t.Setenv("KEELHAUL_GROUP", fmt.Sprintf("%016x", id+1))
	expect(t, "put k v --timeout 1s", "error: .*group.*")
	expect(t, "put k v --group north", "error: .*not an id.*")
	expect(t, fmt.Sprintf("add k 1 --group %016x", id), "1")
}

func TestAWatchAfterZeroBeginsWithTheFirstChange(t *testing.T) {
	startGroup(t)
	expect(t, "put k first", "OK.*")
	watched := make(chan string, 1)
	go func() { watched <- keelhaul(t.Context(), "watch", "k", "--after", "0", "--limit", "1") }()
	for len(watched) == 0 && !t.Failed() {
		expect(t, "put k later", "OK.*")
	}
	if got := <-watched; got != "2\tput\tk\tfirst\n" {
		t.Error(got)
	}
}

func TestKeys(t *testing.T) {
	g := startGroup(t)
	expect(t, "put a/1 open", `OK \(epoch 1, index 2\)`)
	expect(t, "put a/2 --json", `{"epoch":1,"index":3}`)
	expect(t, "get a/1", "open")
	expect(t, "get a/1 --json", `{"epoch":1,"index":3,"key":"a/1","value":"open","created":2,"modified":2,"version":1}`)
	expect(t, "get a/2 --json", `.*"value_base64":"ZnJvbQppbnB1dP8=".*`)
	expect(t, "get a/ --prefix", `a/1\topen\na/2\t"from\\ninput\\xff"`)
	expect(t, "get a/ --prefix --keys-only --limit 1", "a/1")
	expect(t, "get a/ --prefix --count --at 2", "1")
	expect(t, "get a/1 --at 18446744073709551615", "error: .*shows the latest index.")
	expect(t, "lock  -- true", "error: the lock's name is empty")
	expect(t, "get a", "error: there is no key .*--prefix.*")
	expect(t, "get", "error: .*usage: keelhaul get KEY.*")
	expect(t, "put a/1 shut --if-modified 0", "error: not written: .* index 2.*")
	expect(t, "put a/1 shut --if-modified 2", "OK.*")
	expect(t, "add n", "1")
	expect(t, "add n -- -3", "-2")
	expect(t, "add a/1", "error: value is not a .*keelhaul put KEY 0.*")
	expect(t, "del  --prefix", "error: .*--all.*")
	expect(t, "del a/ --prefix", "2")
	expect(t, "watch a/1 --after 2 --limit 2", "4\tput\ta/1\tshut\n7\tdel\ta/1")
	expect(t, "watch a/1 --after 4 --limit 1 --json", `{"epoch":1,"index":7,"type":"del","key":"a/1","modified":7}`)

	expect(t, "epochs", "no resets on record\nnow at epoch 1, index 7")
	g.NewEpoch(true)
	expect(t, "epochs", "epoch 2 opened at index 1007\n  may have lost: writes after epoch 1, index 7\nnow at .*")
	expect(t, "epochs --json", `{"epoch":2,"index":1007,"resets":\[{"epoch":2,.*"lossy":true.*`)
	expect(t, "watch n --after 2", "error: .*History is trimmed.*")
	g.RollCall(0)
	expect(t, "epochs", ".*epoch 3 opened at index 2007\n  a roll call went on from index 1007, and lost nothing unless .*")
	expect(t, "epochs --json", `.*"roll_call":false.*{"epoch":3,.*"roll_call":true,"last_index":1007.*`)
	expect(t, "watch n --after 1008", "error: .*the write at index 1008, which this client had seen, is lost.*")
	expect(t, "get n --endpoints 127.0.0.1:1 --timeout 500ms", "error: no answer from the group.*keelhaul status.*")
	expect(t, "get n --cacert missing", "error: .*DIR/keys/client")
}

func TestAPrefixIsReadInPages(t *testing.T) {
	c, _ := client.New(client.Config{Endpoints: startGroup(t).Endpoints()})
	defer c.Close()
	var want []string
	for range 25 {
		txn := client.Txn()
		for range 100 {
			want = append(want, fmt.Sprintf("k%04d", len(want)))
			txn = txn.Then(client.Put(want[len(want)-1], nil))
		}
		if _, err := c.Do(t.Context(), txn); err != nil {
			t.Fatal(err)
		}
	}
	expect(t, "get k --prefix --keys-only", strings.Join(want, "\n"))
	expect(t, "get k --prefix --keys-only --limit 1001", strings.Join(want[:1001], "\n"))
}

func TestLeases(t *testing.T) {
	startGroup(t)
	lease := expect(t, "lease grant 60", "[0-9a-f]+")
	expect(t, "put k v --lease "+lease, "OK.*")
	expect(t, "lease show "+lease, `(1m0|\d+)s left\nk`)
	expect(t, "lease renew "+lease, "renewed for 1m0s")
	expect(t, "lease revoke "+lease, "OK.*")
	expect(t, "lease keep "+lease, "error: lease not found.*lease grant.*")
	expect(t, "lease grant 200000000m", "error: .*too long.*") // and not so many milliseconds
	expect(t, "lease show xyz", "error: .*hexadecimal.*")
	expect(t, "get k", "error: there is no key.*")

	kept := expect(t, "lease grant 3s", ".*")
	expect(t, "put brief v --ttl 1s", "OK.*")
	ctx, interrupt := context.WithCancel(t.Context())
	time.AfterFunc(3500*time.Millisecond, interrupt)
	if out := keelhaul(ctx, "lease", "keep", kept); strings.Contains(out, "error") {
		t.Error(out)
	}
	expect(t, "lease show "+kept, ".* left")
	expect(t, "get brief", "error: there is no key.*")
}

func TestLockRunsACommandAndPassesOnItsStatus(t *testing.T) {
	startGroup(t)
	status := 0
	exit = func(code int) { status = code }
	defer func() { exit = os.Exit }()
	if out := keelhaul(t.Context(), "lock", "l", "--", "sh", "-c", "echo $KEELHAUL_LOCK_TOKEN; exit 7"); out != "2\n" || status != 7 {
		t.Fatalf("printed %q, and exited with %d", out, status)
	}
	expect(t, "lock l -- no-such-program", "error: .*not found.*")
	expect(t, "get l --prefix", "")
}

func TestLockStopsItsCommandWhenTheLockIsLost(t *testing.T) {
	g := startGroup(t)
	started, out := filepath.Join(t.TempDir(), "started"), make(chan string)
	go func() {
		out <- keelhaul(t.Context(), "lock", "l", "--ttl=2s", "--timeout=1s", "--", "sh", "-c", `touch "$0"; exec sleep 600`, started)
	}()
	for _, err := os.Stat(started); err != nil; _, err = os.Stat(started) {
		select {
		case early := <-out:
			t.Fatal(early)
		case <-time.After(5 * time.Millisecond):
		}
	}
	expect(t, "lock l --no-wait -- true", "error: lock is held by another.*--no-wait.*")
	g.Set(nativetest.Faults{Paused: true})
	if got := <-out; !strings.Contains(got, `lost the lock "l"`) {
		t.Fatal(got)
	}
}

// A client waits only briefly for its session to end, so on a busy machine one run may leave it.
func TestLockWhoseCommandFailsLeavesNoSession(t *testing.T) {
	g := startGroup(t)
	for runs := int64(1); runs <= 30; runs++ {
		if err := exec.Command(os.Args[0], "lock", "--timeout=1m", "l", "--", "false").Run(); err == nil {
			t.Fatal("the command succeeded")
		}
		status, err := backend.Ask(t.Context(), g.Backend, &pb.Request{Op: &pb.Request_Status{Status: new(pb.StatusRequest)}})
		if err == nil && status.GetStatus().Sessions < runs {
			return
		}
	}
	t.Error("each run has left a session")
}
