package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/base/lookup"
	"github.com/keelhaul/keelhaul/internal/config"
)

type statusFlags struct {
	dirs, configurations, addresses []string
	asJSON                          bool
}

func statusCommand() *cobra.Command {
	var flags statusFlags
	command := &cobra.Command{
		Use:   "status",
		Short: "Show each replica's own view of the group",
		Long: `Show each replica's own view of its group. It fails unless a majority of each group is serving.

An address that does not answer says nothing of its group. So with --http it counts
as a failure, unless the addresses are those of one whole group, as its
configuration has them or by other names for the same hosts. Gateways may be among
them, and then each must be serving.`,
		Example: "  keelhaul status --dir north --dir south",
		Args:    cobra.NoArgs,
		RunE:    flags.run,
	}
	command.Flags().StringArrayVar(&flags.dirs, "dir", []string{defaultDir}, "a group's directory; may be repeated")
	command.Flags().StringArrayVar(&flags.configurations, "config", nil, "any replica's configuration; may be repeated, for several groups")
	command.Flags().StringSliceVar(&flags.addresses, "http", nil, "the replicas' or gateways' HTTP addresses, as host:port")
	command.Flags().BoolVar(&flags.asJSON, "json", false, "print each replica's whole answer, as a JSON array")
	command.MarkFlagsMutuallyExclusive("dir", "config", "http")
	return command
}

func (f *statusFlags) run(command *cobra.Command, _ []string) error {
	groups, err := f.survey(command)
	if err != nil {
		return err
	}
	var all []view
	var failures []error
	for _, group := range groups {
		all = append(all, group.views...)
		if group.views[0].Gateway {
			if serving := countServing(group.views); serving < len(group.views) {
				failures = append(failures, fmt.Errorf("only %d of %d gateways are serving", serving, len(group.views)))
			}
			continue
		}
		voters := slices.DeleteFunc(slices.Clone(group.views), func(v view) bool { return v.standby })
		if serving := countServing(voters); serving <= len(voters)/2 {
			failure := fmt.Errorf("only %d of %d replicas are serving", serving, len(voters))
			if len(groups) > 1 {
				failure = fmt.Errorf("%s: %w", group.title, failure)
			}
			failures = append(failures, failure)
		}
	}
	if f.asJSON {
		return errors.Join(append(failures, showJSON(command.OutOrStdout(), all))...)
	}
	return errors.Join(append(failures, showTables(command.OutOrStdout(), groups))...)
}

// view is what one replica says of itself.
type view struct {
	Name, State, Leader, Digest, Reason string
	Epoch, Index, Position              uint64
	Resets                              uint64
	LeaderChanges                       uint64   `json:"leader_changes"`
	RepairBytes                         uint64   `json:"repair_bytes"`
	DiskTrouble                         string   `json:"disk_trouble"`
	DamagedFiles                        []string `json:"damaged_files"`
	Group, Region, Version, Fingerprint string
	Succession                          uint8
	DiskFormat                          int `json:"disk_format"`
	WireFormat                          int `json:"wire_format"`
	Voters, Addresses, Gateways         []string
	// The rest is a gateway's.
	Gateway                     bool
	Replica                     string
	RoundTrip                   int64 `json:"round_trip_ms"`
	Moves, Connections, Watches uint64

	standby bool
	whole   json.RawMessage
	err     error
}

func survey(ctx context.Context, replicas []config.Replica) []view {
	views := make([]view, len(replicas))
	var asking sync.WaitGroup
	for i, r := range replicas {
		asking.Go(func() {
			if err := views[i].fetch(ctx, r.HTTP); err != nil {
				views[i] = view{Name: r.Name, State: "unreachable", err: err}
			}
		})
	}
	asking.Wait()
	return views
}

// direct ignores proxy settings, which are meant for the wider Internet.
var direct = http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

func (v *view) fetch(ctx context.Context, address string) error {
	ctx, cancel := lookup.ThenTimeout(ctx, 2*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/status", nil)
	if err != nil {
		return err
	}
	response, err := direct.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered %s", address, response.Status)
	}
	if v.whole, err = io.ReadAll(io.LimitReader(response.Body, 1<<20)); err != nil {
		return err
	}
	return json.Unmarshal(v.whole, v)
}

func countServing(views []view) (serving int) {
	for _, v := range views {
		if v.State == "serving" {
			serving++
		}
	}
	return serving
}

