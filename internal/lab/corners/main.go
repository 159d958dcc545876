// Corners times each kind of request through each API, at a usual size and at ten times that, on three
// replicas and on three members of etcd. It checks every answer, and prints a table. Run it by bench/corners.
package main

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"
)

var (
	program = pflag.String("program", "bin/keelhaul", "the build of Keelhaul")
	parent  = pflag.String("dir", os.TempDir(), "where the groups keep their data")
	only    = pflag.String("only", "", "a regular expression for the corners to time")
	runs    = pflag.Int("runs", 3, "how often the two sides take turns, on fresh groups")
	noEtcd  = pflag.Bool("no-etcd", false, "leave etcd out")
)

var columns = []string{"etcd", "gRPC", "Go client", "etcd, JSON", "JSON", "HTTP"}

// table has each run's figure, by row and column.
type table struct {
	rows    []string
	figures map[[2]string][]time.Duration
}

func (t *table) add(row, column string, figure time.Duration) {
	if !slices.Contains(t.rows, row) {
		t.rows = append(t.rows, row)
	}
	cell := [2]string{row, column}
	t.figures[cell] = append(t.figures[cell], figure)
	fmt.Fprintf(os.Stderr, "%s, %s: %v\n", row, column, figure)
}

func (t *table) print() {
	fmt.Printf("| ms: the median run (the worst) | %s |\n|---|%s\n", strings.Join(columns, " | "), strings.Repeat("---|", len(columns)))
	for _, row := range t.rows {
		fmt.Print("| ", row, " |")
		for _, column := range columns {
			if all := t.figures[[2]string{row, column}]; len(all) > 0 {
				fmt.Printf(" %s (%s)", millis(median(all)), millis(slices.Max(all)))
			}
			fmt.Print(" |")
		}
		fmt.Println()
	}
}

func median(all []time.Duration) time.Duration { return slices.Sorted(slices.Values(all))[len(all)/2] }

func millis(d time.Duration) string {
	switch ms := d.Seconds() * 1000; {
	case ms < 1:
		return fmt.Sprintf("%.2f", ms)
	case ms < 10:
		return fmt.Sprintf("%.1f", ms)
	default:
		return fmt.Sprintf("%.0f", ms)
	}
}

func main() {
	pflag.Parse()
	wanted, t := regexp.MustCompile(*only), &table{figures: map[[2]string][]time.Duration{}}
	sides := []func() *side{startKeelhaul, startEtcd}
	if *noEtcd {
		sides = sides[:1]
	}
	for range *runs {
		for _, set := range [][]corner{small, large} {
			set = slices.DeleteFunc(slices.Clone(set), func(c corner) bool { return !wanted.MatchString(c.name) })
			for _, start := range sides {
				if len(set) > 0 {
					start().measure(set, t)
				}
			}
		}
	}
	t.print()
}

func (s *side) measure(set []corner, t *table) {
	defer s.stop()
	for _, c := range set {
		for _, size := range []int{c.usual, 10 * c.usual} {
			for _, w := range s.ways[:min(c.ways, len(s.ways))] {
				c.run(&trial{side: s, way: w.way, report: func(part string, figure time.Duration) {
					t.add(fmt.Sprintf(c.name, size)+part, w.column, figure)
				}}, size)
			}
		}
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

// check panics, so that the groups are stopped on the way out.
func check(err error) {
	if err != nil {
		panic(err)
	}
}

func expect(right bool, what string) {
	if !right {
		panic("a wrong answer: " + what)
	}
}
