package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/client"
)

func leaderCommand() *cobra.Command {
	var watch bool
	command := connected(&cobra.Command{
		Use:   "leader NAME",
		Short: "Show who holds a lock",
		Long: `Print the fencing token of a lock's holder, and the value that it gave the lock.
Fail if nobody holds it. With --watch, print "none" for that, and go on until Ctrl-C.`,
		Example: `  keelhaul lock dispatch --value "$(hostname)" -- ./dispatcher &
  keelhaul leader dispatch --watch`,
		Args: cobra.ExactArgs(1),
	}, func(r *run) error {
		if r.args[0] == "" {
			return errors.New("the lock's name is empty")
		} else if watch {
			return r.watchLeader()
		}
		leader, err := r.Leader(r.ctx, r.args[0])
		if err != nil {
			return err
		} else if !leader.Found {
			return fmt.Errorf("nobody holds the lock %q", r.args[0])
		}
		return r.printLeader(leader)
	})
	command.Flags().BoolVar(&watch, "watch", false, "print each new holder")
	return command
}

func (r *run) watchLeader() error {
	for leader, err := range r.WatchLeader(r.ctx, r.args[0]) {
		if err == nil {
			err = r.printLeader(leader)
		}
		if err != nil && !r.interrupted() {
			return err
		}
	}
	return nil
}

func (r *run) printLeader(leader client.Leader) error {
	object := struct {
		client.Stamp
		Found bool   `json:"found"`
		Token uint64 `json:"token,omitempty"`
		entryJSON
	}{Stamp: leader.Stamp, Found: leader.Found, Token: leader.Token}
	if !leader.Found {
		return r.print(object, "none")
	}
	object.Value, object.ValueBase64 = textOrBytes(leader.Value)
	return r.print(object, "%d\t%s", leader.Token, show(leader.Value))
}
