//go:build clients

package clients

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/lab/calm"
)

// TestConcurrencyRecipes has a client on each replica contend with the others.
func TestConcurrencyRecipes(t *testing.T) { calm.Attempts(t, concurrencyRecipes) }

func concurrencyRecipes(t *testing.T) {
	const rounds = 10
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	var sessions []*concurrency.Session
	for _, endpoint := range watchCalm(t, startGroup(t).Endpoints()) {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{endpoint}})
		check(t, err)
		defer client.Close()
		session, err := concurrency.NewSession(client)
		check(t, err)
		sessions = append(sessions, session)
	}

	// Each recipe guards a read and a write, which lose a count if two clients interleave.
	count := func(client *clientv3.Client, key string) (int, error) {
		got, err := client.Get(ctx, key)
		if err != nil || len(got.Kvs) == 0 {
			return 0, err
		}
		return strconv.Atoi(string(got.Kvs[0].Value))
	}
	increment := func(client *clientv3.Client, key string) error {
		n, err := count(client, key)
		if err == nil {
			_, err = client.Put(ctx, key, strconv.Itoa(n+1))
		}
		return err
	}
	recipes := map[string]func(s *concurrency.Session, key string) error{
		"mutex": func(s *concurrency.Session, key string) error {
			mutex := concurrency.NewMutex(s, "/mutex")
			if err := mutex.Lock(ctx); err != nil {
				return err
			}
			return cmp.Or(increment(s.Client(), key), mutex.Unlock(ctx))
		},
		"election": func(s *concurrency.Session, key string) error {
			election, name := concurrency.NewElection(s, "/election"), fmt.Sprint(s.Lease())
			if err := election.Campaign(ctx, name); err != nil {
				return err
			}
			if leader, err := election.Leader(ctx); err != nil || string(leader.Kvs[0].Value) != name {
				return fmt.Errorf("%s won, but the leader is %v: %w", name, leader, err)
			}
			return cmp.Or(increment(s.Client(), key), election.Resign(ctx))
		},
		"STM": func(s *concurrency.Session, key string) error {
			_, err := concurrency.NewSTM(s.Client(), func(stm concurrency.STM) error {
				n, _ := strconv.Atoi(stm.Get(key))
				stm.Put(key, strconv.Itoa(n+1))
				return nil
			}, concurrency.WithAbortContext(ctx))
			return err
		},
	}
	for name, recipe := range recipes {
		t.Log(name)
		clients, ended := errgroup.WithContext(ctx)
		for _, session := range sessions {
			clients.Go(func() (err error) {
				for i := 0; i < rounds && err == nil; i++ {
					err = recipe(session, name)
				}
				return err
			})
		}
		// A client that has failed may hold what the others wait for.
		go clients.Wait()
		if <-ended.Done(); context.Cause(ended) != context.Canceled {
			check(t, context.Cause(ended))
		}
		check(t, clients.Wait())
		n, err := count(sessions[0].Client(), name)
		if check(t, err); n != rounds*replicas {
			t.Errorf("%s counted to %d, not %d", name, n, rounds*replicas)
		}
	}
}
