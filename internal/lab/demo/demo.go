// Package demo is `keelhaul-lab demo`, which [Command] returns. It corrupts a real group while
// simulated controllers use it, and prints what happens. Only the faults are scripted: the rest is
// what the replicas report and what the controllers find, checked against the promises.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// patience is the promised time from the last corruption until every replica serves.
const patience = 30 * time.Second

var errBroken = errors.New("a promise was broken")

type options struct {
	binary                string
	replicas, controllers int
	// pause is time to read, before each fault.
	pause time.Duration
	stay  bool
}

// Command returns keelhaul-lab's demo.
func Command() *cobra.Command {
	o := options{replicas: 9, controllers: 100, pause: 6 * time.Second}
	command := &cobra.Command{
		Use:   "demo",
		Short: "Corrupt a group of nine on this machine, and watch it heal",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return run(command.Context(), o, command.OutOrStdout())
		},
	}
	command.Flags().StringVar(&o.binary, "binary", "", "the keelhaul program (default: build it from the working directory)")
	command.Flags().BoolVar(&o.stay, "stay", false, "keep the group and its dashboard running afterwards, until Ctrl-C")
	return command
}

type demo struct {
	options
	screen
	group *cluster.Group
	fleet *fleet
	// told has the events that have been seen.
	told map[string]bool
	// stirred is when a replica last had news, or did not serve.
	stirred time.Time
}

func run(ctx context.Context, o options, out io.Writer) error {
	logs, err := os.MkdirTemp("", "keelhaul-demo-")
	if err != nil {
		return err
	}
	d := &demo{options: o, screen: newScreen(out), told: map[string]bool{}}
	d.say(bold, "Starting %d replicas, each a process with its own files.", o.replicas)
	if d.group, err = cluster.Start(cluster.Options{Binary: o.binary, Replicas: o.replicas, Logs: logs}); err != nil {
		return errors.Join(err, os.RemoveAll(logs))
	}
	if err = d.play(ctx); err == nil && o.stay {
		d.say(plain, "The group runs on at %s until Ctrl-C.", d.dashboard())
		stop := d.fleet.work(ctx)
		<-ctx.Done()
		stop()
	} else if ctx.Err() != nil {
		err = fmt.Errorf("interrupted: %w", ctx.Err())
	}
	if d.fleet != nil {
		d.fleet.close()
	}
	d.group.Close()
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w; the replicas' logs are in %s", err, logs)
	}
	d.say(faint, "The replicas are stopped, and their files deleted.")
	return errors.Join(err, os.RemoveAll(logs))
}

func (d *demo) dashboard() string { return "http://" + d.group.Replica(d.replicas-1).Listen.HTTP + "/" }

func (d *demo) play(ctx context.Context) (err error) {
	if d.fleet, err = newFleet(d.group.Endpoints(), d.controllers); err != nil {
		return err
	}
	if err := d.fleet.everySetpoint(ctx, (*controller).write); err != nil {
		return err
	}
	setpoints := d.controllers * setpointsEach
	d.say(plain, "%d controllers have stored %s setpoints (%s). They go on reading them and\nadding to counters, and check every reply against what was confirmed to them.",
		d.controllers, humanize.Comma(int64(setpoints)), humanize.Bytes(uint64(setpoints*setpointBytes)))
	d.say(plain, "\n  Dashboard: %s", d.paint(bold, d.dashboard()))

	for i, a := range []act{
		{fmt.Sprintf("Corrupt %d of %d, the leader among them", d.replicas/2, d.replicas), d.corruptMinority, false},
		{fmt.Sprintf("Corrupt the memory of all %d", d.replicas), d.scrambleMemory, true},
		{fmt.Sprintf("Corrupt the disks of all %d, most beyond repair", d.replicas), d.corruptMajority, true},
	} {
		d.say(bold, "\n%d. %s", i+1, a.title)
		if err := d.perform(ctx, a); err != nil {
			return err
		}
	}
	d.say(green, "\nEvery promise was kept, with no operator.")
	return nil
}

func (d *demo) perform(ctx context.Context, a act) error {
	stop := d.fleet.work(ctx)
	defer stop()
	before, err := d.calm(ctx)
	if err != nil {
		return err
	}
	earlier := d.fleet.take()
	began := time.Now()
	victims, err := a.strike(slices.IndexFunc(before, leads))
	if err == errNotAllowed {
		d.say(yellow, "  Skipped: %v.", err)
		d.fleet.update(func(t *tally) { t.broken = append(t.broken, earlier.broken...) }) // the next act judges them
		return nil
	} else if err != nil {
		return err
	}
	took, err := d.follow(ctx, began, victims)
	if err != nil {
		return err
	}
	stop()
	during := d.fleet.take()
	if err := d.fleet.readBack(ctx); err != nil {
		return fmt.Errorf("%w: the data could not be read back: %w", errBroken, err)
	}
	after, err := d.agreement(ctx)
	if err != nil {
		return err
	}
	d.say(plain, "  Healed in %.1f s: all %d serve, with the same digest (%.8s).", took.Seconds(), d.replicas, after.Digest)
	d.say(plain, "  Controllers: %s requests answered, %d failed; the longest wait was %.2f s.",
		humanize.Comma(int64(during.answered)), during.failed, during.longest.Seconds())
	if during.unknown > 0 {
		d.say(plain, "  Of those that failed, %d were writes, told that their outcome is unknown.", during.unknown)
	}
	if err := d.announce(ctx, before[0].Epoch); err != nil {
		return err
	}
	return d.judge(after.Epoch != before[0].Epoch && !a.mayReset, earlier, during, d.fleet.take())
}

// announce prints what the group's own records say of the epochs after one.
func (d *demo) announce(ctx context.Context, epoch uint64) error {
	records, now, err := d.fleet.controllers[0].Epochs(ctx)
	if now.Epoch == epoch {
		d.say(plain, "  Still epoch %d, which says that nothing was lost.", epoch)
	}
	for _, r := range records {
		switch {
		case r.Opened.Epoch <= epoch:
		case !r.Lossy:
			d.say(plain, "  Epoch %d announces that nothing was lost.", r.Opened.Epoch)
		case len(r.LostKeys) > 0:
			d.say(yellow, "  Epoch %d announces that writes after index %d may be lost,\n  and keys in %d ranges.", r.Opened.Epoch, r.Previous.Index, len(r.LostKeys))
		default:
			d.say(yellow, "  Epoch %d announces that writes after index %d may be lost.", r.Opened.Epoch, r.Previous.Index)
		}
	}
	return err
}

func (d *demo) judge(needlessReset bool, tallies ...tally) error {
	var lost int
	var broken []string
	for _, t := range tallies {
		lost, broken = lost+t.lost, append(broken, t.broken...)
	}
	if needlessReset {
		broken = append(broken, "the corruption of a minority led to a new epoch")
	}
	switch {
	case len(broken) > 0:
		d.say(red, "  %s", strings.Join(broken[:min(len(broken), 5)], "\n  "))
		return errBroken
	case lost > 0:
		d.say(yellow, "  Read back: %d values were lost, each of them announced. No reply was wrong.", lost)
	default:
		d.say(green, "  Read back: every confirmed write is there. No reply was wrong.")
	}
	return nil
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
