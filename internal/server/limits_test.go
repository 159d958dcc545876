package server

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/keelhaul/keelhaul/client"
)

func (m *member) awaitQuota(want int64) {
	m.t.Helper()
	c := m.etcd()
	eventually(m.t, func(ctx context.Context) error {
		status, err := c.Status(ctx, m.Listen.Client)
		if err == nil && status.DbSizeQuota != want {
			err = fmt.Errorf("the quota is %d, want %d", status.DbSizeQuota, want)
		}
		return err
	})
}

func TestRaisedQuotaDoesNotRewriteThePast(t *testing.T) {
	group := newGroup(t, 3)
	for _, m := range group {
		m.Quota = 1 << 10
	}
	start(group...)
	group[0].awaitQuota(1 << 10)
	large := string(make([]byte, 2<<10))
	if _, err := group[0].native().Put(t.Context(), "refused", []byte(large)); !errors.Is(err, client.ErrNoSpace) {
		t.Fatal(err)
	}
	written := group[0].put("small", "kept")

	stop(group...)
	group[0].Quota, group[1].Quota = 1<<20, 1<<20 // and the third is forgotten
	start(group...)
	group[0].reads("small", "kept", written)
	group[2].awaitQuota(1 << 20)
	group[2].reads("large", large, group[2].put("large", large))
	agree(t, group...)
}

// Together the replies are more than an entry or a tick may have.
func TestCrowdOfWideRequestsIsServedInTurn(t *testing.T) {
	skipFlood(t)
	const crowd, size = 100, 1 << 20
	group := startGroup(t, 3)
	group[0].put("wide", string(make([]byte, size)))
	theirs := group[1].etcd()
	// One session could not remember all these replies, and would say so to a retry.
	var sessions [crowd / 4]*client.Client
	for i := range sessions {
		sessions[i] = group[0].native()
	}
	var running sync.WaitGroup
	for i := range crowd {
		ours := sessions[i%len(sessions)]
		running.Go(func() {
			if _, err := ours.Do(t.Context(), client.If().Then(client.Add("count", 1), client.Get("wide"))); err != nil {
				t.Error(err)
			}
		})
		running.Go(func() {
			if got, err := theirs.Get(t.Context(), "wide"); err != nil || len(got.Kvs[0].Value) != size {
				t.Error(err)
			}
		})
	}
	running.Wait()
	if got, err := theirs.Get(t.Context(), "count"); err != nil || string(got.Kvs[0].Value) != fmt.Sprint(crowd) {
		t.Fatal(got, err)
	}
}

// One session may forget some of such a crowd, but must say so and apply none twice.
func TestCrowdInOneSessionIsAppliedAtMostOnce(t *testing.T) {
	skipFlood(t)
	const crowd, size = 100, 1 << 20
	group := startGroup(t, 3)
	group[0].put("wide", string(make([]byte, size)))
	ours, outcomes := group[0].native(), make([]error, crowd)
	var running sync.WaitGroup
	for i := range crowd {
		running.Go(func() {
			_, outcomes[i] = ours.Do(t.Context(), client.If().Then(client.Add(fmt.Sprint("count/", i), 1), client.Get("wide")))
		})
	}
	running.Wait()
	theirs := group[1].etcd()
	for i, outcome := range outcomes {
		got, err := theirs.Get(t.Context(), fmt.Sprint("count/", i))
		if err != nil {
			t.Fatal(err)
		}
		_, unknown := errors.AsType[*client.UnknownOutcomeError](outcome)
		once := len(got.Kvs) == 1 && string(got.Kvs[0].Value) == "1"
		if outcome != nil && !unknown || !once && (!unknown || len(got.Kvs) > 0) {
			t.Errorf("write %d ended with %v, and left %v", i, outcome, got.Kvs)
		}
	}
}

// skipFlood spares the short run, which is the race detector's. It makes copying
// megabytes so slow that no entry of a flood is applied before its requests expire.
func skipFlood(t *testing.T) {
	if testing.Short() {
		t.Skip("a flood of large requests")
	}
}

func TestNewGroupAnswersNothingBeforeItHasItsQuota(t *testing.T) {
	group := newGroup(t, 3)
	for _, m := range group {
		m.Quota = 1 << 20
	}
	start(group...)
	etcd := group[0].etcd()
	eventually(t, func(ctx context.Context) error {
		status, err := etcd.Status(ctx, group[0].Listen.Client)
		if err == nil && status.DbSizeQuota != 1<<20 {
			t.Errorf("its first answer has the quota %d", status.DbSizeQuota)
		}
		return err
	})
}
