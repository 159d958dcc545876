package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/client"
)

type epochJSON struct {
	client.Stamp
	Previous      client.Stamp `json:"previous"`
	Lossy         bool         `json:"lossy"`
	RollCall      bool         `json:"roll_call"`
	LastIndex     uint64       `json:"last_index,omitempty"`
	LostFrom      uint64       `json:"lost_from,omitempty"`
	LostKeys      []string     `json:"lost_keys,omitempty"`
	LostLeases    bool         `json:"lost_leases"`
	LostProducers bool         `json:"lost_producers,omitempty"`
	Restored      client.Stamp `json:"restored,omitzero"`
	Complete      bool         `json:"complete,omitempty"`
}

func epochsCommand() *cobra.Command {
	return connected(&cobra.Command{
		Use:   "epochs",
		Short: "List the group's epochs, and what each may have lost",
		Long: `When a group loses confirmed data, as when a majority of it is corrupted or a backup
is restored, it opens a new epoch. So does the roll call after a blackout,
which loses nothing unless a majority of disks has gone back in time. This lists
the latest epochs, oldest first.`,
		Example: `  keelhaul epochs
  keelhaul epochs --json`,
		Args: cobra.NoArgs,
	}, func(r *run) error {
		epochs, now, err := r.Epochs(r.ctx)
		if err != nil {
			return err
		}
		var text strings.Builder
		resets := []epochJSON{}
		for _, epoch := range epochs {
			reset := epochJSON{Stamp: epoch.Opened, Previous: epoch.Previous, Lossy: epoch.Lossy, LostLeases: epoch.LostLeases}
			reset.LostFrom, reset.Restored, reset.Complete = epoch.LostFrom, epoch.Restored, epoch.Complete
			reset.RollCall, reset.LastIndex, reset.LostProducers = epoch.RollCall, epoch.LastIndex, epoch.LostProducers
			for _, span := range epoch.LostKeys {
				reset.LostKeys = append(reset.LostKeys, span.String())
			}
			resets = append(resets, reset)
			text.WriteString(describe(reset))
		}
		if len(epochs) == 0 {
			text.WriteString("no resets on record\n")
		}
		return r.print(struct {
			client.Stamp
			Resets []epochJSON `json:"resets"`
		}{now, resets}, "%snow at %v", &text, now)
	})
}

func describe(reset epochJSON) string {
	text := fmt.Sprintf("epoch %d opened at index %d\n", reset.Epoch, reset.Index)
	switch {
	case reset.RollCall:
		return text + fmt.Sprintf("  a roll call went on from index %d, and lost nothing unless a majority of disks were old or dead\n", reset.LastIndex)
	case reset.Complete && (reset.Previous == reset.Restored || reset.Previous == client.Stamp{}):
		// So it is after a takeover, since a reserve cannot know how far the old site got.
		return text + fmt.Sprintf("  restored a backup of %v\n  may have lost: writes after that\n", reset.Restored)
	case reset.Complete:
		return text + fmt.Sprintf("  restored a backup of %v, in place of %v\n", reset.Restored, reset.Previous)
	case reset.Restored != client.Stamp{}:
		text += fmt.Sprintf("  ended a restore of %v that was not finished, and took nothing from it\n", reset.Restored)
	}
	switch {
	case reset.Previous == client.Stamp{}:
		text += "  may have lost: anything\n"
	case reset.Lossy:
		text += fmt.Sprintf("  may have lost: writes after %v\n", reset.Previous)
	default:
		text += fmt.Sprintf("  went on from %v, and lost nothing\n", reset.Previous)
	}
	for _, span := range reset.LostKeys {
		text += "  may have lost: " + span + "\n"
	}
	if reset.LostLeases {
		text += "  may have lost: leases, and their keys\n"
	}
	if reset.LostProducers {
		text += "  lost: some producers, whose repeated writes apply again\n"
	}
	return text
}
