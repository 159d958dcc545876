package backup

import (
	"bytes"
	"os"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/format/golden"
)

func TestGoldenFile(t *testing.T) { golden.Same(t, "backup-"+version, sample(t)) }

func TestAFileOfTheEarlierVersionHasTheSamePages(t *testing.T) {
	earlier, err := os.ReadFile("testdata/backup-" + earlierVersion)
	if err != nil {
		t.Fatal(err)
	}
	var again bytes.Buffer
	if _, err := Write(&again, Read(bytes.NewReader(earlier))); err != nil || !bytes.Equal(again.Bytes(), sample(t)) {
		t.Errorf("written anew, it is %q, %v", again.Bytes(), err)
	}
}
