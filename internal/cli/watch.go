package cli

import (
	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/client"
)

func watchCommand() *cobra.Command {
	var prefix bool
	var after client.Stamp
	var limit int
	command := connected(&cobra.Command{
		Use:   "watch KEY",
		Short: "Print the changes to a key, or under a prefix, as they happen",
		Long: `Print a line for each change until Ctrl-C: its index, put or del, the key, and
the value. None is missed or repeated when replicas fail. A new epoch ends the
watch with an error, unless a roll call opened it and kept all that was printed.`,
		Example: `  keelhaul watch --prefix feeder/
  keelhaul watch --after 1200 feeder/7
  keelhaul watch --limit 1 feeder/7     # wait for the next change`,
		Args: cobra.ExactArgs(1),
	}, func(r *run) error {
		if r.command.Flags().Changed("after") {
			after.Index = max(after.Index, 1) // To the client, zero means now. No change has the index 1.
		}
		seen := 0
		for change, err := range r.Watch(r.ctx, spanOf(r.args[0], prefix), after) {
			for i := 0; err == nil && i < len(change.Events); i++ {
				err = r.printEvent(change.Stamp, change.Events[i])
			}
			if seen++; r.interrupted() {
				break
			} else if err != nil || seen == limit {
				return err
			}
		}
		return nil
	})
	command.Flags().BoolVar(&prefix, "prefix", false, "watch every key that begins with KEY")
	command.Flags().Uint64Var(&after.Index, "after", 0, "begin with the changes after this `index` (default: now)")
	command.Flags().IntVar(&limit, "limit", 0, "stop after this many requests' changes")
	return command
}

func (r *run) printEvent(stamp client.Stamp, event client.Event) error {
	object := struct {
		client.Stamp
		Type string `json:"type"`
		entryJSON
	}{stamp, "put", jsonOf(event.Entry, !event.Deleted)}
	if event.Deleted {
		object.Type = "del"
		return r.print(object, "%d\tdel\t%s", stamp.Index, show(event.Key))
	}
	return r.print(object, "%d\tput\t%s\t%s", stamp.Index, show(event.Key), show(event.Value))
}
