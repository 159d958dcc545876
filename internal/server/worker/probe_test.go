package worker

import (
	"net"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/slow"
)

func TestOnlySilenceOfThePortIsAHang(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	port := door{address: listener.Addr(), announce: func(net.Addr) {}}
	if !port.silent(t.Context()) {
		t.Error("a port that accepts nobody passed")
	}
	if err := port.answers(t.Context()); err != nil {
		t.Error("a slow port was taken for a damaged one:", err)
	}
	if listener.Close(); port.silent(t.Context()) || port.answers(t.Context()) != nil {
		t.Error("a failure to connect was taken for a hang")
	}
}

func TestSilentPortThatRefusesACrowdIsOnlyBusy(t *testing.T) {
	p := &Probes{Refused: prometheus.NewCounter(prometheus.CounterOpts{Name: "refused"})}
	for refusals, want := range map[float64]bool{10: false, 10_000: true} {
		if p.passes(func() bool { p.Refused.Add(refusals); return false }) != want {
			t.Errorf("with %v refusals, it is not %v that it passes", refusals, want)
		}
	}
}

func TestPortThatDropsEveryClientFailsItsProbe(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			conn.Close()
		}
	}()
	port := door{address: listener.Addr(), announce: func(net.Addr) {}}
	for began := time.Now(); port.answers(t.Context()) == nil; { // a probe that a busy machine delays does not count
		if time.Since(began) > time.Minute {
			t.Fatal("it passed")
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
