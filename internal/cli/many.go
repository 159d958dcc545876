package cli

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/userfile"
)

// maxChangesText allows for the largest write in UTF-16, with escapes.
const maxChangesText = 16 << 20

func putManyCommand() *cobra.Command {
	var once onceOptions
	command := connected(&cobra.Command{
		Use:   "put-many [FILE]",
		Short: "Change several keys at once",
		Long: `Change up to 1,000 keys at one index: all of them, or none. FILE, or else standard
input, has one JSON object. A string or a number is written as it stands, and null
deletes its key. Keys and values together may have 1.5 MiB.`,
		Example: `  echo '{"setpoints/7": "230", "setpoints/8": null}' | keelhaul put-many
  keelhaul lock dispatch -- keelhaul put-many --fenced plan.json`,
		Args: cobra.MaximumNArgs(1),
	}, func(r *run) error {
		text, err := interruptibly(r.ctx, r.changesText)
		if err != nil {
			return err
		}
		op, err := changesIn(text)
		if err != nil {
			return err
		}
		result, err := once.do(r, op)
		if err != nil {
			return err
		}
		return r.print(writtenBy(result), "OK (%v)", result.Stamp)
	})
	command.ValidArgsFunction = nil
	return once.addTo(command)
}

func (r *run) changesText() ([]byte, error) {
	input := r.command.InOrStdin()
	if len(r.args) > 0 && r.args[0] != "-" {
		file, err := os.Open(r.args[0])
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input = file
	}
	text, err := io.ReadAll(io.LimitReader(input, maxChangesText+1))
	if len(text) > maxChangesText {
		return nil, client.ErrTooLarge
	}
	return userfile.Text(text), err
}

func changesIn(text []byte) (op client.Op, _ error) {
	var changes map[string]jsontext.Value
	switch err := json.Unmarshal(text, &changes); {
	case err != nil:
		return op, fmt.Errorf("the changes must be one JSON object in UTF-8, with each key once: %.300s", err.Error())
	case len(changes) == 0:
		return op, errors.New("the changes name no key")
	case len(changes) > pb.MaxLongTxnOps:
		return op, fmt.Errorf("the changes name %d keys, and at most %d can change at once", len(changes), pb.MaxLongTxnOps)
	}
	values, deletions := map[string][]byte{}, []string(nil)
	for key, value := range changes {
		switch value.Kind() {
		case 'n':
			deletions = append(deletions, key)
		case '0':
			values[key] = value
		case '"':
			values[key], _ = jsontext.AppendUnquote(nil, value) // It has been checked.
		default:
			return op, fmt.Errorf("the value of %.200q must be a string, a number or null", key)
		}
	}
	return client.PutMany(values, deletions...), nil
}
