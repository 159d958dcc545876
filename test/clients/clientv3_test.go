//go:build clients

package clients

import (
	"context"
	"fmt"
	"strconv"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"golang.org/x/sync/errgroup"
)

// TestConcurrencyRecipes has a client on each replica contend with the others.
func TestConcurrencyRecipes(t *testing.T) { eachWay(t, concurrencyRecipes) }

func concurrencyRecipes(t *testing.T, endpoints []string) {
	const rounds = 10
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	var sessions []*concurrency.Session
	for _, endpoint := range endpoints {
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
			defer mutex.Unlock(ctx)
			return increment(s.Client(), key)
		},
		"election": func(s *concurrency.Session, key string) error {
			election, name := concurrency.NewElection(s, "/election"), fmt.Sprint(s.Lease())
			if err := election.Campaign(ctx, name); err != nil {
				return err
			}
			defer election.Resign(ctx)
			if leader, err := election.Leader(ctx); err != nil || string(leader.Kvs[0].Value) != name {
				return fmt.Errorf("%s won, but the leader is %v: %w", name, leader, err)
			}
			return increment(s.Client(), key)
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
		t.Run(name, func(t *testing.T) {
			var clients errgroup.Group
			for _, session := range sessions {
				clients.Go(func() (err error) {
					for i := 0; i < rounds && err == nil; i++ {
						err = recipe(session, name)
					}
					return err
				})
			}
			check(t, clients.Wait())
			if n, err := count(sessions[0].Client(), name); err != nil || n != rounds*len(endpoints) {
				t.Errorf("counted to %d, not %d: %v", n, rounds*len(endpoints), err)
			}
		})
	}
}
