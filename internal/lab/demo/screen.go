package demo

import (
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/server"
)

// The terminal's own colours, so that they suit its background.
const plain, bold, faint, red, green, yellow = "0", "1", "2", "31", "32", "33"

// screen prints lines that stay, and on a terminal one below them that changes.
type screen struct {
	out            io.Writer
	live, coloured bool
}

func newScreen(out io.Writer) screen {
	s := screen{out: out}
	if file, ok := out.(*os.File); ok {
		info, err := file.Stat()
		s.live = err == nil && info.Mode()&os.ModeCharDevice != 0 && os.Getenv("TERM") != "dumb"
	}
	s.coloured = s.live && os.Getenv("NO_COLOR") == ""
	return s
}

func (s screen) paint(colour, text string) string {
	if !s.coloured {
		return text
	}
	return "\x1b[" + colour + "m" + text + "\x1b[0m"
}

func (s screen) status(text string) {
	if s.live {
		fmt.Fprint(s.out, "\r\x1b[K", text)
	}
}

func (s screen) say(colour, format string, args ...any) {
	s.status("")
	fmt.Fprintln(s.out, s.paint(colour, fmt.Sprintf(format, args...)))
}

// standing shows each replica by its colour and a sign.
func (s screen) standing(statuses []server.Status, answered int) {
	line := "  "
	for seat, status := range statuses {
		colour, sign := yellow, "~"
		switch {
		case status.State == "":
			colour, sign = red, "x"
		case status.State == cluster.Serving && status.Leader == status.Name:
			colour, sign = green, "*"
		case status.State == cluster.Serving:
			colour, sign = green, " "
		}
		line += s.paint(colour, cluster.Name(seat)+sign) + " "
	}
	s.status(line + s.paint(faint, fmt.Sprintf(" %d requests answered ", answered)))
}

// news is one event, as told by one replica or by several.
type news struct {
	server.Event
	seats []int
}

// tell prints events in the replicas' own words, those of a kind on one line.
func (s screen) tell(all []news, since time.Time, replicas int) {
	slices.SortStableFunc(all, func(a, b news) int { return a.Time.Compare(b.Time) })
	var lines []news
	for _, n := range all {
		i := slices.IndexFunc(lines, func(line news) bool { return line.Kind == n.Kind })
		if i < 0 {
			lines = append(lines, n)
		} else if line := &lines[i]; !slices.Contains(line.seats, n.seats[0]) {
			line.seats = append(line.seats, n.seats...)
		}
	}
	for _, line := range lines {
		colour := plain
		switch {
		case line.Warning:
			colour = yellow
		case line.Kind == cluster.Serving:
			colour = green
		case line.Kind == "started":
			line.Text = "its process was started again"
		}
		s.say(plain, "  %s  %s: %s", s.paint(faint, fmt.Sprintf("%4.1f s", line.Time.Sub(since).Seconds())), names(line.seats, replicas), s.paint(colour, line.Text))
	}
}

func names(seats []int, replicas int) string {
	if len(seats) == replicas {
		return fmt.Sprint("all ", replicas)
	}
	return cluster.Names(seats)
}
