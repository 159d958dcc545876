package cluster

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/config"
)

// CapCommand returns `keelhaul-lab cap`. Scripts outside this repository rely on its flags and on what its help says.
func CapCommand() *cobra.Command {
	var caps Caps
	command := &cobra.Command{
		Use:   "cap DIR",
		Short: "Give slow disks and links to a group that a script runs",
		Long: `Move each replica of a new group on this machine to a disk of its own, DIR/rN.disk, and
relay the traffic between the replicas if their links are capped. It needs root.

It prints "ready". Then start each replica from DIR/rN.disk/rN.toml, in the control group
DIR/rN.disk/cgroup. A line on standard input puts the caps into force.
Stop the replicas first, and then this command, which deletes the disks.`,
		Example: "  keelhaul-lab cap north --disk-mib 40 --disk-iops 3000 --link-mbit 100 --round-trip 10ms",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			return holdCaps(command.Context(), args[0], caps, command.InOrStdin(), command.OutOrStdout())
		},
	}
	caps.AddFlags(command.Flags())
	return command
}

func holdCaps(ctx context.Context, dir string, caps Caps, in io.Reader, out io.Writer) error {
	first, err := config.LoadPublic(config.Path(dir, 0))
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	g := &Group{options: Options{Replicas: len(first.Replicas), Caps: caps, DiskGiB: defaultDiskGiB}, dir: dir}
	defer g.removeDisks()
	if err := g.makeSeats(ctx); err != nil {
		return err
	}
	fmt.Fprintln(out, "ready")
	line := make(chan struct{})
	go func() {
		_, _ = in.Read(make([]byte, 1)) // the end of the input counts as a line
		close(line)
	}()
	select {
	case <-line:
		if err := g.ImposeCaps(); err != nil {
			return err
		}
		fmt.Fprintln(out, "capped")
		<-ctx.Done()
	case <-ctx.Done():
	}
	return nil
}
