package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
)

func restoreCommand() *cobra.Command {
	var allowed consent
	var check bool
	var part prefixRestore
	var from source
	var revoked revocations
	command := patient(connected(&cobra.Command{
		Use:   "restore FILE",
		Short: "Replace all that a running group holds, or one prefix, with a backup or a mirror",
		Long: `Check a backup, and replace every key and lease in a running group with it. The
group refuses other requests meanwhile, and then opens a new epoch, above its own
and the backup's. Leases get their whole TTL again. The old keys stay until the
whole backup has arrived, so a restore that fails changes none. It needs full rights.
The endpoints must be of one site. A reserve needs --take-over or --drill, but asks on a terminal.

With --prefix, only the keys that begin with it are put back or deleted. These are
ordinary writes, 100 at a time, so the group serves on, watches see them, and no
epoch opens. Keys with a lease, in the backup or now, are left alone and listed.
It needs only the right to write there. If it is cut short, run it again.

Producers cannot be put back that way, and a counter without them counts wrongly.
So if any producer has changed since the backup, and a key to put back holds a whole
number, nothing is changed unless you give --not-counters.

A group that has keys or leases takes another group's backup only with --from-group.
One that names no group, as --check shows, needs --from-group unnamed.
FILE may be compressed with gzip or encrypted with age, and may be - for standard input.

FILE may also be the directory of a mirror, which is restored at its last cut, or at
the last by --at.

Before any key, the group is given the copy's latest revocations, roles and trust.
If some cannot be read or given, no key is changed.`,
		Example: `  keelhaul restore north.backup --check
  keelhaul restore north.backup --replace
  keelhaul restore north.backup --prefix setpoints/ --dry-run
  keelhaul restore /srv/north --at 10m --identity north.key --replace
  keelhaul restore /srv/north --take-over --endpoints s1:2379,s2:2389,s3:2399`,
		Args: cobra.ExactArgs(1),
	}, func(r *run) error {
		if part.notCounters && part.prefix == "" {
			return errors.New("--not-counters needs --prefix; a whole backup brings its producers with it")
		}
		if part.dryRun && part.prefix == "" {
			return errors.New("--dry-run needs --prefix; for a whole backup, --check says what it holds")
		}
		if err := from.prepare(r.args[0]); err != nil {
			return err
		}
		defer from.close()
		if revoked.dir != "" && !check {
			if err := r.requireSiteOf(revoked.dir); err != nil {
				return err
			}
		}
		if revoked.only {
			return revoked.giveAlone(r, &from)
		}
		verified, err := from.verify(r, !check)
		switch {
		case err != nil:
			return err
		case allowed.mismatch(verified.Summary) != nil:
			return allowed.mismatch(verified.Summary)
		case check:
			return r.print(summaryOf(verified.Summary), "intact: %v", summaryOf(verified.Summary))
		case part.prefix != "":
			withCut := from.nameCut(r)
			return withCut(part.run(r, from.pages, verified, allowed))
		}
		if err := r.admit(verified.Summary, allowed); err != nil {
			return err
		}
		if err := revoked.giveFirst(r, &from, verified); err != nil {
			return err
		}
		withCut := from.nameCut(r)
		return withCut(r.send(from.pages, verified, allowed))
	}))
	from.addFlags(command)
	revoked.addFlags(command)
	command.Flags().BoolVar(&check, "check", false, "only check the file, and say what it holds")
	command.Flags().StringVar(&allowed.group, "from-group", "", "expect a backup of the group with this `id`, which --check prints, though it is another group")
	command.Flags().StringVar(&part.prefix, "prefix", "", "restore only the keys that begin with this")
	command.Flags().BoolVar(&part.dryRun, "dry-run", false, "with --prefix, list what would change, and change nothing")
	command.Flags().BoolVar(&part.notCounters, "not-counters", false, "with --prefix, say that no producer adds to the numbers there, as with setpoints")
	command.Flags().BoolVar(&allowed.drill, "drill", false, drillUsage)
	command.Flags().BoolVar(&allowed.takeOver, "take-over", false, takeOverUsage)
	allowed.addFlags(command)
	command.MarkFlagsMutuallyExclusive("check", "prefix", "revocations-only", "drill", "take-over")
	return command
}

// scratchFile makes a file in $TMPDIR that has no name, and so never outlives the command.
func scratchFile() (*os.File, error) {
	file, err := os.CreateTemp("", "keelhaul-backup")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}

func (c *consent) addFlags(command *cobra.Command) {
	command.Flags().BoolVar(&c.ignoreRoom, "ignore-room", false, ignoreRoomUsage)
	command.Flags().BoolVar(&c.replace, "replace", false, "go ahead even if the group has keys, leases or producers, which are deleted")
}

// consent is what the user has allowed a restore to do.
type consent struct {
	replace, drill, takeOver, ignoreRoom bool
	// group is the one whose backup is expected, if it was named.
	group string
}

// unnamed stands for the group of a backup that names none, and so may be any group's.
const unnamed = "unnamed"

func sourceOf(summary *pb.Summary) string { return cmp.Or(groupName(summary.Group), unnamed) }

// mismatch returns an error if a group was named, and the backup is of another.
func (c consent) mismatch(summary *pb.Summary) error {
	if from := sourceOf(summary); c.group != "" && !strings.HasPrefix(c.group, from) { // A configuration has more digits.
		return fmt.Errorf("the backup is of group %s, and not of %s", from, c.group)
	}
	return nil
}

// stranger returns an error if a backup is not known to be of the group own, and the user has not said whose it is.
func (c consent) stranger(summary *pb.Summary, own uint64) error {
	if from := sourceOf(summary); c.group == "" && from != groupName(own) {
		return fmt.Errorf("the backup is of group %s, but this is group %s", from, groupName(own))
	}
	return nil
}

