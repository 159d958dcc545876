package access

import (
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// host returns nil unless the client is taken as a guest.
func (h *hall) host(name string) *visitor {
	v := h.identified(name, false)
	if isGuest, _ := v.SeatOrHost(new(net.TCPAddr), false); !isGuest {
		v.Close()
		return nil
	}
	return v
}

func TestGuestsAreFewAndLeaveTheOperatorsTheirSeats(t *testing.T) {
	eachHall(t, func(t *testing.T, h *hall) {
		h.fill()
		var guests []*visitor
		for i := range 100 {
			if v := h.host(fmt.Sprint("late-", i)); v != nil {
				guests = append(guests, v)
			}
		}
		if len(guests) != 1024/guestsShare || h.seat("operator", true) == nil || evicted(h.seated) > 0 {
			t.Fatal(len(guests), "are guests, and", evicted(h.seated), "were evicted; or the operator was refused")
		}
		if guests[0].MayStay() {
			t.Error("a guest may stay, though no seat is free")
		}
		for _, v := range h.seated[:len(guests)+1] {
			v.Close()
		}
		if !guests[0].MayStay() {
			t.Error("a guest must leave, though a seat is free")
		}
	})
}

func TestAGuestThatComesStraightBackIsRefused(t *testing.T) {
	eachHall(t, func(t *testing.T, h *hall) {
		synctest.Test(t, func(t *testing.T) {
			h.fill()
			h.host("late").Close()
			if time.Sleep(Visit); h.host("late") != nil || h.host("other") == nil {
				t.Fatal("it keeps its place, or another gets none")
			}
			if time.Sleep(guestSpan); h.host("late") == nil {
				t.Error("it cannot renew again")
			}
		})
	})
}
