package cli

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
)

func TestCommandsWaitOutAnOverload(t *testing.T) {
	t.Chdir(t.TempDir())
	g := startGroup(t)
	expect(t, "put s/k good", "OK.*")
	var calls atomic.Int64
	g.Set(nativetest.Faults{Instead: backendtest.Overloaded{Backend: g.Backend, Rule: func(backend.Request) error {
		if calls.Add(1) <= 5 { // which is more than a controller's client repeats
			return backend.ErrOverloaded
		}
		return nil
	}}})
	for _, c := range [][2]string{{"backup file", "saved 1 keys.*"}, {"del s/k", "1"}, {"restore file --prefix s/", "created 1 keys.*"}, {"get s/k", "good"}} {
		calls.Store(0)
		expect(t, fmt.Sprint(c[0], " --timeout 1m"), c[1])
	}
}

func TestACommandWhoseTimeIsUpNamesTheOverload(t *testing.T) {
	startGroup(t).Set(nativetest.Faults{Overload: 1})
	expect(t, "get k --timeout 2s", "error: .* it is overloaded: .*\nNothing was changed. Give a longer --timeout .*")
}
