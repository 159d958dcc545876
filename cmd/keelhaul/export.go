package main

import (
	"bufio"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/prototext"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/server"
)

func exportCommand() *cobra.Command {
	var dataDir string
	var asJSON bool
	command := &cobra.Command{
		Use:   "export --data-dir DIR",
		Short: "Print the writes that new epochs left behind on this replica",
		Long: `A replica whose log went further than a new epoch keeps what it had to give up:
the last 64 MiB, for the last two to four such epochs. This prints those requests,
oldest first, each after the epoch that superseded it and its position in the log.

Those before the position that "keelhaul epochs" names were not lost, unless a note
names an earlier one, at which a replay stopped, or their keys are in a lost range.
Of the rest, some may never have been confirmed, or have failed.
Run it on the replica's machine, which may go on serving.`,
		Example: "  keelhaul export --data-dir /var/lib/keelhaul/r3",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if names, err := disk.OS(filepath.Join(dataDir, server.LogDirectory)).List(); err != nil {
				return err
			} else if len(names) == 0 {
				return fmt.Errorf("%s is not a replica's data directory", dataDir)
			}
			all, err := replica.ReadSuperseded(disk.OS(filepath.Join(dataDir, server.SupersededDirectory)))
			if err != nil {
				return err
			}
			if len(all) == 0 {
				command.PrintErrln("this replica has given up nothing; try those that were absent when the epoch opened")
			}
			out := bufio.NewWriter(command.OutOrStdout())
			for _, history := range all {
				if history.UnappliedTo != 0 {
					command.PrintErrf("epoch %d lacks positions %d (perhaps only in part) to %d: its replay stopped at lost keys; earlier ones were kept, but for those keys\n",
						history.By, history.UnappliedFrom, history.UnappliedTo)
				}
				if history.Cut {
					command.PrintErrln("the oldest of those could not be kept")
				}
				if export(out, history, asJSON); history.Damaged {
					command.PrintErrf("some of what epoch %d superseded is damaged; try another replica\n", history.By)
				}
			}
			return out.Flush()
		},
	}
	command.Flags().StringVar(&dataDir, "data-dir", "", "the replica's data directory")
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON, an object to a line, with keys and values in base64")
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))
	return command
}

func export(out io.Writer, history replica.Superseded, asJSON bool) {
	// A client's write may be in the log twice, but was applied once.
	seen := map[[3]uint64]bool{}
	for _, record := range history.Records {
		for _, batch := range record.Bodies {
			for request := range kv.Writes(batch.Data) {
				if s := request.Session; s != nil {
					ticket := [3]uint64{s.Epoch, s.Id, s.Sequence}
					if seen[ticket] {
						continue
					}
					seen[ticket] = true
				}
				write := &pb.Request{Op: request.Op}
				if asJSON {
					text, _ := protojson.Marshal(write)
					fmt.Fprintf(out, `{"superseded_by":%d,"position":%d,"request":%s}`+"\n", history.By, record.Position, text)
				} else {
					text, _ := prototext.Marshal(write)
					fmt.Fprintf(out, "%d\t%d\t%s\n", history.By, record.Position, text)
				}
			}
		}
	}
}
