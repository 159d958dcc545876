package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/prototext"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/server"
)

type exportFlags struct {
	config, dataDir, history string
	requests, asJSON         bool
	after                    uint64
}

func exportCommand() *cobra.Command {
	var flags exportFlags
	command := &cobra.Command{
		Use:   "export --config FILE [BACKUP]",
		Short: "Make a backup of what this replica held before a lossy epoch",
		Long: `A replica that holds writes which a new epoch lacks sets its history aside: its
checkpoint, and its log after that. This writes such a history as a backup, which
"keelhaul restore" accepts. Without a BACKUP it lists the histories.

With --requests it prints the writes in the history's log instead, oldest first,
each after its position, but not those that the group refused.
With --after it prints only those that may be lost. Give
that the lowest index after which "keelhaul epochs" says that writes may be lost, for
ANY epoch after the one in the history's name.
The last writes of a log may never have been confirmed. So of several replicas'
histories of one epoch, take the one whose backup names the highest ballot.
Names that differ only after "records" are copies of one history: try the
highest number first. If a backup or a list of writes may lack anything, it is
written, and export fails.

Run it on the replica's machine, which may go on serving. An export
takes as much memory as the state. To delete a history, delete its file in the
directory "superseded" of the data directory.`,
		Example: `  keelhaul export --config north/r3.toml
  keelhaul export --config north/r3.toml before.backup
  keelhaul export --config north/r3.toml --requests --after 2445`,
		Args: cobra.MaximumNArgs(1),
		RunE: flags.run,
	}
	command.Flags().StringVar(&flags.config, "config", "", "the replica's configuration")
	command.Flags().StringVar(&flags.dataDir, "data-dir", "", "use this data directory instead of the configured one")
	command.Flags().StringVar(&flags.history, "history", "", "the history to export, if there are several")
	command.Flags().BoolVar(&flags.requests, "requests", false, "print the writes in the history's log")
	command.Flags().Uint64Var(&flags.after, "after", 0, "print only those that may be above this index")
	command.Flags().BoolVar(&flags.asJSON, "json", false, "print them as JSON, an object to a line, with keys and values in base64")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return command
}

func (f *exportFlags) run(command *cobra.Command, args []string) error {
	c, err := config.LoadAt(f.config, f.dataDir, "")
	if err != nil {
		return err
	}
	files := server.ReplicaConfig(c)
	all, err := replica.Histories(files.Superseded)
	all = slices.DeleteFunc(all, func(h replica.History) bool { return f.history != "" && h.Name != f.history })
	switch {
	case err != nil:
		return err
	case len(all) == 0 && f.history != "":
		return fmt.Errorf("%s has no history %s", c.DataDir, f.history)
	case len(all) == 0:
		return fmt.Errorf("nothing is set aside in %s; try the replicas that were absent when the epoch opened", c.DataDir)
	case (command.Flags().Changed("after") || f.asJSON) && !f.requests:
		return errors.New("--after and --json go with --requests")
	case len(args) == 0 && !f.requests:
		for _, h := range all {
			fmt.Fprintln(command.OutOrStdout(), h.Name)
		}
		return nil
	case len(all) > 1:
		return errors.New("there are several histories; list them, and choose one with --history")
	case len(args) == 0:
		return f.exportRequests(command, files, all[0])
	case f.requests:
		return errors.New("give either --requests or a file for the backup")
	}
	return exportBackup(command, c.GroupID(), files, all[0], args[0])
}

func (f *exportFlags) exportRequests(command *cobra.Command, files *replica.Config, history replica.History) error {
	records, through, whole, err := history.Log(files)
	switch {
	case err != nil:
		err = fmt.Errorf("%s: %w", history.Name, err)
	case history.Position == 0:
		err = errors.New("this history's log was lost, so its writes are only in a backup")
	case !whole:
		err = fmt.Errorf("writes may be missing, since this copy of the log has a hole after position %d; another replica may have a better one", through)
	}
	state, failure := history.Replay(files)
	if failure != nil {
		failure = fmt.Errorf("these are all of the log's writes, with any that were refused or kept, since %s cannot be replayed: %w", history.Name, failure)
		return errors.Join(err, failure, printRequests(command.OutOrStdout(), records, new(replica.Replayed), f.asJSON))
	}
	defer state.Close()
	if slices.ContainsFunc(records, func(r protocol.Record) bool { return r.Position > state.Position }) {
		err = errors.Join(err, fmt.Errorf("of the writes after position %d, some may have been refused", state.Position))
	}
	kept, inLog := state.KeptThrough(f.after)
	records = slices.DeleteFunc(records, func(r protocol.Record) bool { return r.Position <= kept })
	if !inLog {
		err = errors.Join(err, fmt.Errorf("writes after index %d may also be in the checkpoint, and so only in a backup; "+
			"if the group has kept a later index, give that to --after", f.after))
	}
	if holdRestore(records) {
		err = errors.Join(err, errors.New("a restore or an import is among these writes, and its keys are only in a backup"))
	}
	return errors.Join(err, printRequests(command.OutOrStdout(), records, state, f.asJSON))
}

