package client

import (
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
)

func TestKnownBugAHolderLearnsLateThatItsKeyWasDeleted(t *testing.T) {
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		first, rival := lock(t, connect(t, g, over(g, link{delay: 100 * time.Millisecond})), LockOptions{}), connect(t, g)
		time.Sleep(2 * time.Second)
		do(t, rival, Delete(first.key))
		var wrong error
		if lock(t, rival, LockOptions{}); first.Err() == nil {
			wrong = errors.New("the lock has two holders")
		}
		knownbug.Shows(t, wrong)
	})
}

func TestKnownBugAClientWhoseFirstAnswerWasSlowStaysAtASlowHome(t *testing.T) {
	simulate(t, 3, func(t *testing.T, g *nativetest.Group) {
		c := connect(t, g)
		g.Set(faults{Delay: 120 * time.Millisecond})
		do(t, c, Get("k"))
		g.Set(faults{})
		slow := ranked(c, g)[0]
		slow.Set(faults{Delay: 300 * time.Millisecond})
		for range 100 {
			do(t, c, Get("k"))
		}
		var wrong error
		if ranked(c, g)[0] == slow {
			wrong = errors.New("after 30 s it is still at the one replica that takes 300 ms")
		}
		knownbug.Shows(t, wrong)
	})
}

func TestKnownBugANewClientThatIsNotGivenItsGroupCanJoinAStranger(t *testing.T) {
	simulate(t, 3, func(t *testing.T, ours *nativetest.Group) {
		c, theirs := connectWithAStranger(t, ours, "")
		ours.Set(faults{Paused: true})
		do(t, c, Get("k"))
		ours.Set(faults{})
		var wrong error
		if c.Group() == theirs.Group().ID {
			wrong = errors.New("it has joined the group that has one endpoint of four")
		}
		knownbug.Shows(t, wrong)
	})
}
