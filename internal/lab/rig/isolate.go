package rig

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"
)

// urgency is how much the wire's priority is raised, so that it keeps time on cores that it shares.
// The programs that it starts give it back.
const urgency = 15

// isolate makes a run in a process with its own network, mounts and process ids. Whatever the run
// started ends with that process, and runs side by side cannot clash. The run stops, and deletes its
// disks, when its standard input is closed, which happens even if this process is killed.
func isolate(ctx context.Context, p plan, progress io.Writer) (r []result, _ error) {
	self, err := os.Executable()
	if err := errors.Join(err, os.MkdirAll(p.Logs, 0o755)); err != nil {
		return r, err
	}
	args := slices.Concat([]string{"--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"},
		pinned(p.Cores.Wire, -urgency), []string{self, "measure", "inside"})
	var report bytes.Buffer
	inside := exec.Command("unshare", args...)
	inside.Stdout, inside.Stderr, inside.SysProcAttr = &report, progress, &syscall.SysProcAttr{Setpgid: true}
	lifeline, err := inside.StdinPipe()
	if err != nil {
		return r, err
	}
	if err := inside.Start(); err != nil {
		return r, err
	}
	defer context.AfterFunc(ctx, func() { lifeline.Close() })()
	err = errors.Join(json.NewEncoder(lifeline).Encode(p), inside.Wait())
	if err := cmp.Or(err, json.Unmarshal(report.Bytes(), &r)); err != nil {
		return r, fmt.Errorf("the run broke off: %w", err)
	}
	return r, nil
}

func insideCommand() *cobra.Command {
	return &cobra.Command{
		Use: "inside", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if os.Getpid() != 1 {
				return errors.New("this changes the network and the mounts, so only measure may start it")
			}
			signal.Ignore(syscall.SIGPIPE) // the reader of the progress may have gone
			var p plan
			if err := json.NewDecoder(command.InOrStdin()).Decode(&p); err != nil {
				return err
			}
			ctx, stop := context.WithCancel(command.Context())
			defer stop()
			go func() {
				_, _ = io.Copy(io.Discard, command.InOrStdin())
				stop()
			}()
			r := &run{plan: p, progress: command.ErrOrStderr()}
			if err := r.perform(ctx); err != nil {
				r.record(ctx, err)
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(r.results)
		},
	}
}
