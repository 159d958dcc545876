package server

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

func TestCertificatesExpireByTheGroupsClock(t *testing.T) {
	s, median := new(server), time.Now().AddDate(-20, 0, 0).Truncate(time.Second)
	s.view.Store(&consensus.View{Clock: protocol.Time(median.UnixMicro())})
	if got := s.groupTime(); !got.Equal(median) {
		t.Errorf("a replica that is 20 years ahead goes by %v", got)
	}
}
