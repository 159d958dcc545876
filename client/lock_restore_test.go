package client

import (
	"bytes"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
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
