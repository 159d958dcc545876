// Audit records what clients send to a group and get back, and judges that
// record against the promises in docs/PROMISES.md. It was written from the
// documents alone, and shares no code with the project's own judge.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	if len(args) == 0 || args[0] != "record" && args[0] != "judge" {
		return errors.New("usage: audit record|judge [flags]")
	}
	flags := flag.NewFlagSet(args[0], flag.ExitOnError)
	path := flags.String("history", "history.jsonl", "the record")
	if args[0] == "record" {
		endpoints := flags.String("endpoints", "", "the replicas' client addresses, in seat order")
		pages := flags.String("http", "", "their HTTP addresses, in the same order")
		var keys credentials
		flags.StringVar(&keys.full, "keys", "", "use TLS, with the directory of a client that has all rights")
		flags.StringVar(&keys.limited, "limited", "", "also trespass, with the directory of a client that may write only "+permitted)
		flags.StringVar(&keys.revoked, "revoked", "", "also trespass, with the directory of a client that has been revoked")
		flags.Parse(args[1:])
		if *endpoints == "" || strings.Count(*endpoints, ",") != strings.Count(*pages, ",") {
			return errors.New("give as many --http addresses as --endpoints")
		}
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		defer stop()
		return record(ctx, *path, strings.Split(*endpoints, ","), strings.Split(*pages, ","), keys)
	}
	faultsPath := flags.String("faults", "faults.jsonl", "the faults that were injected, one JSON object to a line")
	seats := flags.Int("replicas", 9, "the size of the group")
	memory := flags.Int64("memory", 0, "the most resident bytes that a replica may have (default 1.5 times the state plus 512 MiB)")
	flags.Parse(args[1:])
	history, err := readLines[Op](*path)
	if err != nil {
		return err
	}
	faults, err := readLines[Fault](*faultsPath)
	if err != nil {
		return err
	}
	j := judge(os.Stdout, history, faults, *seats, *memory)
	if len(j.misses) > 0 {
		return fmt.Errorf("missed: %v", j.misses)
	}
	fmt.Println("every check held")
	return nil
}
