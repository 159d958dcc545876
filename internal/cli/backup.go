package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"filippo.io/age"
	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
)

// patient gives a command time for large pages, and for the group to heal in between.
func patient(command *cobra.Command) *cobra.Command {
	timeout := command.Flags().Lookup("timeout")
	timeout.DefValue = time.Minute.String()
	cobra.CheckErr(timeout.Value.Set(timeout.DefValue))
	command.ValidArgsFunction = nil
	return command
}

func backupCommand() *cobra.Command {
	var encryptTo []string
	command := patient(connected(&cobra.Command{
		Use:   "backup FILE",
		Short: "Save every key and lease, while the group serves",
		Long: `Save every key and lease as they were at one moment, the end of the backup. Each
page is confirmed by a majority. The file is read back before it gets its name, so
a backup that fails leaves an earlier one alone. It needs the right to read every key.

FILE may be a link, a pipe, or - for standard output. What goes to the last two
cannot be read back, so heed the exit status.`,
		Example: `  keelhaul backup north.backup
  keelhaul backup - | gzip > north.backup.gz
  keelhaul backup north.backup.age --encrypt-to north.pub`,
		Args: cobra.ExactArgs(1),
	}, func(r *run) error {
		recipients, err := backup.Recipients(encryptTo)
		if err != nil {
			return fmt.Errorf("--encrypt-to: %w", err)
		}
		state, err := r.state()
		if err != nil {
			return err
		}
		// A hang-up must not leave a partial copy of all keys behind. Under nohup it stays ignored.
		ctx, stop := r.ctx, func() {}
		if !signal.Ignored(syscall.SIGHUP) {
			ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
		}
		defer stop()
		summary, err := r.save(ctx, r.args[0], r.withBar("reading", state.GetStatus().GetKeys(), backup.Of(r.Group(), backup.TakeWithin(ctx, r.Ask, r.timeout))), recipients)
		if errors.Is(err, client.ErrCompacted) {
			return errors.New(`the backup fell behind the group's history, or a new epoch began; try again, with a longer --timeout, a faster link or a larger "history"`)
		}
		if err != nil {
			return err
		}
		if err := backup.Report(ctx, r.Ask); err != nil && !backup.IsStandardOutput("/dev/stderr") {
			r.warn("the group's metrics do not know of this backup: %v", err)
		}
		return r.print(summaryOf(summary), "saved %v", summaryOf(summary))
	}))
	addEncryptFlag(command, &encryptTo)
	return command
}

// addEncryptFlag offers files that can be kept where others may read them. It is off because files whose private key is lost
// are lost too. Turn it on when they leave the site. See journal/storage/a-mirror-is-a-chain-of-pieces.md.
func addEncryptFlag(command *cobra.Command, recipients *[]string) {
	command.Flags().StringArrayVar(recipients, "encrypt-to", nil, "encrypt to this public `key` of age, or to those in this file; may be repeated")
}

// save writes a backup to a file, a pipe or standard output.
func (r *run) save(ctx context.Context, path string, pages backup.Pages, recipients []age.Recipient) (*pb.Summary, error) {
	var write func() (*pb.Summary, error)
	if backup.IsStandardOutput(path) {
		// The report must not become part of the backup, not even after 2>&1.
		if r.command.SetOut(r.command.ErrOrStderr()); backup.IsStandardOutput("/dev/stderr") {
			r.command.SetOut(io.Discard)
		}
		write = func() (*pb.Summary, error) { return stream(os.Stdout, pages, recipients) }
	} else if info, err := os.Stat(path); err == nil && info.Mode()&os.ModeNamedPipe != 0 {
		write = func() (*pb.Summary, error) {
			pipe, err := os.OpenFile(path, os.O_WRONLY, 0)
			if err != nil {
				return nil, err
			}
			defer pipe.Close()
			return stream(pipe, pages, recipients)
		}
	} else {
		return backup.Save(path, pages, recipients...)
	}
	return interruptibly(ctx, write)
}

// stream refuses a terminal, any other device and the end of a file, since no restore could read the backup from there.
func stream(to *os.File, pages backup.Pages, recipients []age.Recipient) (*pb.Summary, error) {
	info, err := to.Stat()
	if err != nil {
		return nil, err
	}
	if info.Mode()&os.ModeDevice != 0 {
		return nil, errors.New("standard output is a terminal or a device; send it to a file or a pipe")
	}
	if info.Mode().IsRegular() && info.Size() > 0 {
		return nil, errors.New("standard output is a file that is not empty; redirect it with >, not >>")
	}
	summary, err := backup.Write(to, pages, recipients...)
	if err == nil && info.Mode().IsRegular() {
		err = to.Sync()
	}
	return summary, err
}

func (r *run) state() (*pb.Response, error) {
	return r.Ask(r.ctx, &pb.Request{Op: &pb.Request_Status{Status: new(pb.StatusRequest)}})
}

func fromStart(file *os.File) io.Reader { return io.NewSectionReader(file, 0, 1<<62) }

type summaryJSON struct {
	client.Stamp
	Keys   int64     `json:"keys"`
	Leases int64     `json:"leases"`
	Bytes  int64     `json:"bytes"`
	Taken  time.Time `json:"taken"`
	Group  string    `json:"group,omitempty"`
}

func summaryOf(s *pb.Summary) summaryJSON {
	return summaryJSON{client.Stamp{Epoch: s.Epoch, Index: s.Index}, s.Keys, s.Leases, s.DataBytes, time.Unix(s.Taken, 0).UTC(), groupName(s.Group)}
}

func (s summaryJSON) String() string {
	from := "an unnamed group"
	if s.Group != "" {
		from = "group " + s.Group
	}
	return fmt.Sprintf("%d keys and %d leases (%s) as of %v, %s, from %s", s.Keys, s.Leases, size(s.Bytes), s.Stamp, s.Taken.Format(time.RFC3339), from)
}

// groupName is the first half of "group" in a configuration, or empty if the group is unknown.
func groupName(id uint64) string {
	if id == 0 {
		return ""
	}
	return fmt.Sprintf("%016x", id)
}

func size(bytes int64) string { return humanize.IBytes(uint64(bytes)) }
