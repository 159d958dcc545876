package security

import (
	"context"
	"errors"
	"testing"

	"github.com/keelhaul/keelhaul/client"
)

// One watch stands for those that are between two tries when another is refused. No replica is left to refuse it too.
func TestEveryWatchOfARevokedClientIsToldOnceOneIs(t *testing.T) {
	g := startGroup(t, 1, true)
	mallory := g.issue("mallory", "--write", "m/")
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	before := must(mallory.own.Put(ctx, "m/x", nil))
	must(mallory.own.Put(ctx, "m/x", nil))
	open, ended, late := make(chan struct{}), make(chan error), make(chan struct{})
	for _, pause := range []func(){func() {}, func() { <-late }} {
		go func() {
			for _, err := range mallory.own.Watch(ctx, client.Prefix("m/"), before.Stamp) {
				if err != nil {
					ended <- err
					return
				}
				open <- struct{}{}
				pause()
			}
		}()
		<-open
	}
	g.cert("revoke", "mallory")
	first := <-ended
	g.Kill(0)
	close(late)
	if second := <-ended; !errors.Is(first, client.ErrRevoked) || !errors.Is(second, client.ErrRevoked) {
		t.Errorf("they end with %v, and %v", first, second)
	}
}
