package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/client"
)

// exit is a variable for the sake of tests.
var exit = os.Exit

const defaultTTL = 10 * time.Second

func lockCommand() *cobra.Command {
	var options client.LockOptions
	var noWait bool
	var value string
	command := connected(&cobra.Command{
		Use:   "lock NAME [-- COMMAND [ARGUMENT...]]",
		Short: "Run a command while holding a lock",
		Long: `Wait for a lock, run a command, release the lock, and exit as the command did.
Without a command, print the fencing token and hold the lock until Ctrl-C.

If the lock may have been lost, or this program is stopped or killed, the command
and all that it has started get SIGTERM, and SIGKILL two seconds later. So does
what a command that fails leaves running. They are never left at work beyond the
lock's time to live: if renewals fail, SIGTERM comes a tenth of it early, and
SIGKILL just before the lock can run out. A --ttl under 3s can shorten the two seconds.
A step that runs as another user, as through sudo, cannot be stopped unless this
program runs as root, or in a control group that is delegated to its user, as by
systemd's Delegate=yes. Otherwise put sudo before "keelhaul lock", not after it.
One that has just left its process group can escape too; see docs/LIMITS.md.

A whole machine can always be paused for longer than that, so the command also
gets $KEELHAUL_LOCK_TOKEN, which is higher for each holder than for the last:
have what the lock protects refuse a token below one that it has seen.
For writes to the group itself, give put, put-many, del or add the flag --fenced.`,
		Example: `  keelhaul lock switching -- ./open-feeder 7
  keelhaul lock --no-wait nightly -- sh -c 'backup --fence $KEELHAUL_LOCK_TOKEN'`,
		Args: cobra.MinimumNArgs(1),
	}, func(r *run) error {
		if r.args[0] == "" {
			return errors.New("the lock's name is empty")
		}
		options.Value = []byte(value)
		acquire := r.Lock
		if noWait {
			acquire = r.TryLock
		}
		lock, err := acquire(r.ctx, r.args[0], options)
		if err != nil {
			return err
		}
		status, err := r.hold(lock, cmp.Or(options.TTL, defaultTTL), r.args[1:])
		if failure := lock.Unlock(context.WithoutCancel(r.ctx)); failure != nil {
			r.warn("the lock will be released when its time to live runs out: %v", advised{error: failure})
		}
		if err == nil && status != 0 {
			r.Close() // or its session would stay
			exit(status)
		}
		return err
	})
	command.Flags().DurationVar(&options.TTL, "ttl", defaultTTL, "how long the lock outlives a holder that dies")
	command.Flags().DurationVar(&options.Grace, "grace", 0, "how long to wait after a blackout, a reset or a restore: the longest --ttl that anyone uses (default: --ttl)")
	command.Flags().StringVar(&value, "value", "", "what \"keelhaul leader\" shows while the lock is held")
	command.Flags().BoolVar(&noWait, "no-wait", false, "fail if the lock is held")
	return command
}

func (r *run) hold(lock *client.Lock, ttl time.Duration, argv []string) (status int, err error) {
	ctx, cancel := context.WithCancel(lock.Context())
	defer cancel()
	defer context.AfterFunc(r.ctx, cancel)()
	var lost error
	if len(argv) == 0 {
		token := struct {
			Token uint64 `json:"token"`
		}{lock.Token()}
		if err = r.print(token, "%d", lock.Token()); err == nil {
			<-ctx.Done()
		}
	} else {
		term := &term{lock: lock, notice: min(ttl/10, killAfter)}
		status, err = r.runGuarded(argv, append(os.Environ(), fmt.Sprint("KEELHAUL_LOCK_TOKEN=", lock.Token()), "KEELHAUL_LOCK_KEY="+lock.Key()), term, ctx.Done())
		if term.cut {
			lost = errors.New("no renewal was confirmed in time")
		}
	}
	if lost = cmp.Or(lock.Err(), lost); lost != nil {
		// The cause is text only: its advice is about leases, not locks.
		return 0, fmt.Errorf("lost the lock %q, so check what was done under it: %s", r.args[0], lost.Error())
	}
	return status, err
}

// inheritedFence is that of the lock under which this program runs.
func inheritedFence() (client.Condition, error) {
	key := os.Getenv("KEELHAUL_LOCK_KEY")
	token, err := strconv.ParseUint(os.Getenv("KEELHAUL_LOCK_TOKEN"), 10, 63)
	if err != nil || !strings.Contains(key, "/") {
		return client.Condition{}, errors.New(`--fenced needs $KEELHAUL_LOCK_KEY and $KEELHAUL_LOCK_TOKEN: run this command under "keelhaul lock NAME --"`)
	}
	return client.Fence(key, token), nil
}
