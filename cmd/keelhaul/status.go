package main

import (
	"cmp"
	"context"
	"encoding/json"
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

	"github.com/keelhaul/keelhaul/internal/config"
)

func statusCommand() *cobra.Command {
	var dir, configuration string
	var addresses []string
	var asJSON bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show each replica's own view of the group",
		Long:  "Show each replica's own view of the group. It fails unless a majority is serving.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			replicas, err := replicasAt(cmp.Or(configuration, config.Path(dir, 0)), addresses)
			if err != nil {
				return err
			}
			views, show := survey(command.Context(), replicas), showTable
			if asJSON {
				show = showJSON
			}
			if err := show(command.OutOrStdout(), views); err != nil {
				return err
			}
			if serving := countServing(views); serving <= len(views)/2 {
				return fmt.Errorf("only %d of %d replicas are serving", serving, len(views))
			}
			return nil
		},
	}
	command.Flags().StringVar(&dir, "dir", defaultDir, "the group's directory")
	command.Flags().StringVar(&configuration, "config", "", "any replica's configuration")
	command.Flags().StringSliceVar(&addresses, "http", nil, "the replicas' HTTP addresses, as host:port")
	command.Flags().BoolVar(&asJSON, "json", false, "print each replica's whole answer, as a JSON array")
	command.MarkFlagsMutuallyExclusive("dir", "config", "http")
	return command
}

func replicasAt(configuration string, addresses []string) (replicas []config.Replica, err error) {
	for _, address := range addresses {
		address = strings.TrimPrefix(address, "http://")
		replicas = append(replicas, config.Replica{Name: address, Addresses: config.Addresses{HTTP: address}})
	}
	if len(replicas) > 0 {
		return replicas, nil
	}
	c, err := config.LoadPublic(configuration)
	if err != nil {
		return nil, fmt.Errorf("%w; name the group with --dir, --config or --http", err)
	}
	return c.Replicas, nil
}

// view is what one replica says of itself.
type view struct {
	Name, State, Leader, Digest, Reason string
	Epoch, Index, Position              uint64
	Resets                              uint64
	LeaderChanges                       uint64 `json:"leader_changes"`
	RepairBytes                         uint64 `json:"repair_bytes"`
	DiskTrouble                         string `json:"disk_trouble"`

	whole json.RawMessage
	err   error
}

func survey(ctx context.Context, replicas []config.Replica) []view {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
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
	for _, v := range views {
		if v.DiskTrouble != "" {
			fmt.Fprintf(table, "%s: its disk is %s\n", v.Name, v.DiskTrouble)
		}
	}
	return table.Flush()
}

func showJSON(out io.Writer, views []view) error {
	answers := make([]any, len(views))
	for i, v := range views {
		if answers[i] = v.whole; v.err != nil {
			answers[i] = map[string]string{"name": v.Name, "state": v.State, "error": v.err.Error()}
		}
	}
	encoder := json.NewEncoder(out)
	encoder.SetIndent("", "  ")
	return encoder.Encode(answers)
}
