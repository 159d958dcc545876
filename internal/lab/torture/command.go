package torture

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

// Command returns `keelhaul-lab torture`.
func Command() *cobra.Command {
	var o Options
	var preload int64
	about := `Start a group of real processes, record what clients send and get while it is
hurt, and judge the record against each promise. Exits 0 only if all of them held.

Several scenarios run in turn on one group. NAME:COUNT gives one its own --count.

With --endpoints, record and judge a group that runs elsewhere. Apply its faults
yourself, and undo them within --duration. Endpoints must list every replica.

--disk-mib, --disk-iops, --link-mbit and --round-trip make the hardware slow, after the
preload. With a capped disk, a reboot also drops the replica's page cache.

Built with the race detector (go run -race), it builds the server with it too, and
fails on any report.

Scenarios:
`
	for _, s := range scenarios {
		about += fmt.Sprintf("  %-21s %s\n", s.name, s.about)
	}
	command := &cobra.Command{
		Use:   "torture [SCENARIO...]",
		Short: "Hurt a real group under load, and judge each promise",
		Long:  about,
		RunE: func(command *cobra.Command, args []string) error {
			if len(args) == 0 {
				args = []string{"random"}
			}
			o.Seed, o.Preload, o.Progress = cmp.Or(o.Seed, rand.Uint64N(1e9)), preload<<20, command.ErrOrStderr()
			runs, err := plan(o, args)
			if err != nil {
				return err
			}
			fmt.Fprintf(o.Progress, "seed %d, report in %s\n", o.Seed, runs[0].Report)
			var failures error
			err = RunSeveral(command.Context(), runs, func(o Options, record *Record) {
				if command.Context().Err() == nil {
					failures = errors.Join(failures, record.Save(o.Report), Report(record, o.Report, command.OutOrStdout()))
				}
			})
			return errors.Join(err, failures)
		},
	}
	flags := command.Flags()
	flags.StringVar(&o.Group.Binary, "binary", "", "the keelhaul program (default: build it)")
	flags.IntVar(&o.Group.Replicas, "replicas", 9, "the size of the group")
	flags.StringVar(&o.Group.Parent, "dir", "", "where the group's files go while it runs (default: the temporary directory)")
	flags.DurationVar(&o.Group.GiveUpAfter, "give-up-after", 0, "make the group reset after this long in doubt")
	o.Group.Caps.AddFlags(flags)
	flags.Int64Var(&preload, "preload", 64, "MiB of records to load first and audit last")
	flags.IntVar(&o.Rate, "rate", 0, "requests a second of background load, besides the recorded clients")
	flags.DurationVar(&o.Duration, "duration", time.Minute, "for how long random or outside faults go on")
	flags.DurationVar(&o.Settle, "settle", Patience+3*time.Second, "the least time that load goes on after the last fault")
	flags.IntVar(&o.Count, "count", 0, "see the scenario")
	flags.Uint64Var(&o.Seed, "seed", 0, "fixes the faults and the data, though not the timing (default random)")
	flags.StringVar(&o.Report, "report", "", "the directory for the report (default: a new temporary one)")
	flags.StringSliceVar(&o.Endpoints, "endpoints", nil, "host:port of each replica of a group that is already running")
	flags.IntVar(&o.NewEpochs, "new-epochs", 0, "with --endpoints: how many new epochs there must be besides those of roll calls, or -1 for any")
	flags.BoolVar(&o.Etcd, "etcd", false, "with --endpoints: the group is etcd, which has no epochs and only its own API")
	for _, name := range []string{"disk-mib", "disk-iops", "link-mbit", "round-trip"} {
		command.MarkFlagsMutuallyExclusive("endpoints", name)
	}
	return command
}

// plan gives each of several scenarios its own seed, and its own part of the report.
func plan(o Options, scenarios []string) (runs []Options, err error) {
	if o.Report == "" {
		if o.Report, err = os.MkdirTemp("", "torture-"); err != nil {
			return nil, err
		}
	}
	for i, scenario := range scenarios {
		run := o
		name, count, counted := strings.Cut(scenario, ":")
		if run.Scenario, run.Seed = name, o.Seed+uint64(i); counted {
			if run.Count, err = strconv.Atoi(count); err != nil {
				return nil, fmt.Errorf("the count in %q: %w", scenario, err)
			}
		}
		if len(scenarios) > 1 {
			run.Report = filepath.Join(o.Report, fmt.Sprint(i+1, "-", name))
		}
		runs = append(runs, run)
	}
	return runs, nil
}

// JudgeCommand returns `keelhaul-lab judge`.
func JudgeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "judge REPORT",
		Short: "Judge again the record in a torture's report directory",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			record, err := Load(args[0])
			if err != nil {
				return err
			}
			return Report(record, args[0], command.OutOrStdout())
		},
	}
}
