package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/local"
)

// whileServing runs a plot in simulated time, on a server whose node does not run.
func whileServing(t *testing.T, plot func(*testing.T, *server, consensus.View)) {
	c := newGroup(t, 3)[0].Config
	synctest.Test(t, func(t *testing.T) {
		s := newServer(c)
		defer s.replica.Close()
		view := consensus.View{State: consensus.StateServing, Accepting: true, Willing: 0b111, Leader: protocol.Ballot{Round: 1}}
		s.view.Store(&view)
		must(t, s.ready())
		plot(t, s, view)
	})
}

func TestAStarvedReplicaIsNotReady(t *testing.T) {
	whileServing(t, func(t *testing.T, s *server, current consensus.View) {
		behind := current
		behind.Ahead, behind.Reached = 0b110, 1000
		expect := func(when string, view *consensus.View, ready bool) {
			s.view.Store(view)
			s.batcher.Expire(time.Now())
			time.Sleep(time.Second)
			if s.batcher.Expire(time.Now()); (s.ready() == nil) != ready || s.batcher.Ready() != nil {
				t.Errorf("%s it says %v, and tells its streams %v", when, s.ready(), s.batcher.Ready())
			}
		}
		expect("if it only lags", &behind, true)
		for range 64 {
			s.batcher.Submit(backend.Request{ReadOnly: true}, func(backend.Reply, error) {})
			mail, _ := s.batcher.Cut(nil, &current, time.Now())
			time.Sleep(time.Second)
			var answer protocol.Answer
			answer.Ticket, answer.Replies = mail[0].(protocol.Submit).Ticket, [][]byte{nil}
			s.batcher.Answer(&answer)
		}
		expect("if it is slow too", &behind, false)
		expect("once it has caught up", &current, true)
	})
}

// rationed is a server whose disk has no time for another cold key.
type rationed struct{ *server }

func (rationed) Admits([]byte) bool { return false }

func (rationed) Park(_ []byte, resume func(error)) { resume(backend.ErrCold) }

func TestKnownBugAWarmingReplicaIsReadyThoughItRefusesSomeRequests(t *testing.T) {
	whileServing(t, func(t *testing.T, s *server, view consensus.View) {
		view.Cold = true
		s.view.Store(&view)
		s.batcher = local.New(rationed{s}, s.config, s.access, nil)
		var refusal error
		if s.ready() == nil {
			s.batcher.Submit(backend.Request{ReadOnly: true}, func(_ backend.Reply, err error) { refusal = err })
		}
		knownbug.Shows(t, knownbug.Only(t, refusal, "too many requests"))
	})
}
