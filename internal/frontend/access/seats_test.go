package access

import (
	"crypto/ecdsa"
	"crypto/x509"
	"fmt"
	"net"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/config/rights"
)

const controllerBytes = 32 << 10

// A hall is a port with certificates, and room for 1,024 connections by their number or by their memory.
type hall struct {
	*Controller
	seated []*visitor
}

func eachHall(t *testing.T, test func(*testing.T, *hall)) {
	for name, limits := range map[string]Limits{"files": {Connections: 1024}, "memory": {Standing: 1024 * controllerBytes}} {
		t.Run(name, func(t *testing.T) {
			test(t, &hall{Controller: New(Config{Limits: limits, Authority: new(ecdsa.PublicKey)})})
		})
	}
}

func (h *hall) arrive(host int) *visitor {
	v := new(visitor)
	v.Caller = h.Arrive(door{v}, &net.TCPAddr{IP: net.IPv4(10, 0, byte(host>>8), byte(host))}, controllerBytes)
	return v
}

func (h *hall) identified(name string, all bool) *visitor {
	id := rights.Identity{Generation: 1, Read: []string{"a"}, All: all}
	certificate := &x509.Certificate{URIs: []*url.URL{id.URI()}, NotAfter: time.Now().AddDate(1, 0, 0)}
	certificate.Subject.CommonName = name
	v := h.arrive(len(h.seated))
	v.Identify(rights.OwnCredential(certificate))
	return v
}

// seat returns nil if the client is refused.
func (h *hall) seat(name string, all bool) *visitor {
	v := h.identified(name, all)
	if v.Seat(new(net.TCPAddr), false) != nil {
		v.Close()
		return nil
	}
	h.seated = append(h.seated, v)
	return v
}

func (h *hall) fill() {
	for i := 0; i < 2000 && h.seat(fmt.Sprint("rtu-", i), false) != nil; i++ {
	}
}

func evicted(visitors []*visitor) int {
	return len(slices.DeleteFunc(slices.Clone(visitors), func(v *visitor) bool { return !v.out }))
}

func TestAFullPortRefusesTheNewcomerButNotAnOperator(t *testing.T) {
	eachHall(t, func(t *testing.T, h *hall) {
		if h.fill(); len(h.seated) < 960 || len(h.seated) > 1024 || !h.Full() {
			t.Fatal(len(h.seated), "are seated; full:", h.Full())
		}
		for host := range 5000 {
			h.arrive(host)
		}
		if h.seat("late", false) != nil || h.seat("operator", true) == nil || evicted(h.seated) > 0 {
			t.Fatal(evicted(h.seated), "were evicted, or the wrong one was refused")
		}
		h.seated[0].Close()
		h.seated[len(h.seated)-1].Close()
		if h.Full() || h.seat("late", false) == nil {
			t.Error("a seat that was left stays empty")
		}
	})
}

func TestOnlyAClientWithMoreThanItsShareMakesWay(t *testing.T) {
	eachHall(t, func(t *testing.T, h *hall) {
		for i := 0; i < 2000 && h.seat("flood", true) != nil; i++ {
		}
		flood := len(h.seated)
		if h.Full() || evicted(h.seated) > 0 || h.seat("operator", true) == nil {
			t.Fatal("a flood evicts its own, or shuts others out")
		}
		h.fill()
		if left := flood - evicted(h.seated[:flood]); left == 0 || left > 40 || evicted(h.seated[flood:]) > 0 || !h.Full() {
			t.Error(left, "of the flood are left, and", evicted(h.seated[flood:]), "others were evicted")
		}
	})
}

func TestAnOutsizedConnectionMakesWayForItsOwnName(t *testing.T) {
	h := &hall{Controller: New(Config{Limits: Limits{Standing: 64 << 20}, Authority: new(ecdsa.PublicKey)})}
	small, leaky := h.seat("shared", false), h.seat("shared", false)
	leaky.Occupy(62 << 20)
	if h.seat("shared", false) == nil || !leaky.out || small.out {
		t.Error(leaky.out, small.out)
	}
}

func TestWhenAllGrowTheLatestGoAndFewSearchesFindThem(t *testing.T) {
	searches := 0
	h := &hall{Controller: New(Config{
		Limits: Limits{Standing: 1024 * controllerBytes}, Authority: new(ecdsa.PublicKey), Evicted: func(string, int) { searches++ },
	})}
	h.fill()
	for _, v := range h.seated {
		v.Occupy(controllerBytes)
	}
	if gone := evicted(h.seated); gone < 400 || evicted(h.seated[:len(h.seated)-gone]) > 0 || searches > gone/4 {
		t.Error(gone, "were evicted in", searches, "searches, and", evicted(h.seated[:len(h.seated)-gone]), "had come early")
	}
}

func TestWrongGiantsHeal(t *testing.T) {
	eachHall(t, func(t *testing.T, h *hall) {
		h.fill()
		phantom := &principal{held: [pools]int64{1 << 60, 1 << 60}}
		h.giants.principals = [passing]*principal{phantom, phantom}
		if h.review(); !h.Full() {
			t.Error("it expects somebody to make way")
		}
	})
}
