//go:build controllers

package controllers

import (
	"path/filepath"
	"testing"

	"github.com/keelhaul/keelhaul/client"
)

func TestAnybodyCanAskWhoLeadsAndWatchThat(t *testing.T) {
	playWithTLS(t, func(s *scene, first *driver) {
		s.keelhaul("cert", "issue", "onlooker", "--dir", ".", "--read", "dispatch/")
		onlooker, second := s.connect("onlooker", patience), s.connect("client", patience)
		onlooker.want("leader dispatch", "none")
		onlooker.want("leader other", "refused denied")
		onlooker.want("observe other", "ok")
		onlooker.hears("refused denied")
		onlooker.want("observe dispatch", "ok")
		onlooker.hears("leader none")

		north := first.ask("lead dispatch 600 north%00%FF") + " north%00%FF"
		onlooker.hears("leader " + north)
		second.begin("lead dispatch 600 south")
		await(s.T, "a waiter", func() bool { return s.do(client.Count(client.Prefix("dispatch/"))).Count == 2 })
		onlooker.want("leader dispatch", north)

		s.network.mend()
		first.want("release", "ok")
		onlooker.hears("leader " + second.next("= ") + " south")
		second.want("release", "ok")
		onlooker.hears("leader none")

		first.number(first.ask("lead dispatch/inner 600 another-lock"))
		onlooker.want("leader dispatch", "none")
		first.want("release", "ok")
		s.keelhaul("lock", "dispatch", "--value", "shell", "--", "sh", "-c", `"$0" leader dispatch | grep shell`, filepath.Join(built, "keelhaul"))
	})
}

// No key changes when the wait ends, so a watch of the queue alone would never tell.
func TestNobodyLeadsWhileTheNextHolderWaitsOutALoss(t *testing.T) {
	play(t, func(s *scene, c *driver) {
		backup := filepath.Join(s.TempDir(), "backup")
		s.put("k", "v")
		s.keelhaul("backup", backup)
		s.keelhaul("restore", backup, "--replace")
		c.want("observe dispatch", "ok")
		c.hears("leader none")

		patient := s.connect("client", patience)
		s.put("patient/ahead", "") // During the wait, a key joins only behind another.
		patient.begin("lead patient 600 waits")
		await(s.T, "a waiter", func() bool { return s.do(client.Count(client.Prefix("patient/"))).Count == 2 })
		s.do(client.Delete("patient/ahead"))
		c.want("leader patient", "none")
		patient.kill()

		c.hears("leader " + s.connect("client", patience).ask("lead dispatch 5 north") + " north")
	})
}
