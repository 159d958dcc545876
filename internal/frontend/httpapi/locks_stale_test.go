package httpapi

import (
	"testing"
	"time"
)

// These tests are of keys from before an epoch that may have lost writes.

// keep lets time pass, and renews leases of 10 s.
func (s *scene) keep(duration time.Duration, leases ...any) {
	for range duration / time.Second {
		time.Sleep(time.Second)
		for _, lease := range leases {
			s.postf("lease/renew", `{"lease":%q}`, lease).has("200 ")
		}
	}
}

func TestAHolderIsToldNoBeforeItsStaleKeyGoesToTheBack(t *testing.T) {
	play(t, func(s *scene) {
		first, second := s.lease(10), s.lease(10)
		key := s.postf("lock", lockBody, first, 0).has(`"held":true`).fields["key"]
		s.group.RollCall(0)
		s.postf("lock", lockBody, second, 0).has(`"held":false`)
		s.keep(12*time.Second, first, second)
		for _, fenced := range []string{"200 ", "412 "} {
			began := time.Now()
			s.postf("lock", lockBody, second, 0).has(`"held":false`)
			if s.postf("lock", lockBody, first, 5000).has(`"held":false`); time.Since(began) > 0 {
				s.Error("it was told only after", time.Since(began))
			}
			s.postf("lease/renew", `{"lease":%q,"fence":{"key":%q,"token":"2"}}`, first, key).has(fenced)
		}
		s.postf("lock", lockBody, second, 0).has(`"held":true`, `"token":"1003"`)
		s.postf("lock", lockBody, first, 1000).has(`"held":false`)
		s.postf("unlock", `{"name":"l","lease":%q}`, second)
		s.postf("lock", lockBody, first, 0).has(`"held":true`, `"token":"1004"`)
	})
}

// If the disks were old, the silent key holds the lock.
func TestAWaiterThatPollsGoesBehindASilentKeyAfterALoss(t *testing.T) {
	play(t, func(s *scene) {
		first, waiter, silent := s.lease(10), s.lease(10), s.lease(10)
		for _, lease := range []any{first, waiter, silent} {
			s.postf("lock", lockBody, lease, 0).has("200 ")
		}
		s.group.NewEpoch(true)
		s.postf("lease/revoke", `{"lease":%q}`, first)
		for range 15 {
			s.postf("lock", lockBody, waiter, 1000).has(`"held":false`)
			s.keep(time.Second, waiter, silent)
		}
		s.postf("unlock", `{"name":"l","lease":%q}`, silent)
		s.postf("lock", lockBody, waiter, 0).has(`"held":true`, `"token":"1006"`)
	})
}
