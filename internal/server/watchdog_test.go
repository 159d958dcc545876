package server

import (
	"net"
	"testing"

	"google.golang.org/grpc/credentials/insecure"

	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

func TestSlowLoadIsNoHangButAStuckMachineIs(t *testing.T) {
	var w watchdog
	config := w.observe(&replica.Config{Checkpoints: disk.NewMemory(0)})
	file, err := config.Checkpoints.Create("pieces")
	must(t, err)
	readOn := func(machine func()) (content bool) {
		for range 3 * maxIdle {
			for _, actor := range []replica.Address{replica.Consensus, replica.LogWriter, replica.Frontend, clientPort} {
				w.markAlive(actor)
			}
			_, _ = file.ReadAt(nil, 0)
			machine()
			content = w.healthy()
		}
		return content
	}
	if !readOn(config.Working) {
		t.Error("a load that kept reading was taken for a hang")
	}
	if readOn(func() {}) {
		t.Error("the scrubber's reads hid a machine that was stuck")
	}
}

func TestReadsOfTheLogDoNotHideACheckpointThatHangs(t *testing.T) {
	var w watchdog
	config := w.observe(&replica.Config{Log: disk.NewMemory(0)})
	file, err := config.Log.Create("log")
	must(t, err)
	counted := func(checkpointer func()) (grew bool) {
		for range maxIdle / 2 {
			before := config.DiskReads()
			checkpointer()
			w.healthy()
			_, _ = file.ReadAt(nil, 0)
			grew = config.DiskReads() > before
		}
		return grew
	}
	if !counted(func() { w.markAlive(replica.Checkpointer) }) || counted(func() {}) {
		t.Error("reads must count while the checkpointer works, and only then")
	}
}

func TestOnlySilenceOfThePortIsAHang(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	if !silent(t.Context(), listener.Addr(), insecure.NewCredentials(), func(net.Addr) {}) {
		t.Error("a port that accepts nobody passed")
	}
	if listener.Close(); silent(t.Context(), listener.Addr(), insecure.NewCredentials(), func(net.Addr) {}) {
		t.Error("a failure to connect was taken for a hang")
	}
}
