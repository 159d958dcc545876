package client

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
)

func TestOnlyAHoldThatHadEndedFailsItsFenceAfterARestore(t *testing.T) {
	for _, ends := range []bool{false, true} {
		simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
			c := connect(t, g)
			l := lock(t, c, LockOptions{TTL: time.Minute})
			summary, file := backUp(t, c)
			if ends {
				do(t, c, Delete(l.Key()))
			}
			for range 2 {
				restore(t, c, g, summary, bytes.NewBuffer(file.Bytes()))
				leader, err := c.Leader(t.Context(), "lock")
				if passes := do(t, c, If(Fence(l.Key(), l.Token()))).Succeeded; err != nil || passes == ends || leader.Found == ends {
					t.Errorf("with its end being %v, its fence gives %v, and the leader is %v, %v", ends, passes, leader, err)
				}
			}
		})
	}
}

func TestAHoldOutlivesARestoreIntoAnotherGroup(t *testing.T) {
	var fence Condition
	var summary *pb.Summary
	var file *bytes.Buffer
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		c := connect(t, g)
		l := lock(t, c, LockOptions{TTL: time.Minute})
		fence = Fence(l.Key(), l.Token())
		summary, file = backUp(t, c)
	})
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		c := connect(t, g)
		if restore(t, c, g, summary, file); !do(t, c, If(fence)).Succeeded {
			t.Error("its fence fails")
		}
	})
}

// A mirror has a key as it was last written, and a win writes none.
func TestAHolderThatOnceWaitedIsNamedAfterARestoreThatLacksItsWin(t *testing.T) {
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		c, won := connect(t, g), make(chan *Lock, 1)
		first := lock(t, c, LockOptions{})
		go func() {
			l, _ := c.Lock(t.Context(), "lock", LockOptions{})
			won <- l
		}()
		time.Sleep(time.Second)
		front := pb.QueueFront([]byte("lock"))
		front.QueuedAt, front.SortOrder = true, pb.SortOrder_SORT_ORDER_DESCEND
		joined, err := c.Ask(t.Context(), &pb.Request{Op: &pb.Request_Range{Range: front}})
		if err = errors.Join(err, first.Unlock(t.Context())); err != nil {
			t.Fatal(err)
		}
		held, file := await(t, won), new(bytes.Buffer)
		summary, err := backup.Write(file, backup.Take(t.Context(), func(ctx context.Context, r *pb.Request) (*pb.Response, error) {
			response, err := c.Ask(ctx, r)
			for _, kv := range response.GetBackup().GetPage().GetKvs() {
				kv.QueuedAt = joined.GetRange().Kvs[0].QueuedAt
			}
			return response, err
		}))
		if err != nil {
			t.Fatal(err)
		}
		restore(t, c, g, summary, file)
		g.NewEpoch(true)
		if leader, err := c.Leader(t.Context(), "lock"); err != nil || leader.Token != held.Token() {
			t.Error(leader, err)
		}
	})
}
