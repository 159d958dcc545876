//go:build controllers

package controllers

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/client"
)

// setpoints returns the steps that give so many keys a value.
func setpoints(count int, value string) string {
	var steps []string
	for i := range count {
		steps = append(steps, fmt.Sprintf("s/%04d=%s", i, value))
	}
	return strings.Join(steps, ",")
}

// hasAtOneIndex demands that the setpoints are so many, have one value, and were written together.
func (g *group) hasAtOneIndex(count int, value string) {
	g.t.Helper()
	entries := g.do(client.List(client.Prefix("s/"))).Entries
	for _, entry := range entries {
		if string(entry.Value) != value || entry.Modified != entries[0].Modified {
			g.t.Fatalf("%+v is not %q of index %d", entry, value, entries[0].Modified)
		}
	}
	if len(entries) != count {
		g.t.Fatalf("there are %d keys, want %d", len(entries), count)
	}
}

func TestSeveralKeysChangeAtOnce(t *testing.T) {
	playWithTLS(t, func(s *scene, c *driver) {
		c.want("watch w/", "ok")
		c.hears("snapshot")
		c.want("many w/b=%00,w/a=1", "ok")
		c.hears("change w/a=1 w/b=%00")
		c.want("many w/c=3,w/a,w/b@0", "no")
		c.want("many w/c=3,w/a,w/b@"+c.ask("modified w/b"), "ok")
		c.hears("change w/c=3 w/a")
		c.want("many ,", "refused invalid")
		c.want("many w/c=4,w/c", "refused invalid")
		c.want("many "+setpoints(1000, "a")+",w/c", "refused too_large")
		c.want("many "+setpoints(2, strings.Repeat("x", 800<<10)), "refused too_large")
		s.hasAtOneIndex(0, "")

		c.want("lease 600", "ok")
		c.want("many "+setpoints(200, "a")+" leased", "ok")
		s.hasAtOneIndex(200, "a")
		c.want("release", "ok")
		s.hasAtOneIndex(0, "")

		s.keelhaul("cert", "issue", "narrow", "--dir", ".", "--write", "s/")
		narrow := s.connect("narrow", patience)
		narrow.want("many s/0000=a,w/c", "refused denied")
		s.hasAtOneIndex(0, "")
		narrow.want("many "+setpoints(1000, "b"), "ok")
		s.hasAtOneIndex(1000, "b")
	})
}

func TestAThousandKeysChangeOnceAndOnlyUnderTheirLock(t *testing.T) {
	play(t, func(s *scene, c *driver) {
		c.number(c.ask("lock dispatch 600 wait"))
		c.want("many "+setpoints(1000, "a")+" fenced 1", "ok")
		s.hasAtOneIndex(1000, "a")
		c.want("many "+setpoints(1000, "a")+" fenced 1", "ok duplicate")
		c.want("many "+setpoints(1000, "b")+" fenced 1", "refused sequence_reused")

		s.do(client.DeleteAll(client.Prefix("dispatch/")))
		c.want("many "+setpoints(1000, "b")+" fenced 2", "refused fenced")
		s.hasAtOneIndex(1000, "a")
		c.want("sequence", "1")

		// Any API can repeat the write of another.
		c.want("many x=1,y 2", "ok")
		plan := filepath.Join(s.TempDir(), "plan.json")
		check(s.T, os.WriteFile(plan, []byte(`{"y": null, "x": 1}`), 0o600))
		s.put("x", "later")
		s.keelhaul("put-many", plan, "--producer", "rtu", "--sequence", "2")
		c.want("get x", "later")
		s.keelhaul("lock", "dispatch", "--", filepath.Join(built, "keelhaul"), "put-many", plan, "--fenced", "--producer", "rtu", "--sequence", "3")
		c.want("get x", "1")
		c.number(c.ask("lock dispatch 600 wait"))
		c.want("many y,x=1 fenced 3", "ok duplicate")
	})
}
