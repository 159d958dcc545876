// Package server runs one replica on real sockets, disks and clocks.
package server

import (
	"context"
	"errors"

	"github.com/keelhaul/keelhaul/internal/config"
)

var errUnwritten = errors.New("the server is not written yet")

// Format writes a new replica's first mark.
func Format(*config.Config) error { return errUnwritten }

// Run serves until ctx ends, and calls progress for as long as it works.
func Run(context.Context, *config.Config, func()) error { return errUnwritten }