// takes returns an error if the group is not to be given a backup. It only spares work, and explains:
// the group itself checks that it is empty, in the step that closes it.
func (r *run) takes(summary *pb.Summary, allowed consent) error {
	if err := r.meetSite(); err != nil {
		return err
	}
	response, err := r.state()
	if err != nil {
		return err
	}
	if err := allowed.suitsReserve(response.GetStatus(), summary, r.Group(), r.canAsk()); err != nil {
		return err
	}
	switch state, stranger := response.GetStatus(), allowed.stranger(summary, r.Group()); {
	case state.Keys+state.Leases+state.ProducerBytes > 0 && stranger != nil:
		return fmt.Errorf("%w, whose %d keys and %d leases would be deleted, with any producers\n"+
			"Check the file and --endpoints. If you mean it, give --replace and --from-group %s", stranger, state.Keys, state.Leases, sourceOf(summary))
	case state.Keys+state.Leases > 0 && !allowed.replace:
		return fmt.Errorf("the group has %d keys and %d leases, which would be deleted\n"+
			`Save them with "keelhaul backup", and then add --replace`, state.Keys, state.Leases)
	case state.ProducerBytes > 0 && !allowed.replace:
		return errors.New("the group has producers, which would be forgotten; add --replace if you mean that")
	case state.Reserve && stranger == nil && r.isOutranked(summary):
		return errors.New("the backup is of a later reserve than this one, so its gateways would not come here\n" +
			`Nothing was changed. Make a reserve of that site with "keelhaul init --reserve-for"`)
	case r.earlier && (!allowed.replace || stranger != nil):
		return fmt.Errorf("the group runs an earlier release, which would delete what a client writes just now\n"+
			"Nothing was changed. Upgrade it first. If no client writes to it, give --replace and --from-group %s", sourceOf(summary))
	case summary.DataBytes > state.QuotaBytes:
		return fmt.Errorf(`the group's quota is %s, but this takes %s; raise "quota" first`, size(state.QuotaBytes), size(summary.DataBytes))
	}
	return nil
}

// admit is takes, a look at the disks, and then a person's yes if that is needed.
func (r *run) admit(summary *pb.Summary, allowed consent) error {
	if err := r.takes(summary, allowed); err != nil {
		return err
	}
	if err := r.requireRoom(summary, allowed); err != nil || !r.config.ForReserve || allowed.drill || allowed.takeOver {
		return err
	}
	return r.confirmTakeover()
}

// restore is for pages that come with no revocations.
func (r *run) restore(pages backup.Pages, verified *backup.Verified, allowed consent) error {
	if err := r.admit(verified.Summary, allowed); err != nil {
		return err
	}
	return r.send(pages, verified, allowed)
}

func (r *run) send(pages backup.Pages, verified *backup.Verified, allowed consent) error {
	summary := verified.Summary
	pages = r.withBar("restoring", summary.Keys, pages)
	if allowed.drill {
		return r.drill(summary, verified.Final(pages))
	}
	r.auditEarly(verified.Audited)
	restore := backup.Fill
	if allowed.replace && allowed.stranger(summary, r.Group()) == nil {
		restore = backup.Restore
	}
	lanes, closeLanes := r.lanes()
	defer closeLanes()
	epoch, err := restore(r.ctx, backup.Spread(r.Ask, lanes), summary, verified.Final(pages))
	if errors.Is(err, pb.Error_ERROR_NOT_EMPTY) {
		return fmt.Errorf("nothing was changed, since a client has just written: %w", cmp.Or(r.takes(summary, allowed), err))
	} else if err != nil {
		return err
	}
	opened := client.Stamp{Epoch: epoch.Epoch, Index: epoch.Index}
	if opened.Epoch <= summary.Epoch {
		return fmt.Errorf("restored at %v, which is not above the backup's epoch; restore again before clients connect", opened)
	}
	if r.config.ForReserve {
		defer r.warn(`The reserve has taken over. Run "keelhaul retire" now, or the old site may serve beside it.`)
	}
	if err := r.resumeAudits(verified.Audited); err != nil {
		return fmt.Errorf("restored at %v, but not every prefix is audited as in the backup: %w", opened, err)
	}
	return r.print(struct {
		client.Stamp
		Backup summaryJSON `json:"backup"`
	}{opened, summaryOf(summary)}, "restored %v\nnow at %v", summaryOf(summary), opened)
}

// auditEarly starts a backup's trails while the group is still open, so that they have the first write after the
// restore, even if this command does not live to see it end. What fails here is tried again then, and reported.
func (r *run) auditEarly(audited []*pb.AuditSetRequest) {
	brief := *r
	var cancel context.CancelFunc
	brief.ctx, cancel = context.WithTimeout(r.ctx, strangersWait)
	defer cancel()
	_ = brief.resumeAudits(audited)
}

// lanes returns a way to each endpoint alone. None connects until it is used.
func (r *run) lanes() (lanes []backup.Ask, closeAll func()) {
	var clients []*client.Client
	for _, endpoint := range r.config.Endpoints {
		config := r.config
		config.Endpoints, config.OnlyEndpoints, config.Group = []string{endpoint}, true, groupName(r.Group())
		if one, err := client.New(config); err == nil {
			clients, lanes = append(clients, one), append(lanes, one.Ask)
		}
	}
	return lanes, func() {
		var closing sync.WaitGroup
		for _, one := range clients {
			closing.Go(func() { one.Close() })
		}
		closing.Wait()
	}
}
