package replica

import "testing"

func TestNewGroupIsSettlingUntilItHasItsQuota(t *testing.T) {
	a := newAlone(t)
	defer a.Close()
	a.config.Settings.QuotaBytes = 1 << 20
	for range 100 {
		if a.run(1); a.View().Accepting && !a.View().Settling {
			if _, group, agreed := a.stateMachine.kv.Propose(0, a.config.Settings); !agreed {
				t.Fatalf("it takes requests with %+v", group)
			}
			return
		}
	}
	t.Fatal("it never settles")
}
