package supervisor

import (
	"net"
	"path/filepath"
	"testing"
)

func TestAManagerThatAsksForNothingAndStopsReadingHoldsNothingUp(t *testing.T) {
	address := &net.UnixAddr{Net: "unixgram", Name: filepath.Join(t.TempDir(), "n")}
	manager, err := net.ListenUnixgram(address.Net, address)
	if err != nil {
		t.Fatal(err)
	}
	defer manager.Close()
	t.Setenv("NOTIFY_SOCKET", address.Name)
	t.Setenv("WATCHDOG_USEC", "")
	pingManager()
	for full := false; !full; {
		full = !notify("READY=1")
	}
	first := make([]byte, 64)
	if n, err := manager.Read(first); err != nil || string(first[:n]) != "READY=1" {
		t.Errorf("%q, %v", first[:n], err)
	}
}
