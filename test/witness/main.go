// Witness records what clients of a Keelhaul group send and get back while it fails, and judges
// the record against the promises. See README.md.
package main

import (
	"context"
	"flag"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"
)

const usage = `usage: witness record [-pace D] HOST:PORT,... > RECORD   (until SIGTERM or Ctrl-C)
       witness judge FAULTS < RECORD`

func main() {
	log.SetFlags(0)
	if len(os.Args) < 3 {
		log.Fatal(usage)
	}
	switch os.Args[1] {
	case "record":
		pace := flag.Duration("pace", 15*time.Millisecond, "how long each client rests between calls")
		flag.CommandLine.Parse(os.Args[2:])
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		defer stop()
		if err := record(ctx, strings.Split(flag.Arg(0), ","), *pace, os.Stdout); err != nil {
			log.Fatal(err)
		}
	case "judge":
		notes := must(readNotes(string(must(os.ReadFile(os.Args[2])))))
		if !judge(must(readRecord(os.Stdin)), notes).print(os.Stdout) {
			os.Exit(1)
		}
	default:
		log.Fatal(usage)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
