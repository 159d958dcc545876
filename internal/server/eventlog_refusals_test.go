package server

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/server/worker"
)

func TestADeviceThatRetriesHidesNoOtherRefusal(t *testing.T) {
	s := newServer(newGroup(t, 1)[0].Config)
	synctest.Test(t, func(t *testing.T) {
		told := newEventLogDriver()
		s.events = told.eventLog
		refuse := func(name string, why error) {
			s.reportRefusal(new(net.TCPAddr), &x509.Certificate{Subject: pkix.Name{CommonName: name}, SerialNumber: big.NewInt(1)}, why)
		}
		logs := func(words string, lines int) {
			t.Helper()
			if n := strings.Count(told.written.String(), words); n != lines {
				t.Errorf("%d lines have %q, and not %d", n, words, lines)
			}
		}
		for i := range 2 * worker.LogsPerPeriod {
			refuse(fmt.Sprint("noisy-", i%10), rights.ErrNoRole)
		}
		refuse("rtu-2", rights.ErrNoRole)
		refuse("rtu-2", rights.ErrExpired)
		logs("name=noisy-", 10)
		logs("name=rtu-2", 2)

		for i := range 2 * worker.LogsPerPeriod {
			refuse(fmt.Sprint("stranger-", i), rights.ErrUntrusted)
		}
		logs("\n", worker.LogsPerPeriod)
		time.Sleep(worker.LogPeriod)
		refuse("rtu-2", rights.ErrExpired)
		logs("name=rtu-2", 3)
	})
}
