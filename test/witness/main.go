// Witness records what clients of a Keelhaul group send and get back while it fails, and judges
// the record against the promises. See README.md.
package main

import (
	"cmp"
	"context"
	"flag"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"
)

const usage = `usage: witness record [-pace D] [-drivers "PROGRAM..."] [-gateways HOST:PORT,...] [-keys DIR [-limited DIR] [-revoked DIR]] HOST:PORT,... > RECORD   (until SIGTERM or Ctrl-C)
       witness judge [-memory BYTES] FAULTS < RECORD
       witness blind [-injections N] [-port PORT] BIN`

func main() {
	log.SetFlags(0)
	if len(os.Args) < 3 {
		log.Fatal(usage)
	}
	switch os.Args[1] {
	case "record":
		pace := flag.Duration("pace", 15*time.Millisecond, "how long each client rests between calls")
		drivers := flag.String("drivers", "", "also use the clients behind these programs")
		gateways := flag.String("gateways", "", "have the clients that choose their own replica use these gateways")
		var keys credentials
		flag.StringVar(&keys.full, "keys", "", "use TLS, with the directory of a client that has all rights")
		flag.StringVar(&keys.limited, "limited", "", "also try the rights of a client that may write only "+permitted)
		flag.StringVar(&keys.revoked, "revoked", "", "also try the rights of a client that has been revoked")
		flag.CommandLine.Parse(os.Args[2:])
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		defer stop()
		if err := record(ctx, strings.Split(flag.Arg(0), ","), strings.Split(cmp.Or(*gateways, flag.Arg(0)), ","), strings.Fields(*drivers), *pace, keys, os.Stdout); err != nil {
			log.Fatal(err)
		}
	case "judge":
		memory := flag.Int64("memory", 0, "a further limit on a replica's resident bytes")
		flag.CommandLine.Parse(os.Args[2:])
		notes := must(readNotes(string(must(os.ReadFile(flag.Arg(0))))))
		notes.maxResident = *memory
		if !judge(must(readRecord(os.Stdin)), notes).print(os.Stdout) {
			os.Exit(1)
		}
	case "blind":
		injections := flag.Int("injections", 1000, "how many to make")
		port := flag.Int("port", 25000, "the first of the group's thirty ports on loopback")
		flag.CommandLine.Parse(os.Args[2:])
		if !blind(flag.Arg(0), *port, *injections) {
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
