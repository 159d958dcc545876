// Package cli has the commands that use a group as a client does, such as get, watch, lock and
// backup. The program adds them to its root command by calling [Commands].
package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	xterm "golang.org/x/term"

	"github.com/keelhaul/keelhaul/client"
)

// Commands returns them all.
func Commands() []*cobra.Command {
	return []*cobra.Command{
		getCommand(), putCommand(), putManyCommand(), delCommand(), addCommand(), producerCommand(),
		watchCommand(), leaseCommand(), lockCommand(), leaderCommand(), guardCommand(), epochsCommand(), auditCommand(), topCommand(),
		backupCommand(), restoreCommand(), importCommand(), mirrorCommand(), revertCommand(),
	}
}

// run is one run of a command.
type run struct {
	*client.Client
	config client.Config
	// earlier says that the group runs a program from before reserves, which may not check that it is empty.
	earlier bool
	// site is what the endpoints have said of the group that a restore is for.
	site []sighting
	// ctx ends at Ctrl-C.
	ctx     context.Context
	command *cobra.Command
	args    []string

	endpoints         []string
	group             string
	cacert, cert, key string
	timeout           time.Duration
	json              bool
}

// connected gives a command the flags that reach a group, and an action.
func connected(command *cobra.Command, action func(*run) error) *cobra.Command {
	r := &run{command: command}
	flags := command.Flags()
	flags.StringSliceVar(&r.endpoints, "endpoints", nil, "the replicas' client addresses (default: $KEELHAUL_ENDPOINTS, or the nine that \"keelhaul up\" starts)")
	flags.StringVar(&r.group, "group", os.Getenv("KEELHAUL_GROUP"), "use only the group with this id, which \"keelhaul status --json\" shows ($KEELHAUL_GROUP)")
	flags.StringVar(&r.cacert, "cacert", os.Getenv("KEELHAUL_CACERT"), "use TLS, and trust this authority's certificate ($KEELHAUL_CACERT)")
	flags.StringVar(&r.cert, "cert", os.Getenv("KEELHAUL_CERT"), "the client's certificate ($KEELHAUL_CERT)")
	flags.StringVar(&r.key, "key", os.Getenv("KEELHAUL_KEY"), "the client's private key ($KEELHAUL_KEY)")
	flags.DurationVar(&r.timeout, "timeout", 5*time.Second, "how long to wait for each answer, in an overload too")
	flags.BoolVar(&r.json, "json", false, "print JSON, an object to a line")

	command.ValidArgsFunction = cobra.NoFileCompletions
	if check := command.Args; check != nil {
		command.Args = func(command *cobra.Command, args []string) error {
			if err := check(command, args); err != nil {
				return fmt.Errorf("%w; usage: %s", err, command.UseLine())
			}
			return nil
		}
	}
	command.RunE = func(command *cobra.Command, args []string) error {
		ctx, stop := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM)
		defer stop()
		r.ctx, r.args = ctx, args
		if err := r.connect(); err != nil {
			return advise(err)
		}
		defer func() { r.Close() }() // An action may replace the client.
		return advise(explainUnsigned(action(r)))
	}
	return command
}

func (r *run) connect() (err error) {
	config := client.Config{Endpoints: r.endpoints, Group: r.group, Timeout: r.timeout, Patient: true, NoEnvironment: true} // The flags have read it.
	if len(config.Endpoints) == 0 {
		config.Endpoints = defaultEndpoints()
	}
	if r.cacert != "" || r.cert != "" || r.key != "" {
		if config.TLS, err = client.LoadTLS(r.cacert, r.cert, r.key); err != nil {
			return fmt.Errorf("%w\nkeelhaul init puts ca.crt, client.crt and client.key in DIR/keys/client", err)
		}
	}
	config.Endpoints = client.SplitEndpoints(config.Endpoints...)
	r.config = config
	r.Client, err = client.New(config)
	return err
}

func defaultEndpoints() (endpoints []string) {
	if list := os.Getenv("KEELHAUL_ENDPOINTS"); list != "" {
		return []string{list}
	}
	for seat := range 9 {
		endpoints = append(endpoints, fmt.Sprintf("127.0.0.1:%d", 2379+10*seat))
	}
	return endpoints
}

func (r *run) out() io.Writer { return r.command.OutOrStdout() }

func (r *run) onTerminal() bool {
	file, isFile := r.out().(*os.File)
	return isFile && xterm.IsTerminal(int(file.Fd()))
}

// print writes an object if --json was given, and otherwise a line of text.
func (r *run) print(object any, format string, args ...any) error {
	if r.json {
		return writeJSON(r.out(), object)
	}
	_, err := fmt.Fprintf(r.out(), format+"\n", args...)
	return err
}

// warn tells the person something, without disturbing what a script reads.
func (r *run) warn(format string, args ...any) {
	fmt.Fprintf(r.command.ErrOrStderr(), format+"\n", args...)
}

// interrupted reports whether Ctrl-C came, which is how endless commands end.
func (r *run) interrupted() bool { return r.ctx.Err() != nil }

// interruptibly lets Ctrl-C end a command even while it waits for a terminal or a pipe. The wait is then left behind.
func interruptibly[T any](ctx context.Context, wait func() (T, error)) (none T, _ error) {
	var result T
	ended := make(chan error, 1)
	go func() {
		var err error
		result, err = wait()
		ended <- err
	}()
	select {
	case err := <-ended:
		return result, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}
