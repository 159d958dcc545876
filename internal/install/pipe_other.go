//go:build !linux

package install

import "os"

// pipeState cannot tell here what waits in a pipe.
func pipeState(*os.File) (unread int, abandoned bool) { return 0, false }
