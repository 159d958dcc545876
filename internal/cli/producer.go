package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/client"
)

// onceOptions are the flags by which a write names a producer, or a fence.
type onceOptions struct {
	producer string
	sequence uint64
	fenced   bool
}

func (o *onceOptions) addTo(command *cobra.Command) *cobra.Command {
	command.Flags().StringVar(&o.producer, "producer", "", "write under this `name`, so that the same command can be repeated and applies once")
	command.Flags().Uint64Var(&o.sequence, "sequence", 0, "the producer's `number` for this write: at least 1, and above its last")
	command.Flags().BoolVar(&o.fenced, "fenced", false, "write only while the \"keelhaul lock\" that runs this command holds its lock")
	command.MarkFlagsRequiredTogether("producer", "sequence")
	return command
}

func (o *onceOptions) do(r *run, op client.Op) (client.Result, error) {
	if o.fenced {
		fence, err := inheritedFence()
		if err != nil {
			return client.Result{}, err
		}
		op = op.Fenced(fence)
	}
	if !r.command.Flags().Changed("producer") {
		return r.Do(r.ctx, op)
	}
	result, err := r.Do(r.ctx, op.Once(o.producer, o.sequence))
	if err != nil {
		return result, repeatable{err}
	}
	if result.Duplicate {
		r.command.PrintErrf("a duplicate: this is the answer from %v\n", result.First)
	}
	return result, nil
}

// repeatable is the error of a write that is safe to send again.
type repeatable struct{ error }

func (r repeatable) Unwrap() error { return r.error }

// writtenJSON is what every write prints.
type writtenJSON struct {
	client.Stamp
	Duplicate bool `json:"duplicate,omitempty"`
}

func writtenBy(result client.Result) writtenJSON { return writtenJSON{result.Stamp, result.Duplicate} }

func producerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "producer",
		Short: "List and retire the names under which writes apply once",
		Long: `A put, put-many, del or add with --producer and --sequence applies once, however often it is
repeated. The group keeps each producer's latest write until the name is retired.`,
		Example: `  keelhaul add meter/7 5 --producer rtu-7 --sequence 8812
  keelhaul producer list`,
	}
	command.AddCommand(connected(&cobra.Command{
		Use:     "list [NAME]",
		Short:   "Print each producer's latest sequence",
		Example: "  keelhaul producer list rtu-7",
		Args:    cobra.MaximumNArgs(1),
	}, listProducers), connected(&cobra.Command{
		Use:     "retire NAME",
		Short:   "Forget a producer, and free its name",
		Long:    "Forget a producer, and free its name. Stop it first: a write that it repeats afterwards applies again.",
		Example: "  keelhaul producer retire rtu-7",
		Args:    cobra.ExactArgs(1),
	}, retireProducer))
	return command
}

func listProducers(r *run) error {
	op := client.ListProducers()
	if len(r.args) > 0 {
		op = client.InspectProducer(r.args[0])
	}
	result, err := r.Do(r.ctx, op)
	for _, p := range result.Producers {
		if err := r.print(p, "%s\t%d", show(p.Name), p.Sequence); err != nil {
			return err
		}
	}
	return err
}

func retireProducer(r *run) error {
	result, err := r.Do(r.ctx, client.RetireProducer(r.args[0]))
	switch {
	case err != nil:
		return err
	case result.Count == 0:
		return fmt.Errorf("there is no producer %q", r.args[0])
	}
	return r.print(result.Stamp, "OK (%v)", result.Stamp)
}