func holdRestore(records []protocol.Record) bool {
	for _, record := range records {
		for _, batch := range record.Bodies {
			if earlier, last := kvapi.Restores(batch.Data); earlier || last && record.Epoch != records[len(records)-1].Epoch {
				return true
			}
		}
	}
	return false
}

func exportBackup(command *cobra.Command, group uint64, files *replica.Config, history replica.History, path string) error {
	state, err := history.Replay(files)
	if err != nil {
		return fmt.Errorf("%s: %w", history.Name, err)
	}
	defer state.Close()
	ask := func(_ context.Context, request *pb.Request) (*pb.Response, error) { return state.Ask(request) }
	summary, err := backup.Save(path, backup.Of(group, backup.Take(command.Context(), ask)))
	if err != nil {
		return err
	}
	index := strconv.FormatUint(state.Index, 10)
	if state.AtLeast {
		index += " or later"
	}
	fmt.Fprintf(command.OutOrStdout(), "saved %d keys and %d leases as of epoch %d, index %s\n", summary.Keys, summary.Leases, summary.Epoch, index)
	printRank(command.OutOrStdout(), state.Ballot)
	if state.Complete(history) {
		return nil
	}
	for _, keys := range state.Lost.GetLostKeys() {
		command.PrintErrf("may lack: keys from %q up to %q\n", keys.Start, keys.End)
	}
	if state.Lost.GetLostLeases() {
		command.PrintErrln("may lack: leases, and their keys")
	}
	if state.Lost.GetLostProducers() {
		command.PrintErrln("lacks: some producers, whose repeated writes would apply again")
	}
	if state.Position < history.Position {
		command.PrintErrf("lacks: the writes after position %d, the first perhaps only in part; --requests prints those that are left\n", state.Position)
	} else if state.Beyond {
		command.PrintErrf("may lack: the writes after position %d, where its log has a hole; --requests prints those that are left\n", state.Position)
	}
	return errors.New("this copy of the history has gaps, so the backup may be incomplete; another replica may have a better one")
}

// printRank says what tells the true history from a deposed leader's, which can have the higher index.
func printRank(to io.Writer, ballot protocol.Ballot) {
	if ballot == (protocol.Ballot{}) {
		fmt.Fprintln(to, "it has no log, and so only writes that took effect; another replica may have more")
		return
	}
	fmt.Fprintf(to, "its log ends in ballot %v; of one epoch's histories, take the highest ballot, and then the highest index\n", ballot)
}

func printRequests(to io.Writer, records []protocol.Record, state *replica.Replayed, asJSON bool) error {
	out := bufio.NewWriter(to)
	// A client's write may be in the log twice, but was applied once.
	seen := map[[3]uint64]bool{}
	for _, record := range records {
		count := 0
		for _, batch := range record.Bodies {
			for request := range kvapi.Writes(batch.Data) {
				if count++; state.Refused(record.Hash, count-1) {
					continue
				}
				if s := request.Session; s != nil {
					ticket := [3]uint64{s.Epoch, s.Id, s.Sequence}
					if seen[ticket] {
						continue
					}
					seen[ticket] = true
				}
				write := &pb.Request{Producer: request.Producer, Op: kvapi.AsPlainWrite(request).Op}
				if asJSON {
					text, _ := protojson.Marshal(write)
					fmt.Fprintf(out, `{"position":%d,"request":%s}`+"\n", record.Position, text)
				} else {
					text, _ := prototext.Marshal(write)
					fmt.Fprintf(out, "%d\t%s\n", record.Position, text)
				}
			}
		}
	}
	return out.Flush()
}
