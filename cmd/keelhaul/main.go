// Keelhaul is a replicated coordination service that heals itself. This one program runs a replica
// (serve), sets up and inspects a group, and has the client commands of package cli. `keelhaul
// help` lists them all.
package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/base/version"
	"github.com/keelhaul/keelhaul/internal/cli"
	"github.com/keelhaul/keelhaul/internal/cli/bench"
)

// defaultDir is where up makes a group, and where status looks for one.
const defaultDir = "keelhaul-data"

func main() {
	if err := rootCommand().Execute(); err != nil {
		fmt.Fprintln(os.Stderr, "keelhaul:", err)
		os.Exit(1)
	}
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "keelhaul",
		Short: "A replicated coordination service that heals itself",
		Long: `Keelhaul keeps leases, setpoints and counters on a group of replicas, speaks
etcd's v3 API, and recovers by itself from corrupted memory and disks.

To try it, run "keelhaul up" and then any etcd client.`,
		Version:       version.String(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetVersionTemplate("keelhaul {{.Version}}\n")
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see %q", err, command.CommandPath()+" --help")
	})
	root.AddCommand(cli.Commands()...)
	root.AddCommand(initCommand(), serveCommand(), gatewayCommand(), upCommand(), statusCommand(), goOnCommand(), retireCommand(), lastWordsCommand(), memberCommand(), certCommand(), trustCommand(), roleCommand(), bundleCommand(), joinCommand(), exportCommand(), versionCommand())
	guardFlags(root)
	// Scripts override its flags by repeating them, and its report says what applied.
	root.AddCommand(bench.Command())
	return root
}

func versionCommand() *cobra.Command {
	var asJSON bool
	command := &cobra.Command{
		Use:   "version",
		Short: "Print the version, and those of the formats",
		Args:  cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			layout := "keelhaul %s, disk format %d, wire format %d, fingerprint %s\n"
			if asJSON {
				layout = `{"version":%q,"disk_format":%d,"wire_format":%d,"fingerprint":%q}` + "\n"
			}
			fmt.Fprintf(command.OutOrStdout(), layout, version.String(), format.Disk, format.Wire, format.Fingerprint)
		},
	}
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}
