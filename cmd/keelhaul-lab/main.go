// Command keelhaul-lab holds the tools that test Keelhaul. They live apart from
// the server so that the server carries no way to corrupt itself.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/lab/demo"
	"github.com/keelhaul/keelhaul/internal/lab/inject"
	"github.com/keelhaul/keelhaul/internal/lab/rig"
	"github.com/keelhaul/keelhaul/internal/lab/sim"
	"github.com/keelhaul/keelhaul/internal/lab/torture"
)

func main() {
	root := &cobra.Command{
		Use:          "keelhaul-lab",
		Short:        "Simulate, corrupt, torture and measure Keelhaul groups",
		SilenceUsage: true,
	}
	root.AddCommand(demo.Command(), sim.Command(), inject.Command(), torture.Command(), torture.JudgeCommand(), cluster.CapCommand(), rig.Command())

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}
