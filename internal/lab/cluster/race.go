package cluster

import (
	"bytes"
	"debug/buildinfo"
	"os"
	"runtime/debug"
	"slices"
)

func raced(build *debug.BuildInfo) bool {
	return build != nil && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// Raced reports whether the replicas run under the race detector.
func (g *Group) Raced() bool {
	build, _ := buildinfo.ReadFile(g.options.Binary) // it may be a script
	return raced(build)
}

// Races returns the seats in whose logs the race detector has reported anything.
func (g *Group) Races() (seats []int, err error) {
	for i, s := range g.seats {
		log, err := os.ReadFile(s.log.Name())
		if err != nil {
			return nil, err
		}
		if bytes.Contains(log, []byte("WARNING: DATA RACE")) {
			seats = append(seats, i)
		}
	}
	return seats, nil
}
