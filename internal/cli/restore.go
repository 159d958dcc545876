package cli

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
)

func restoreCommand() *cobra.Command {
	var replace, check bool
	command := patient(connected(&cobra.Command{
		Use:   "restore FILE",
		Short: "Replace all that a running group holds with a backup",
		Long: `Check a backup, and replace every key and lease in a running group with it. The
group refuses other requests meanwhile, and then opens a new epoch, above its own
and the backup's. Leases get their whole TTL again. The old keys stay until the
whole backup has arrived, so a restore that fails changes none. It needs full rights.`,
		Example: `  keelhaul restore north.backup --check
  keelhaul restore north.backup --replace`,
		Args: cobra.ExactArgs(1),
	}, func(r *run) error {
		file, err := os.Open(r.args[0])
		if err != nil {
			return err
		}
		defer file.Close()
		var content io.Reader = file
		if _, err := file.Seek(0, io.SeekStart); err != nil && !check {
			// A pipe can be read only once.
			if file, err = scratchFile(); err != nil {
				return err
			}
			defer file.Close()
			content = io.TeeReader(content, file)
		}
		verified, err := backup.Verify(content)
		switch {
		case err != nil:
			return fmt.Errorf("%s: %w", r.args[0], err)
		case check:
			return r.print(summaryOf(verified.Summary), "intact: %v", summaryOf(verified.Summary))
		}
		return r.restore(file, verified, replace)
	}))
	command.Flags().BoolVar(&check, "check", false, "only check the file, and say what it holds")
	addReplaceFlag(command, &replace)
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

func addReplaceFlag(command *cobra.Command, replace *bool) {
	command.Flags().BoolVar(replace, "replace", false, "go ahead even if the group has keys or leases, which are deleted")
}

// takes returns an error if the group is not to be given a backup.
func (r *run) takes(summary *pb.Summary, replace bool) error {
	response, err := r.state()
	switch state := response.GetStatus(); {
	case err != nil:
		return err
	case state.Keys+state.Leases > 0 && !replace:
		return fmt.Errorf("the group has %d keys and %d leases, which would be deleted\n"+
			`Save them with "keelhaul backup", and then add --replace`, state.Keys, state.Leases)
	case summary.DataBytes > state.QuotaBytes:
		return fmt.Errorf(`the group's quota is %s, but this takes %s; raise "quota" first`, size(state.QuotaBytes), size(summary.DataBytes))
	}
	return nil
}

func (r *run) restore(file *os.File, verified *backup.Verified, replace bool) error {
	summary := verified.Summary
	if err := r.takes(summary, replace); err != nil {
		return err
	}
	pages := r.withBar("restoring", summary.Keys, backup.Read(fromStart(file)))
	epoch, err := backup.Restore(r.ctx, r.Ask, summary, verified.Final(pages))
	if err != nil {
		return err
	}
	opened := client.Stamp{Epoch: epoch.Epoch, Index: epoch.Index}
	if opened.Epoch <= summary.Epoch {
		return fmt.Errorf("restored at %v, which is not above the backup's epoch; restore again before clients connect", opened)
	}
	return r.print(struct {
		client.Stamp
		Backup summaryJSON `json:"backup"`
	}{opened, summaryOf(summary)}, "restored %v\nnow at %v", summaryOf(summary), opened)
}
