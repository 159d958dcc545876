//go:build controllers

package controllers

import (
	"bytes"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"
)

func (s *scene) needsFork() {
	if s.language == "go" {
		s.Skip("Go cannot fork")
	}
}

func TestAChildNeitherHoldsNorReleasesItsParentsLock(t *testing.T) {
	playWithTLS(t, func(s *scene, c *driver) {
		s.needsFork()
		c.number(c.ask("lock switch 600 try"))
		c.want("fork", "ok")
		c.want("remaining", "0")
		c.hears("lost")
		c.want("put k child fenced", "refused fenced")
		c.want("exit", "ok")
		c.want("put k parent fenced", "ok")
	})
}

func TestAChildHasConnectionsOfItsOwn(t *testing.T) {
	play(t, func(s *scene, c *driver) {
		s.needsFork()
		c.want("get k", "missing")
		inherited := s.network.accepted()
		var shared atomic.Bool
		s.network.passOnly(func(p packet) bool {
			if bytes.Contains(p.bytes, []byte("child")) && p.connection <= inherited {
				shared.Store(true)
			}
			return true
		})
		c.want("fork", "ok")
		c.want("add child 1", "1")
		c.want("exit", "ok")
		if c.want("add parent 1", "1"); shared.Load() {
			s.Error("the child used its parent's connection")
		}
	})
}

func TestAFollowerGoesOnInParentAndChild(t *testing.T) {
	playWithTLS(t, func(s *scene, c *driver) {
		s.needsFork()
		c.want("follow k file", "ok")
		c.hears("value missing")
		c.want("fork", "ok")
		s.put("k", "1")
		c.hears("value 1", "value 1")
		c.want("exit", "ok")
		s.put("k", "2")
		c.hears("value 2")
	})
}

func TestPythonForksAtAwkwardMoments(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"daemon", "callback", "certificates", "read", "write", "ending"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startGroup(t, 1, true)
			program := exec.Command(os.Getenv("BUILT")+"/venv/bin/python", "testdata/forks.py", name)
			program.Env = append(os.Environ(), g.environment("client", g.Endpoints())...)
			if output, err := program.CombinedOutput(); err != nil {
				t.Fatalf("%v\n%s", err, output)
			}
		})
	}
}

// Python 3.10 times the waits of its threads by the wall clock.
func TestALeaseOutlivesAStepOfTheClock(t *testing.T) {
	t.Parallel()
	for _, language := range []string{"python", "python-oldest", "c"} {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			s := &scene{T: t, group: startGroup(t, 1, false), language: language}
			s.network = startNetwork(t, s.Endpoints()[0])
			fast := t.TempDir() + "/fast"
			check(t, os.WriteFile(fast, nil, 0o600))
			c := s.drive(append(s.preloading("clock", s.network.endpoints), "CLOCK_IS_FAST="+fast), patience)
			c.want("lease 10", "ok")
			c.want("put online yes leased", "ok")
			check(t, os.Remove(fast))
			time.Sleep(12 * time.Second)
			c.want("get online", "yes")
			s.network.cut()
			c.hears("lost")
		})
	}
}
