package server

import (
	"net/http"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/server/goon"
	"github.com/keelhaul/keelhaul/internal/server/members"
	"github.com/keelhaul/keelhaul/internal/server/room"
)

// takeOrders adds the authority's calls to the HTTP that the client port serves.
func (s *server) takeOrders(rest http.Handler) http.Handler {
	goOn := &goon.Handler{Authority: s.config.AuthorityKey, Report: s.reportWait, Obey: s.goOn}
	manifests := &members.Handler{Config: s.config, Backend: s.batcher, Report: s.reportManifest}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var orders http.Handler
		switch r.URL.Path {
		case goon.Path:
			orders = goOn
		case members.TellPath, members.RecordPath:
			orders = manifests
		case RetirePath:
			orders = http.HandlerFunc(s.takeRetirement)
		case CertificatesPath:
			orders = http.HandlerFunc(s.listCertificates)
		case room.Path:
			orders = http.HandlerFunc(s.reportRoom)
		default:
			rest.ServeHTTP(w, r)
			return
		}
		caller := r.Context().Value(http.LocalAddrContextKey).(*access.Address).Caller
		caller.Occupy(access.CallBytes)
		defer caller.Occupy(-access.CallBytes)
		// Not MayAll, which refuses everybody until the group has served its revocations. A report shows no more than /status.
		if _, limited := caller.Client(); limited {
			http.Error(w, "this is for the group's authority", http.StatusForbidden)
			return
		}
		orders.ServeHTTP(w, r)
	})
}

func (s *server) reportWait() goon.Report {
	view := s.View()
	report := goon.Report{
		Group: s.config.SiteName(), Seat: protocol.Seat(s.config.Seat), State: view.State, Epoch: view.Confirmed.Epoch,
		Awaited: view.Absent, Impasse: view.Impasse,
	}
	if view.State == consensus.StateServing && s.overslept(time.Now()) {
		report.State = consensus.StateCatchingUp
	}
	return report
}

// goOn gives the node an order of the authority's, and logs it unless it is a repeat.
func (s *server) goOn(dead protocol.Seats, at protocol.Moment) {
	wait := &protocol.GoOn{Dead: dead, Moment: protocol.Moment{Incarnation: at.Incarnation, Head: at.Head}}
	if logged := s.loggedOrder.Swap(wait); logged == nil || *logged != *wait {
		s.events.emit(time.Now(), kindGoOn, strings.Join(dead.Names(), " "))
	}
	s.Offer(s.config.Signer().NewGoOn(dead, at))
}
