// Package worker has what a replica's worker process and a gateway's share: the checks that find corruption
// which only a new process can cure, the pacing of the garbage collector, and the HTTP port.
package worker

import "github.com/keelhaul/keelhaul/internal/base/corrupt"

// ErrDamaged ends a worker that has found such corruption.
var ErrDamaged = corrupt.MemoryError("the memory is damaged")
