package bench

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
)

// PromptMillis is how long a hasty client waits.
const PromptMillis = 300

// Within counts the answers that took at most so many milliseconds.
func (w Waits) Within(millis int64) (count float64) {
	for micros, n := range w.Buckets {
		if micros <= 1000*millis {
			count += float64(n)
		}
	}
	return count
}

func (w Waits) promptPercent() float64 {
	return 100 * w.Within(PromptMillis) / float64(max(w.Answered+w.Failed, 1))
}

// printPrompt shows what an overload or a stall has left, and nothing if 99% were prompt.
func (r Report) printPrompt(line func(name, format string, arguments ...any)) {
	if r.Offered == 0 || r.Fleet != nil || r.All.promptPercent() >= 99 {
		return
	}
	line("within 300 ms", "%s ops/s, and %.0f%% of renewals", humanize.Comma(int64(r.All.Within(PromptMillis)/r.Seconds)), r.Operations["renew"].promptPercent())
	var seconds []string
	for _, second := range r.Series[:min(len(r.Series), int(r.Seconds))] {
		seconds = append(seconds, fmt.Sprint(int(second.Waits.promptPercent())))
	}
	line("  % by the second", "%s", strings.Join(seconds, " "))
}
