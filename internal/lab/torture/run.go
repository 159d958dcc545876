package torture

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// Options describe a run.
type Options struct {
	Scenario string
	Seed     uint64
	// Duration is for how long random faults go on, and Count sizes the
	// scenarios that repeat one injection.
	Duration time.Duration
	Count    int
	// Settle is the least time that the load goes on after the last fault.
	Settle time.Duration
	// Preload is in bytes, and Rate in unrecorded requests a second.
	Preload int64
	Rate    int

	// Group is the group to start, unless there are Endpoints.
	Group     cluster.Options
	Endpoints []string
	// NewEpochs is how many an outside group should open other than by roll call; negative allows any.
	NewEpochs int
	// Etcd says that the Endpoints are etcd's, to test the recorder and the judge.
	Etcd bool

	// Report is the directory for logs and results.
	Report   string
	Progress io.Writer
}

// run is one torture in progress.
type run struct {
	Options
	*recorder
	ctx     context.Context
	group   *cluster.Group
	random  *rand.Rand
	auditor *etcdAPI
	// injections logs every byte that was touched.
	injections io.Writer

	writers, watchers []*actor
	// record is guarded by the recorder's mutex, as are misses and err.
	record Record
	misses int
	err    error
}

// Run tortures a group and returns what it saw. An error means that the run
// itself could not be made, not that the group failed.
func Run(ctx context.Context, options Options) (record *Record, err error) {
	err = RunSeveral(ctx, []Options{options}, func(_ Options, r *Record) { record = r })
	return record, err
}

// RunSeveral makes one run after another on the same group, because a large
// preload takes longer than most scenarios. The first run's options shape the
// group, and its report has the replicas' logs.
func RunSeveral(ctx context.Context, runs []Options, seen func(Options, *Record)) error {
	first := runs[0]
	var plan []scenario
	for _, options := range runs {
		scenario, err := findScenario(options)
		if err = errors.Join(err, os.MkdirAll(options.Report, 0o755)); err != nil {
			return err
		}
		if scenario.givesUp && first.Group.GiveUpAfter == 0 {
			first.Group.GiveUpAfter = 15 * time.Second
		}
		if scenario.precaution {
			first.Group.Settings = fmt.Sprint("old_disks = ", loweredOldDisks(first.Group.Replicas))
		}
		plan, first.Group.Relays = append(plan, scenario), first.Group.Relays || scenario.cuts
	}
	var group *cluster.Group
	if len(first.Endpoints) == 0 {
		var err error
		first.Group.Logs = first.Report
		if group, err = cluster.Start(first.Group); err != nil {
			return err
		}
		defer group.Close()
		first.Endpoints = group.Endpoints()
	}

	preload := newPreload(freshPrefix(), first.Seed, first.Preload)
	for i, options := range runs {
		options.Group, options.Endpoints = first.Group, first.Endpoints
		r := &run{Options: options, ctx: ctx, group: group, random: rand.New(rand.NewPCG(options.Seed, 0))}
		if err := r.perform(plan[i], &preload); err != nil {
			return err
		}
		seen(options, &r.record)
		if err := errors.Join(r.err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

func freshPrefix() string { return fmt.Sprintf("torture/%06x/", rand.Uint32N(1<<24)) }

func (r *run) perform(scenario scenario, preload *preload) error {
	injections, err := os.Create(filepath.Join(r.Report, "injections.log"))
	if err != nil {
		return err
	}
	defer injections.Close()
	r.injections, r.recorder = injections, &recorder{began: time.Now(), prefix: freshPrefix(), answerers: map[uint64]int{}}
	r.record = Record{Scenario: scenario.name, Seed: r.Seed, Replicas: len(r.Endpoints), ByRollCall: map[uint64]bool{}, GapAfter: map[uint64]int64{}, Expect: Expect{GivesUp: r.Group.GiveUpAfter > 0}}
	if r.auditor, err = r.dialEtcd(r.Etcd, r.Endpoints...); err != nil {
		return err
	}
	defer r.auditor.close()

	if r.group != nil {
		r.record.Group = r.group.ID
	}
	exits := r.exits()
	r.record.Raced = r.group != nil && r.group.Raced()
	if err := r.prepare(preload); err != nil {
		return err
	}
	if r.group != nil {
		if err := r.group.ImposeCaps(); err != nil {
			return err
		}
	}
	if err := r.play(scenario, *preload); err != nil {
		return err
	}
	audit := r.record.Audit
	preload.loaded = audit.Missing+audit.Wrong+audit.Unread == 0
	if exits = r.exits() - exits; exits > 0 {
		r.record.Notes = append(r.record.Notes, fmt.Sprintf("%d times a whole replica ended by itself, and was started again as a service manager would", exits))
	}
	if r.record.Raced {
		races, err := r.group.Races()
		r.must(err)
		r.find("no-races", "the race detector reports nothing", len(races) == 0, "see the logs of %s", cluster.Names(races))
	}
	if r.misses > 0 {
		r.record.Notes = append(r.record.Notes, fmt.Sprintf("%d injections found nothing to damage", r.misses))
	}
	r.locked(func() { r.record.Ops, r.record.Answerers = r.ops, maps.Clone(r.answerers) })
	return nil
}

func (r *run) exits() int {
	if r.group == nil {
		return 0
	}
	return r.group.Exits()
}

func (r *run) play(scenario scenario, preload preload) error {
	load, watches, samplers := newCrew(r.ctx), newCrew(r.ctx), newCrew(r.ctx)
	defer samplers.dismiss()
	defer watches.dismiss()
	defer load.dismiss()
	r.began = time.Now()
	r.say("%s begins at %s", scenario.name, r.began.Format("15:04:05.000"))
	if err := errors.Join(r.startBackground(load, preload), r.startClients(load, watches)); err != nil {
		return err
	}
	r.startSamplers(samplers)
	if err := r.followEpochs(samplers); err != nil {
		return err
	}

	sleep(r.ctx, spreadTime+time.Second)
	scenario.play(r)
	r.say("no more faults")
	r.settle()
	r.record.LoadEnd = r.now()
	load.dismiss()

	r.say("reading everything back")
	r.readBack()
	watches.dismiss()
	r.record.Audit = preload.audit(r.ctx, r.auditor)
	r.record.Audit.Leases = r.leftoverLeases()
	samplers.dismiss()
	r.awaitAgreement()
	return nil
}

func (r *run) say(format string, args ...any) {
	fmt.Fprintf(r.Progress, "%7.1fs  %s\n", r.now().Seconds(), fmt.Sprintf(format, args...))
}

func (r *run) locked(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
}

// must fails the run when a fault could not be applied, so that it cannot pass untested.
func (r *run) must(err error) {
	r.locked(func() { r.err = errors.Join(r.err, err) })
}

func (r *run) prepare(preload *preload) error {
	var first Op
	a := r.actor("first", 0, r.auditor)
	if !await(r.ctx, Patience, func() bool {
		first = a.try(Op{Key: r.prefix}, r.auditor.get)
		return first.answered() && r.allServing()
	}) {
		return fmt.Errorf("the group did not start serving (see %s) %s", r.Report, first.Error)
	}
	r.record.FirstEpoch = first.Epoch
	if preload.loaded {
		return nil
	}
	r.say("preloading %d MiB", r.Preload>>20)
	return preload.load(r.ctx, r.auditor)
}
