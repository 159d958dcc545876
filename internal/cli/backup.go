package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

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
	return patient(connected(&cobra.Command{
		Use:   "backup FILE",
		Short: "Save every key and lease, while the group serves",
		Long: `Save every key and lease as they were at one moment, the end of the backup. Each
page is confirmed by a majority. The file is read back before it gets its name, so
a backup that fails leaves an earlier one alone. It needs full rights.`,
		Example: "  keelhaul backup north.backup",
		Args:    cobra.ExactArgs(1),
	}, func(r *run) error {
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
		summary, err := backup.Save(r.args[0], r.withBar("reading", state.GetStatus().GetKeys(), backup.Take(ctx, r.Ask)))
		if errors.Is(err, client.ErrCompacted) {
			return errors.New(`the backup fell behind the group's history, or a new epoch began; try again, over a faster link or with a larger "history"`)
		}
		if err != nil {
			return err
		}
		return r.print(summaryOf(summary), "saved %v", summaryOf(summary))
	}))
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
}

func summaryOf(s *pb.Summary) summaryJSON {
	return summaryJSON{client.Stamp{Epoch: s.Epoch, Index: s.Index}, s.Keys, s.Leases, s.DataBytes, time.Unix(s.Taken, 0).UTC()}
}

func (s summaryJSON) String() string {
	return fmt.Sprintf("%d keys and %d leases (%s) as of %v, %s", s.Keys, s.Leases, size(s.Bytes), s.Stamp, s.Taken.Format(time.RFC3339))
}

func size(bytes int64) string { return humanize.IBytes(uint64(bytes)) }