func showTables(out io.Writer, groups []groupView) (err error) {
	for i, group := range groups {
		if i > 0 {
			fmt.Fprintln(out)
		}
		if len(groups) > 1 {
			fmt.Fprintln(out, group.title)
		}
		if group.views[0].Gateway {
			err = errors.Join(err, showGateways(out, group.views))
		} else {
			err = errors.Join(err, showTable(out, group.views))
		}
	}
	return err
}

func showTable(out io.Writer, views []view) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "REPLICA\tSTATE\tLEADER\tEPOCH\tINDEX\tPOSITION\tDIGEST\tLEADER CHANGES\tRESETS\tREPAIRED")
	for _, v := range views {
		if v.err != nil {
			fmt.Fprintf(table, "%s\t%s%s\n", v.Name, v.State, strings.Repeat("\t-", 8))
			continue
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%d\t%.12s\t%d\t%d\t%s\n", v.Name, v.State, cmp.Or(v.Leader, "-"),
			v.Epoch, v.Index, v.Position, v.Digest, v.LeaderChanges, v.Resets, humanize.IBytes(v.RepairBytes))
	}
	// Replicas that refuse requests for the same reason share a line.
	refusing := map[string][]string{}
	for _, v := range views {
		if v.Reason != "" {
			refusing[v.Reason] = append(refusing[v.Reason], v.Name)
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(refusing)) {
		fmt.Fprintf(table, "%s: %s\n", strings.Join(refusing[reason], " "), reason)
	}
	showPrograms(table, views)
	for _, v := range views {
		if len(v.Gateways) > 0 {
			fmt.Fprintf(table, "%s: its gateways are %s\n", v.Name, strings.Join(v.Gateways, ", "))
		}
		if v.DiskTrouble != "" {
			fmt.Fprintf(table, "%s: its disk is %s\n", v.Name, v.DiskTrouble)
		}
		if len(v.DamagedFiles) > 0 {
			fmt.Fprintf(table, "%s: it does not use %s as it is on disk; its log says why, and what to do\n", v.Name, strings.Join(v.DamagedFiles, ", "))
		}
	}
	return table.Flush()
}

// showPrograms names each replica's program and formats, unless they are all the same.
func showPrograms(out io.Writer, views []view) {
	running, wires := map[string][]string{}, map[string]bool{}
	for _, v := range views {
		if v.err != nil {
			continue
		}
		formats := fmt.Sprintf("disk format %d, wire format %d", v.DiskFormat, v.WireFormat)
		if v.WireFormat == 0 {
			formats = "an earlier program, whose formats `keelhaul version` names on its machine"
		} else if v.Fingerprint != "" {
			formats += ", fingerprint " + v.Fingerprint
		}
		program := fmt.Sprintf("keelhaul %s, %s", v.Version, formats)
		running[program], wires[fmt.Sprint(v.WireFormat, v.Fingerprint)] = append(running[program], v.Name), true
	}
	if len(running) < 2 {
		return
	}
	for _, program := range slices.Sorted(maps.Keys(running)) {
		fmt.Fprintf(out, "%s: %s\n", strings.Join(running[program], " "), program)
	}
	if len(wires) > 1 {
		fmt.Fprintln(out, "Replicas of different wire formats or fingerprints do not hear each other, so only a side with a majority serves. See Upgrade in docs/OPERATIONS.md.")
	}
}

func showGateways(out io.Writer, views []view) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "GATEWAY\tSTATE\tGROUP\tREPLICA\tROUND TRIP\tMOVES\tCONNECTIONS\tWATCHES")
	for _, v := range views {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d ms\t%d\t%d\t%d\n", v.Name, v.State, cmp.Or(v.Group, "-"), cmp.Or(v.Replica, "-"), v.RoundTrip, v.Moves, v.Connections, v.Watches)
	}
	for _, v := range views {
		if v.Reason != "" {
			fmt.Fprintf(table, "%s: %s\n", v.Name, v.Reason)
		}
	}
	return table.Flush()
}

func showJSON(out io.Writer, views []view) error {
	answers := make([]any, len(views))
	for i, v := range views {
		if answers[i] = v.whole; v.err != nil {
			answers[i] = map[string]string{"name": v.Name, "group": v.Group, "region": v.Region, "state": v.State, "error": v.err.Error()}
		}
	}
	encoder := json.NewEncoder(out)
	encoder.SetIndent("", "  ")
	return encoder.Encode(answers)
}
