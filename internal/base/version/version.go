// Package version identifies the build of the running program.
package version

import (
	"fmt"
	"runtime"
	"runtime/debug"
)

// String returns the release, the Go version and the platform, as "keelhaul version" prints them.
func String() string {
	release := "(devel)"
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		release = info.Main.Version
	}
	return fmt.Sprintf("%s %s %s/%s", release, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
