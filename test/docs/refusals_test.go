package docs

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

func TestThePageOnRefusalsHasEachReasonWithItsAdvice(t *testing.T) {
	page, err := os.ReadFile("../../docs/REFUSALS.md")
	if err != nil {
		t.Fatal(err)
	}
	for reason := range pb.Refusals {
		if row := fmt.Sprintf("| `%s` | %v |", reason.Label(), reason.Retry()); !strings.Contains(string(page), row) {
			t.Errorf("it lacks the row %q", row)
		}
	}
	if rows := regexp.MustCompile("(?m)^\\| `").FindAll(page, -1); len(rows) != int(pb.Refusals) {
		t.Errorf("it has %d rows for %d reasons", len(rows), pb.Refusals)
	}
}
