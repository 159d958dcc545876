package server

import (
	"os"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
)

func TestATicketIsGoodOnceAndNotForLong(t *testing.T) {
	configs, err := config.Init(config.Plan{Dir: t.TempDir(), Replicas: 2, BasePort: 2379}, Found)
	if err != nil {
		t.Fatal(err)
	}
	if !spendTicket(configs[0]) || spendTicket(configs[0]) {
		t.Error("it is not good exactly once")
	}
	path, _ := ticketPath(configs[1])
	if err := os.Chtimes(path, time.Time{}, time.Now().Add(-ticketLife)); err != nil {
		t.Fatal(err)
	}
	if spendTicket(configs[1]) {
		t.Error("an old one is good")
	}
	if _, err := os.Stat(path); err == nil {
		t.Error("an old one stays")
	}
}
