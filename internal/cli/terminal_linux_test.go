package cli

import (
	"bufio"
	"encoding/json"
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestAValueIsTextOnATerminalAndExactInAPipe(t *testing.T) {
	startGroup(t)
	screen, terminal := openTerminal(t)
	lines := bufio.NewReader(screen)
	onTerminal := func(args ...string) string {
		root := &cobra.Command{Use: "keelhaul"}
		root.AddCommand(Commands()...)
		root.SetArgs(args)
		root.SetOut(terminal)
		if err := root.ExecuteContext(t.Context()); err != nil {
			t.Fatal(err)
		}
		io.WriteString(terminal, "\x00")
		shown, err := lines.ReadString(0)
		if err != nil {
			t.Fatal(err)
		}
		return strings.TrimSuffix(strings.ReplaceAll(shown, "\r\n", "\n"), "\n\x00")
	}
	for value, shown := range map[string]string{
		"open\x1b[2K\rclosed":    `"open\x1b[2K\rclosed"`,
		"open\u009b2K\u202e\x7f": `"open\u009b2K\u202e\x7f"`,
		"tag\U000e0001":          `"tag\U000e0001"`,
		"{\n\t\"Süd\": 50\n}":    "{\n\t\"Süd\": 50\n}",
		`"50"`:                   `"50"`,
	} {
		keelhaul(t.Context(), "put", "k", value)
		if got := onTerminal("get", "k"); got != shown {
			t.Errorf("a terminal gets %q for %q", got, value)
		}
		if got := keelhaul(t.Context(), "get", "k"); got != value+"\n" {
			t.Errorf("a pipe gets %q for %q", got, value)
		}
		var entry struct{ Value string }
		line := onTerminal("get", "k", "--json")
		if err := json.Unmarshal([]byte(line), &entry); err != nil || entry.Value != value || strings.ContainsAny(line, "\x1b\x7f\u009b\u202e\U000e0001") {
			t.Errorf("the JSON of %q is %q: %v", value, line, err)
		}
	}
}
