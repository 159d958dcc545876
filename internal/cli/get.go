package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/client"
)

const pageSize = 1000

type getOptions struct {
	prefix, keysOnly, count bool
	limit                   int
	at                      uint64
	// outlastHistory goes on at the present if the index has been compacted, for a caller that guards each key by itself.
	outlastHistory bool
}

func getCommand() *cobra.Command {
	var o getOptions
	command := connected(&cobra.Command{
		Use:   "get KEY",
		Short: "Print a key's value, or the keys under a prefix",
		Long: `Print a key's value, or fail if there is no such key. With --prefix, print a
line for each key, all as they were at one moment: the key, a tab, and its value.
Keys and values that are not plain text are quoted, but one value that goes to a
pipe or a file keeps its exact bytes.`,
		Example: `  keelhaul get feeder/7
  keelhaul get --prefix feeder/
  keelhaul get --prefix --keys-only ""
  keelhaul get --json feeder/7`,
		Args: cobra.ExactArgs(1),
	}, o.get)
	command.Flags().BoolVar(&o.prefix, "prefix", false, "read every key that begins with KEY")
	command.Flags().BoolVar(&o.keysOnly, "keys-only", false, "leave out the values")
	command.Flags().BoolVar(&o.count, "count", false, "print only the number of keys")
	command.Flags().IntVar(&o.limit, "limit", 0, "print at most this many keys")
	command.Flags().Uint64Var(&o.at, "at", 0, "read the keys as they were at this `index`")
	return command
}

func (o *getOptions) get(r *run) error {
	span := spanOf(r.args[0], o.prefix)
	if o.count {
		result, err := r.Do(r.ctx, client.Count(span).At(o.at))
		if err != nil {
			return err
		}
		return r.print(struct {
			client.Stamp
			Count int64 `json:"count"`
		}{result.Stamp, result.Count}, "%d", result.Count)
	}

	printed := 0
	err := o.each(r, span, func(entry client.Entry, at client.Stamp) error {
		printed++
		return o.print(r, entry, at)
	})
	if err == nil && printed == 0 && !o.prefix {
		return fmt.Errorf("there is no key %v; add --prefix to list those that begin with it", spanOf(r.args[0], false))
	}
	return err
}

// each reads a span in pages, all as of one index.
func (o *getOptions) each(r *run, span client.Span, visit func(client.Entry, client.Stamp) error) error {
	at, size, visited := o.at, pageSize, 0
	for more := true; more && (o.limit <= 0 || visited < o.limit); {
		op := client.List(span).At(at).Limit(size)
		if o.limit > 0 {
			op = op.Limit(min(size, o.limit-visited))
		}
		if o.keysOnly {
			op = op.KeysOnly()
		}
		page, err := r.Do(r.ctx, op)
		switch {
		case errors.Is(err, client.ErrTooMuchWork) && size > 1:
			size /= 10
			continue
		case errors.Is(err, client.ErrCompacted) && o.outlastHistory && at != 0:
			at = 0
			continue
		case err != nil:
			return err
		case at == 0:
			at = page.Stamp.Index
		}
		for _, entry := range page.Entries {
			if err := visit(entry, client.Stamp{Epoch: page.Stamp.Epoch, Index: at}); err != nil {
				return err
			}
			span = span.After(entry.Key)
		}
		visited, more = visited+len(page.Entries), page.More
	}
	return nil
}

func (o *getOptions) print(r *run, entry client.Entry, stamp client.Stamp) error {
	object := struct {
		client.Stamp
		entryJSON
	}{stamp, jsonOf(entry, !o.keysOnly)}
	switch {
	case o.keysOnly:
		return r.print(object, "%s", show(entry.Key))
	case o.prefix:
		return r.print(object, "%s\t%s", show(entry.Key), show(entry.Value))
	case r.onTerminal():
		return r.print(object, "%s", showLines(entry.Value))
	}
	return r.print(object, "%s", entry.Value)
}
