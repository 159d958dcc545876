package backup

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/format/golden"
)

func TestGoldenFile(t *testing.T) { golden.Same(t, "backup-"+version, sample(t)) }
