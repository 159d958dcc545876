package backup

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/format/golden"
)

func TestGoldenFile(t *testing.T) { golden.Same(t, "backup-"+version, sample(t)) }
