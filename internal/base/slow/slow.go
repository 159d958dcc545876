// Package slow marks the tests that go test -short has no time for.
package slow

import (
	"runtime/debug"
	"slices"
	"testing"
)

// Test skips a test under -short, except with the race detector: the gate runs that with -short,
// and these tests with it. A test that is too slow for that too asks [testing.Short] itself.
func Test(t testing.TB) {
	t.Helper()
	build, ok := debug.ReadBuildInfo()
	raced := ok && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	if testing.Short() && !raced {
		t.Skip("too slow for -short")
	}
}
