package members

import (
	"testing"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// The last words are signed under a later manifest than the founders were installed with, and two are newcomers'.
func TestAGrownGroupOutlivesAWarnedBlackoutAndRemovesTheDead(t *testing.T) {
	g := start(t, cluster.Options{Replicas: 3})
	g.add(3)
	g.add(4)
	must(g.client(g.voters...).Do(t.Context(), client.Put("feeder/7", nil)))
	var restarts []func()
	for _, seat := range g.voters {
		restarts = append(restarts, g.ShutDown(seat))
	}
	for _, restart := range restarts[1:] {
		restart()
	}
	g.await(1, cluster.Serving)
	g.member("remove r1")
	g.drop(0)
	g.settle()
	c := g.client(g.voters...)
	epochs, _, err := c.Epochs(t.Context())
	if !must(c.Do(t.Context(), client.Get("feeder/7"))).Found() || len(epochs) != 1 || !epochs[0].RollCall {
		t.Errorf("the key is lost, or the epochs are wrong: %+v, %v", epochs, err)
	}
}
