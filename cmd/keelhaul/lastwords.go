package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/install"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/server"
	"github.com/keelhaul/keelhaul/internal/server/supervisor"
)

// lastWordsTimeout keeps a disk that hangs from holding up a shutdown.
const lastWordsTimeout = 25 * time.Second

func lastWordsCommand() *cobra.Command {
	var flags serveFlags
	command := &cobra.Command{
		Use:   "last-words --config FILE",
		Short: "Stop a replica and end its vote, before its machine loses power",
		Long: `Stop a replica, and record on its disk that its vote has ended. Run this on its machine,
as root or as its user, at a shutdown or a low battery. The systemd unit does so at
every shutdown. If five of nine have done that, seven come back from a blackout unaided.

It returns when the replica has stopped and the record is on disk. The replica may be
running, hung or stopped, and the command may be repeated. A replica that is started
again joins as after a boot.

It takes the paths from the running replica, or else from where "keelhaul join" puts
them. For any other replica that has stopped, give the paths that serve was given.`,
		Example: "  keelhaul last-words --config /etc/keelhaul/r3.toml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			done := make(chan error, 1)
			go func() { done <- flags.sayLastWords(command.Context(), command.OutOrStdout()) }()
			select {
			case err := <-done:
				return err
			case <-time.After(lastWordsTimeout):
				return fmt.Errorf("no last words after %v; a disk may hang", lastWordsTimeout)
			}
		},
	}
	flags.addPaths(command.Flags())
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return command
}

func (f serveFlags) sayLastWords(ctx context.Context, out io.Writer) error {
	used, owner := f.pathsInUse()
	c, err := config.LoadAt(f.config, cmp.Or(f.dataDir, used.DataDir), cmp.Or(f.mark, used.Mark))
	if err != nil {
		return err
	}
	c.RunDir = cmp.Or(f.runDir, used.RunDir)
	if err := supervisor.Retire(ctx, f.servedBy); err != nil {
		return err
	}
	if err := becomeUser(cmp.Or(owner, ownerOf(server.RunFile(c)), ownerOf(c.Mark))); err != nil {
		return err
	}
	defer f.keepStopped(ctx)()
	err = replica.ErrNoMark
	if ownerOf(c.DataDir) != nil { // or a mistyped path would be made
		err = supervisor.Exclusively(ctx, c.DataDir, nil, func(context.Context) error { return server.SayLastWords(c) })
	}
	switch {
	case err == nil:
		fmt.Fprintf(out, "%s has stopped, and its vote has ended.\n", c.Name)
	case errors.Is(err, replica.ErrNoVote):
		fmt.Fprintf(out, "%s has stopped. It had no vote to end.\n", c.Name)
	case errors.Is(err, replica.ErrNoMark):
		return fmt.Errorf("%s did not last run on %s and %s; give --data-dir and --mark as serve had them", c.Name, c.DataDir, c.Mark)
	case errors.Is(err, replica.ErrNoRunCopy):
		return fmt.Errorf("%s leaves no last words, since %s is missing or out of date; give --run-dir as serve had it, unless the machine has booted since",
			c.Name, server.RunFile(c))
	default:
		return fmt.Errorf("%s leaves no last words: %w", c.Name, err)
	}
	return nil
}

// keepStopped stops the replica again whenever a service manager starts it, which would take the data directory.
func (f serveFlags) keepStopped(ctx context.Context) (release func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		for supervisor.Retire(ctx, f.servedBy) == nil {
			time.Sleep(50 * time.Millisecond)
		}
	})
	return func() { cancel(); running.Wait() }
}

// flagsOf returns the flags of a process that runs serve, and none for any other.
func flagsOf(p supervisor.Process) (flags serveFlags) {
	set := pflag.NewFlagSet("", pflag.ContinueOnError)
	set.SetOutput(io.Discard)
	set.ParseErrorsAllowlist.UnknownFlags = true
	if flags.addPaths(set); set.Parse(p.Arguments) != nil || !slices.Equal(set.Args(), []string{"serve"}) {
		return serveFlags{}
	}
	return flags
}

// servedBy reports whether a process is this replica's supervisor or worker. The configuration may be gone, since a spare copy stands in.
func (f serveFlags) servedBy(p supervisor.Process) bool {
	theirs := flagsOf(p).config
	return theirs != "" && (sameFile(p.Resolve(theirs), f.config) ||
		filepath.Base(theirs) == filepath.Base(f.config) && sameFile(p.Resolve(filepath.Dir(theirs)), filepath.Dir(f.config)))
}

func sameFile(a, b string) bool {
	first, errFirst := os.Stat(a)
	second, errSecond := os.Stat(b)
	return errFirst == nil && errSecond == nil && os.SameFile(first, second)
}

// pathsInUse returns the paths and the user of the replica if it runs, and otherwise its paths if join has installed it.
func (f serveFlags) pathsInUse() (paths install.Places, owner *syscall.Stat_t) {
	processes := supervisor.Processes()
	if i := slices.IndexFunc(processes, f.servedBy); i >= 0 {
		p, theirs := processes[i], flagsOf(processes[i])
		workingDir, _ := os.Readlink(p.Dir + "/cwd") // if the process has just ended, the mark will not be found
		absolute := func(path string) string {
			if path == "" || filepath.IsAbs(path) {
				return path
			}
			return filepath.Join(workingDir, path)
		}
		return install.Places{DataDir: absolute(theirs.dataDir), Mark: absolute(theirs.mark), RunDir: absolute(theirs.runDir)}, ownerOf(p.Dir)
	}
	if paths = install.PlacesOf(f.name()); !sameFile(paths.Config, f.config) || ownerOf(paths.Mark) == nil {
		return install.Places{}, nil
	}
	if ownerOf(paths.RunDir) == nil { // only the unit makes it
		paths.RunDir = ""
	}
	return paths, nil
}

// ownerOf returns whose a file is, or nil if it is not there.
func ownerOf(path string) *syscall.Stat_t {
	info, err := os.Stat(path)
	if err != nil {
		return nil
	}
	return info.Sys().(*syscall.Stat_t)
}

// becomeUser has root go on as the replica's user, whose default run directory is another, and who could not use files that root made.
func becomeUser(owner *syscall.Stat_t) error {
	if os.Geteuid() != 0 || owner == nil || owner.Uid == 0 {
		return nil
	}
	return errors.Join(syscall.Setgroups(nil), syscall.Setgid(int(owner.Gid)), syscall.Setuid(int(owner.Uid)))
}
