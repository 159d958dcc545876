package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/grpc/grpclog"

	"github.com/keelhaul/keelhaul/internal/base/heap"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/server"
	"github.com/keelhaul/keelhaul/internal/server/supervisor"
	"github.com/keelhaul/keelhaul/internal/server/worker"
)

// memoryFactor is 1 except under the race detector.
var memoryFactor uint64 = 1

type serveFlags struct{ config, dataDir, mark, runDir, giveUpAfter string }

func serveCommand() *cobra.Command {
	var flags serveFlags
	command := &cobra.Command{
		Use:   "serve --config FILE",
		Short: "Run one replica",
		Long: `Run one replica in the foreground, as a supervisor and a worker that replace each
other if they crash or hang. SIGTERM or Ctrl-C stops both, and so does a kill -9 of
the supervisor.

It writes only its data directory, its mark, a spare copy of its configuration and
keys beside the mark, and its run directory. It starts on them in any condition:
missing, empty, old or full of random bytes. It also keeps the list of members, and
a record of its volumes, in a directory beside its keys, such as keys/r3.kept,
and does not begin until it has written that record.`,
		Example: "  keelhaul serve --config north/r3.toml",
		Args:    cobra.NoArgs,
		Run:     func(*cobra.Command, []string) { supervise("replica", flags.name(), flags.work) },
	}
	flags.addPaths(command.Flags())
	// Off by default: protocol.Config says what it gains, and when to use it.
	command.Flags().StringVar(&flags.giveUpAfter, "give-up-after", "", `in doubt, open a new epoch after this long, such as 15s, or "never"`)
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return command
}

// supervise never returns. The supervisor reads no file, so its log has the name that the command line gives.
func supervise(role, name string, work supervisor.Work) {
	slog.SetDefault(slog.New(slog.NewTextHandler(supervisor.Stderr(), nil)).With(role, name))
	if os.Getenv("GRPC_GO_LOG_SEVERITY_LEVEL") == "" { // gRPC logs its errors by itself
		grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard, supervisor.Stderr()))
	}
	supervisor.Main(work)
}

func (f *serveFlags) addPaths(set *pflag.FlagSet) {
	set.StringVar(&f.config, "config", "", "the replica's configuration, made by init")
	set.StringVar(&f.dataDir, "data-dir", "", "use this data directory instead of the configured one")
	set.StringVar(&f.mark, "mark", "", "use this mark file instead of the configured one")
	set.StringVar(&f.runDir, "run-dir", "", "the directory for what must outlive a process but not a boot (default "+server.DefaultRunDirectory()+")")
}

// name is the replica's, as far as it can be told without reading a file.
func (f serveFlags) name() string { return strings.TrimSuffix(filepath.Base(f.config), ".toml") }

func (f serveFlags) work(ctx context.Context, progress func(uint64)) error {
	c, err := f.load()
	if err != nil {
		return supervisor.Refuse(err)
	}
	slog.SetDefault(slog.New(slog.NewTextHandler(supervisor.Stderr(), nil)).With("replica", c.Name))
	return supervisor.Exclusively(ctx, c.DataDir, c.Listen.All(), func(ctx context.Context) error {
		heap.UseHugePages(worker.UsualHeap)
		err := server.Run(ctx, c, func(needs uint64) { progress(memoryFactor * needs) })
		if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EADDRINUSE) {
			return supervisor.Refuse(err)
		}
		return err
	})
}

func (f serveFlags) load() (*config.Config, error) {
	c, err := config.LoadAt(f.config, f.dataDir, f.mark)
	if err != nil {
		return nil, err
	}
	if f.giveUpAfter != "" {
		if err := c.SetGiveUpAfter(f.giveUpAfter); err != nil {
			return nil, err
		}
	}
	c.RunDir = f.runDir
	if err := checkMark(c.Mark); err != nil {
		return nil, err
	}
	return c, c.CheckLeftovers(server.LogDirectory)
}

// checkMark refuses a path that was given by mistake, since whatever is not a file will be moved
// aside. A spare copy beside the path shows that a mark was there, and so that this is damage.
func checkMark(path string) error {
	if _, err := os.Lstat(path + "." + config.SpareFile); err == nil {
		return nil
	}
	if entries, _ := os.ReadDir(path); len(entries) > 0 {
		return fmt.Errorf("the mark must be a file, but %s is a directory with files in it", path)
	}
	if info, err := os.Stat(path); err == nil && info.Mode()&os.ModeDevice != 0 {
		return fmt.Errorf("the mark must be a file, but %s is a device", path)
	}
	return nil
}
