package rig

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"
)

// A window is one measurement. A run may make several of its group, which then has to be loaded only once.
type window struct {
	// Name is what reports call it.
	Name, Scenario   string
	Mix              string
	Rate             float64
	WarmUp, Duration time.Duration
	BenchFlags       []string
}

// bind takes what the window has for the defaults.
func (w *window) bind(f *pflag.FlagSet) {
	f.StringVar(&w.Mix, "mix", w.Mix, "grid, writes or reads")
	f.Float64Var(&w.Rate, "rate", w.Rate, "operations offered each second")
	f.DurationVar(&w.WarmUp, "warm-up", w.WarmUp, "load under the caps that is checked but not measured")
	f.DurationVar(&w.Duration, "duration", w.Duration, "how long to measure")
}

// changed returns the window that a value of --then makes of this one.
func (w window) changed(words string) (window, error) {
	f := pflag.NewFlagSet("", pflag.ContinueOnError)
	f.SetOutput(io.Discard)
	w.bind(f)
	if err := f.Parse(strings.Fields(words)); err != nil {
		return w, err
	}
	names := f.Args()
	if dash := f.ArgsLenAtDash(); dash >= 0 {
		names, w.BenchFlags = names[:dash], slices.Concat(w.BenchFlags, names[dash:])
	}
	if w.Name = words; len(names) > 0 {
		w.Scenario = strings.Join(names, " ")
		if s, known := findScenario(w.Scenario); !known || s.adjust != nil {
			return w, fmt.Errorf("%q is no scenario that can follow another", w.Scenario)
		}
	}
	return w, w.validate()
}

func (w window) validate() error {
	if w.Duration < time.Second {
		return errors.New("--duration is at least 1s")
	}
	return nil
}
