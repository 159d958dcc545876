package cli

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/client"
)

// maxInput is enough above the largest value for the group to refuse it.
const maxInput = 2 << 20

type putOptions struct {
	lease    string
	ttl      time.Duration
	modified uint64
	once     onceOptions
}

func putCommand() *cobra.Command {
	var o putOptions
	command := connected(&cobra.Command{
		Use:   "put KEY [VALUE]",
		Short: "Write a key",
		Long:  "Write a key. Without VALUE, the value is read from standard input.",
		Example: `  keelhaul put feeder/7 open
  keelhaul put plan/today < plan.json
  keelhaul put --ttl 30s crew/4 on-site
  keelhaul put --if-modified 0 owner me     # only if the key does not exist`,
		Args: cobra.RangeArgs(1, 2),
	}, o.put)
	command.Flags().StringVar(&o.lease, "lease", "", "end the key with this lease")
	command.Flags().DurationVar(&o.ttl, "ttl", 0, "end the key after this long, with a lease of its own")
	command.Flags().Uint64Var(&o.modified, "if-modified", 0, "write only if the key was last written at this `index`; 0 means that it must not exist")
	command.MarkFlagsMutuallyExclusive("lease", "ttl")
	o.once.addTo(command)
	command.MarkFlagsMutuallyExclusive("producer", "ttl") // each run would have another lease, and so be another write
	return command
}

func (o *putOptions) put(r *run) error {
	value, err := r.value()
	if err != nil {
		return err
	}
	lease, err := o.leaseID(r)
	if err != nil {
		return err
	}
	key := r.args[0]
	// These are the HTTP API's requests, so that either can repeat a producer's write.
	op, guarded := client.Put(key, value).WithLease(lease), r.command.Flags().Changed("if-modified")
	if guarded {
		op = op.IfModified(o.modified)
	}
	result, err := o.once.do(r, op)
	switch {
	case err != nil:
		return err
	case guarded && !result.Succeeded && !result.Results[0].Found():
		return fmt.Errorf("not written: there is no key %q; create it with --if-modified 0", key)
	case guarded && !result.Succeeded:
		return fmt.Errorf("not written: %q was last written at index %d; read it again", key, result.Results[0].Entry().Modified)
	}
	return r.print(writtenBy(result), "OK (%v)", result.Stamp)
}

func (r *run) value() ([]byte, error) {
	if len(r.args) == 2 {
		return []byte(r.args[1]), nil
	}
	return interruptibly(r.ctx, func() ([]byte, error) { return io.ReadAll(io.LimitReader(r.command.InOrStdin(), maxInput)) })
}

func (o *putOptions) leaseID(r *run) (client.LeaseID, error) {
	switch {
	case o.lease != "":
		return parseLease(o.lease)
	case o.ttl < 0:
		return 0, errors.New("--ttl must be positive")
	case o.ttl > 0:
		granted, err := r.Do(r.ctx, client.GrantLease(o.ttl))
		return granted.Lease, err
	}
	return 0, nil
}

func delCommand() *cobra.Command {
	var prefix, all bool
	var once onceOptions
	command := connected(&cobra.Command{
		Use:   "del KEY",
		Short: "Delete a key, or the keys under a prefix",
		Long:  "Delete a key, or the keys under a prefix, and print how many there were.",
		Example: `  keelhaul del feeder/7
  keelhaul del --prefix feeder/`,
		Args: cobra.ExactArgs(1),
	}, func(r *run) error {
		// An unset shell variable should not be able to empty a region.
		if prefix && r.args[0] == "" && !all {
			return errors.New("an empty prefix would delete every key; add --all if you mean that")
		}
		result, err := once.do(r, client.DeleteAll(spanOf(r.args[0], prefix)))
		if err != nil {
			return err
		}
		return r.print(struct {
			writtenJSON
			Deleted int64 `json:"deleted"`
		}{writtenBy(result), result.Count}, "%d", result.Count)
	})
	command.Flags().BoolVar(&prefix, "prefix", false, "delete every key that begins with KEY")
	command.Flags().BoolVar(&all, "all", false, "allow an empty prefix")
	return once.addTo(command)
}

func addCommand() *cobra.Command {
	var once onceOptions
	command := connected(&cobra.Command{
		Use:   "add KEY [DELTA]",
		Short: "Add to a counter",
		Long: `Add DELTA, or 1, to a counter, and print the sum. A counter is a key that holds
a decimal number; a missing key counts as 0. Put -- before a negative DELTA.
One command adds at most once. If its outcome is unknown, a second may add again,
unless both have the same --producer and --sequence.`,
		Example: `  keelhaul add trips
  keelhaul add meter/12 250 --producer rtu-12 --sequence 8812
  keelhaul add spares -- -1`,
		Args: cobra.RangeArgs(1, 2),
	}, func(r *run) (err error) {
		delta := int64(1)
		if len(r.args) == 2 {
			if delta, err = strconv.ParseInt(r.args[1], 10, 64); err != nil {
				return fmt.Errorf("%q is not a whole number of 64 bits", r.args[1])
			}
		}
		result, err := once.do(r, client.Add(r.args[0], delta))
		if err != nil {
			return err
		}
		return r.print(struct {
			writtenJSON
			Value int64 `json:"value"`
		}{writtenBy(result), result.Counter}, "%d", result.Counter)
	})
	return once.addTo(command)
}
