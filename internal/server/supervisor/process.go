package supervisor

import "path/filepath"

// Process is a process on this machine, which may be a replica's.
type Process struct {
	ID        int
	Arguments []string
	// Dir is its directory in /proc, which belongs to its user.
	Dir string
}

// Resolve returns a path that leads to the file which the process knows by another.
func (p Process) Resolve(path string) string {
	if filepath.IsAbs(path) {
		return p.Dir + "/root" + path
	}
	return p.Dir + "/cwd/" + path
}
