package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"
)

func TestAudit(t *testing.T) {
	g := startGroup(t)
	expect(t, "audit s/7", "error: the keys are not within one audited prefix.*audit enable.*")
	expect(t, "audit enable s/ --keep 1h --max-size 2MiB", "OK.*")
	expect(t, "audit enable s/ --keep 2h", "OK.*")
	expect(t, "audit enable s/7", "error: .*none within another.*")
	expect(t, "audit list", `s/\tenabled\tkeeps 2h0m0s\t\d+ B of 2.0 MiB`)
	expect(t, "put s/\x1b[2J one\ntwo", "OK.*")
	expect(t, "put s/7 "+strings.Repeat("v", 2000), "OK.*")
	g.NewEpoch(true)
	expect(t, "audit disable s/", "OK.*")
	const who = `\S+\t-\t\S+\t`
	expect(t, "audit s/ --prefix --since 1h", strings.Join([]string{
		`incomplete until \S+: the prefix was not audited`, who + "enable", who + "enable",
		who + `put\t"s/\\x1b\[2J"\tnone -> "one\\ntwo"`, who + `put\ts/7\tnone -> "v{1000}v{24}"... \(2000 bytes\)`,
		`incomplete between \S+ and \S+: epoch 2 lost data, or restored a backup`, who + "disable", `incomplete since \S+: the prefix was not audited`,
	}, "\n"))
	expect(t, "audit s/7 --until 1h --json", `{"kind":"unaudited","epoch":1,"index":1,"earliest":"1970-01-01T00:00:00.000Z","latest":"\S+Z","incomplete":true}`)
	expect(t, "audit s/7 --since yesterday", `error: "yesterday" is not a time; write .*`)
	expect(t, "audit s/7 --since 1h --until 2h", "error: --until must be after --since")
	expect(t, "audit disable s/ --erase", "OK.*")
	expect(t, "audit list", "")
}

func TestTimesOfAQuestion(t *testing.T) {
	now := time.Date(2027, 1, 8, 3, 20, 0, 0, time.FixedZone("", 3600))
	for _, c := range [][3]string{
		{"03:00", "03:30", "08 03:00:00 08 03:30:00"},
		{"3:30", "4:00:05", "07 03:30:00 07 04:00:05"},
		{"23:50", "00:10", "07 23:50:00 08 00:10:00"},
		{"2027-01-02", "03:30", "02 00:00:00 02 03:30:00"},
		{"2027-01-02 03:00", "2027-01-02T03:00:00Z", "02 03:00:00 02 04:00:00"},
		{"90m", "-1h", "08 01:50:00 08 02:20:00"},
	} {
		from, to, err := parseWindow(c[0], c[1], now)
		text := func(millis int64) string { return time.UnixMilli(millis).In(now.Location()).Format("02 15:04:05") }
		if got := text(from) + " " + text(to); err != nil || got != c[2] {
			t.Errorf("%q: %s, %v", c, got, err)
		}
	}
}

func TestALocalTimeThatIsRepeatedOrSkippedIsRefused(t *testing.T) {
	berlin, err := time.LoadLocation("Europe/Berlin")
	if err != nil {
		t.Fatal(err)
	}
	now := time.Date(2026, 10, 25, 12, 0, 0, 0, berlin)
	for text, want := range map[string]string{
		"2026-10-25 02:30": "2026-10-25T00:30:00.000Z for the first, or 2026-10-25T01:30:00.000Z", "02:30": "twice", "2026-03-29 02:30": "skipped",
		"2026-10-25 03:00": "<nil>", "01:59": "<nil>", "2026-10-25T02:30:00+02:00": "<nil>", "2026-10-25": "<nil>",
	} {
		if _, err := parseTime(text, now, now.AddDate(0, 0, -1)); !strings.Contains(fmt.Sprint(err), want) {
			t.Error(text, err)
		}
	}
}
