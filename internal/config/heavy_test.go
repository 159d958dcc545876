//go:build heavy

package config

import (
	"runtime/debug"
	"testing"
)

// The live heap is tiny, so at the usual setting the collector would run all the time.
func init() { debug.SetGCPercent(2000) }

func TestAllFlippedBits(t *testing.T)          { flippedBitsAreSurvived(t, 1) }
func TestAllFlipsAfterAnEdit(t *testing.T)     { inShards(t, 1, editAndFlip) }
func TestManyFlipsOfAForeignDisk(t *testing.T) { inShards(t, 7, foreignDisk) }
func TestManyScatteredFlips(t *testing.T)      { scatteredFlipsDoNotPass(t, 100_000) }
