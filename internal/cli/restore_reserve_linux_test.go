package cli

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
	"github.com/keelhaul/keelhaul/internal/kv"
)

// finishing opens the epoch that ends a restore.
type finishing struct{ *backendtest.Backend }

func (f finishing) Submit(request backend.Request, done func(backend.Reply, error)) {
	opened, _ := pb.UnwrapRequest(request.Wrapped)
	last := opened.GetRestore().GetPage().GetSummary() != nil
	f.Backend.Submit(request, func(reply backend.Reply, err error) {
		if done(reply, err); last {
			go f.NewEpoch(false)
		}
	})
}

func TestAPersonIsAskedBeforeAReserveTakesOver(t *testing.T) {
	reserve := nativetest.Start(1, kv.Limits{Succeeds: 7, Succession: 1})
	t.Cleanup(reserve.Close)
	reserve.Set(nativetest.Faults{Instead: finishing{reserve.Backend}})
	saveEmptyBackup(t, reserve.Group().ID)
	keyboard, terminal := openTerminal(t)
	restore := func(answer string) error {
		root := &cobra.Command{Use: "keelhaul", SilenceUsage: true}
		root.AddCommand(Commands()...)
		root.SetArgs([]string{"restore", "b", "--endpoints", reserve.Replicas[0].Address})
		root.SetIn(terminal)
		root.SetOut(terminal)
		root.SetErr(io.Discard)
		fmt.Fprintln(keyboard, answer)
		return root.ExecuteContext(t.Context())
	}
	for _, answer := range []string{"", "no"} { // The second shows that the first has left it waiting.
		if err := restore(answer); err == nil || !strings.Contains(err.Error(), "--drill") {
			t.Fatalf("after %q: %v", answer, err)
		}
	}
	if err := restore("yes"); err != nil {
		t.Fatal(err)
	}
}
