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
	config := w.observe(&replica.Config{Checkpoints: disk.NewMemory(0)})
	file, err := config.Checkpoints.Create("pieces")
	must(t, err)
	readOn := func(machine func()) (content bool) {
		for range 3 * mostIdle {
			for _, actor := range []replica.Address{replica.Core, replica.Scribe, replica.Front, clientPort} {
				w.fed(actor)
			}
			_, _ = file.ReadAt(nil, 0)
			machine()
			content = w.content()
		}
		return content
	}
	if !readOn(config.Loading) {
		t.Error("a load that kept reading was taken for a hang")
	}
	if readOn(func() {}) {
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
