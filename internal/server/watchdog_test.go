package server

import (
	"net"
	"testing"

	"google.golang.org/grpc/credentials/insecure"

	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/replica"
)

func TestSlowLoadIsNoHangButAStuckMachineIs(t *testing.T) {
	var w watchdog
	file, err := w.watch(&replica.Config{Checkpoints: disk.NewMemory(0)}).Checkpoints.Create("pieces")
	must(t, err)
	readOn := func() (content bool) {
		for range 3 * starved {
			for _, actor := range []replica.Address{replica.Core, replica.Scribe, replica.Front, clientPort} {
				w.fed(actor)
			}
			_, _ = file.ReadAt(nil, 0)
			content = w.content()
		}
		return content
	}
	if w.loading.Store(true); !readOn() {
		t.Error("a load that kept reading was taken for a hang")
	}
	if w.loading.Store(false); readOn() {
		t.Error("the scrubber's reads hid a machine that was stuck")
	}
}

func TestOnlySilenceOfThePortIsAHang(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	if !silent(t.Context(), listener.Addr(), insecure.NewCredentials()) {
		t.Error("a port that accepts nobody passed")
	}
	if listener.Close(); silent(t.Context(), listener.Addr(), insecure.NewCredentials()) {
		t.Error("a failure to connect was taken for a hang")
	}
}
