package httpapi

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// These tests are of clients that poll while a lock waits out a loss.

// clientv3's Observe would take that key for the leader's.
func TestAClientThatPollsPutsNoKeyInAnEmptyQueueDuringTheGrace(t *testing.T) {
	for _, wait := range []int{0, 500} {
		play(t, func(s *scene) {
			s.group.RollCall(0)
			due, lease := time.Now().Add(10*time.Second), s.lease(10)
			for time.Until(due) > time.Second {
				s.postf("lock", lockBody, lease, wait).has(`"held":false`)
				s.post("list", `{"prefix":"l/"}`).has(`"entries":[]`)
				s.keep(time.Second, lease)
			}
			s.keep(2*time.Second, lease)
			s.postf("lock", lockBody, lease, wait).has(`"held":true`)
			s.post("leader", `{"name":"l"}`).has(`"found":true`)
		})
	}
}

// overtaken reports whether a client that calls once loses its turn to a later one that polls throughout the grace.
func (s *scene) overtaken(meanwhile func()) bool {
	first, second := s.lease(10), s.lease(10)
	s.postf("lock", lockBody, first, 0).has(`"held":false`)
	meanwhile()
	for range 15 {
		if s.postf("lock", lockBody, second, 1000).has("200 ").fields["held"] == true {
			return true
		}
		s.postf("lease/renew", `{"lease":%q}`, first)
		s.postf("lease/renew", `{"lease":%q}`, second)
	}
	s.postf("lock", lockBody, first, 0).has(`"held":true`)
	return false
}

func TestAClientThatPollsKeepsItsPlaceBehindAnotherKeyDuringTheGrace(t *testing.T) {
	play(t, func(s *scene) {
		holder := s.lease(10)
		s.postf("lock", lockBody, holder, 0).has(`"held":true`)
		s.group.RollCall(0)
		if s.overtaken(func() {
			s.postf("lease/revoke", `{"lease":%q}`, holder).has("200 ")
			s.post("leader", `{"name":"l"}`).has(`"found":false`, `"settling":true`)
		}) {
			s.Error("a later caller got the lock first")
		}
	})
}

func TestThoseWhoFindAQueueEmptyDuringTheGraceKeepTheirOrder(t *testing.T) {
	play(t, func(s *scene) {
		if s.group.RollCall(0); s.overtaken(func() {}) {
			s.Error("a later caller got the lock first")
		}
	})
}

func TestAClientThatUnlocksDuringTheGraceHoldsNobodyUp(t *testing.T) {
	play(t, func(s *scene) {
		s.group.RollCall(0)
		first, second := s.lease(10), s.lease(10)
		s.postf("lock", lockBody, first, 0).has(`"held":false`)
		s.postf("lock", lockBody, second, 0).has(`"held":false`)
		s.postf("unlock", `{"name":"l","lease":%q}`, first).has("200 ")
		s.keep(12*time.Second, first, second)
		s.postf("lock", lockBody, second, 0).has(`"held":true`)
	})
}

// stepsToWin counts the requests of a poll that takes up its place and wins, long after a blackout. Behind a gateway each crosses the link.
func (s *scene) stepsToWin() (steps int) {
	s.group.RollCall(0)
	holder, waiter := s.lease(10), s.lease(10)
	s.keep(12*time.Second, holder, waiter)
	s.postf("lock", lockBody, holder, 0).has(`"held":true`)
	s.postf("lock", lockBody, waiter, 0).has(`"held":false`)
	s.postf("lease/revoke", `{"lease":%q}`, holder).has("200 ")
	s.backend = &meddler{Backend: s.group, onReply: func(backend.Reply) { steps++ }}
	s.postf("lock", lockBody, waiter, 500).has(`"held":true`)
	return steps
}

// A hold counts from when its poll was sent, so on a far link each step shortens it.
func TestAPollThatWinsAfterALossTakesTwoSteps(t *testing.T) {
	play(t, func(s *scene) {
		if steps := s.stepsToWin(); steps > 2 {
			s.Error("it took", steps)
		}
	})
}

func TestAPollThatIsStillBehindAnotherKeyWritesNothing(t *testing.T) {
	play(t, func(s *scene) {
		holder, waiter := s.lease(10), s.lease(10)
		s.postf("lock", lockBody, holder, 0).has(`"held":true`)
		s.postf("lock", lockBody, waiter, 0).has(`"held":false`)
		s.backend = onlyReads{s.group}
		s.postf("lock", lockBody, waiter, 500).has(`"held":false`)
	})
}

type onlyReads struct{ backend.Backend }

func (o onlyReads) Submit(request backend.Request, done func(backend.Reply, error)) {
	if request.ReadOnly {
		o.Backend.Submit(request, done)
	} else {
		done(backend.Reply{}, backend.ErrRefused)
	}
}

func TestAWaiterAtTheHeadIsNotNamedAfterASecondBlackoutButAHolderIs(t *testing.T) {
	for _, holds := range []bool{false, true} {
		for _, requeued := range []bool{false, true} {
			play(t, func(s *scene) {
				ahead, lease := s.lease(10), s.lease(10)
				if s.postf("lock", lockBody, ahead, 0).has(`"held":true`); requeued {
					s.postf("lock", lockBody, lease, 0).has(`"held":false`)
				}
				s.group.RollCall(0)
				s.postf("lock", lockBody, lease, 0).has(`"held":false`)
				s.postf("lease/revoke", `{"lease":%q}`, ahead).has("200 ")
				for range 2 {
					s.postf("lock", lockBody, lease, 0).has(`"held":false`)
				}
				if holds {
					s.keep(12*time.Second, lease)
					s.postf("lock", lockBody, lease, 0).has(`"held":true`)
				}
				s.group.RollCall(0)
				s.post("leader", `{"name":"l"}`).has(fmt.Sprintf(`"found":%v`, holds))
				s.keep(12*time.Second, lease)
				s.post("leader", `{"name":"l"}`).has(fmt.Sprintf(`"found":%v`, holds))
			})
		}
	}
}

func TestAKeyThatMovedUpBetweenTwoBlackoutsIsNotNamed(t *testing.T) {
	for _, refused := range []bool{false, true} {
		play(t, func(s *scene) {
			holder, waiter := s.lease(10), s.lease(10)
			s.postf("lock", lockBody, holder, 0).has(`"held":true`)
			s.postf("lock", lockBody, waiter, 0).has(`"held":false`)
			s.group.RollCall(0)
			if s.group.RollCall(0); refused {
				s.postf("lock", lockBody, waiter, 0).has(`"held":false`)
			}
			s.post("leader", `{"name":"l"}`).has(`"found":true`, `"token":"2"`)
			s.postf("lease/revoke", `{"lease":%q}`, holder).has("200 ")
			s.group.RollCall(0)
			if s.post("leader", `{"name":"l"}`).has(`"found":false`); refused {
				s.keep(12*time.Second, waiter)
				s.post("leader", `{"name":"l"}`).has(`"found":false`)
			}
		})
	}
}
