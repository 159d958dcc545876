package replica

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// It cannot be told from a volume that is late, and that has the last copy of a write.
func TestKnownBugALinkThatLeadsNowhereNeedsAMajorityOrAnOperator(t *testing.T) {
	link := filepath.Join(t.TempDir(), "log")
	must(0, os.Symlink(link+".volume/log", link))
	var r rescuer
	log := disk.OS(link)
	for range 30 * second {
		_, err := log.List()
		r.note(err)
		r.tick(&Config{MarkName: "mark"}, func(any) {}, log)
	}
	_, err := log.List()
	knownbug.Shows(t, knownbug.Only(t, err, "the link leads nowhere"))
}
