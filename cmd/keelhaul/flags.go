package main

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// neverEmpty names the flags that choose a group or a lease. An unset shell variable
// must not turn them into the default group, or into no lease.
var neverEmpty = []string{"config", "dir", "endpoints", "from", "from-group", "history", "hosts", "http", "lease"}

// guardFlags makes a command, and all below it, refuse a flag that would not mean what was typed.
func guardFlags(command *cobra.Command) {
	guard := func(flag *pflag.Flag) {
		if _, guarded := flag.Value.(*guardedValue); guarded {
			return
		}
		flag.Value = &guardedValue{Value: flag.Value, flag: flag}
		// The help knows that these are no defaults only by the type, which is now hidden.
		if flag.DefValue == "[]" || flag.DefValue == "0s" {
			flag.DefValue = ""
		}
	}
	command.Flags().VisitAll(guard)
	command.PersistentFlags().VisitAll(guard)
	for _, child := range command.Commands() {
		guardFlags(child)
	}
}

type guardedValue struct {
	pflag.Value
	flag *pflag.Flag
	// given is the last value on the command line.
	given string
}

var octal = regexp.MustCompile(`^[-+]?0[0-9_]`)

func (v *guardedValue) Set(text string) error {
	_, isList := v.Value.(pflag.SliceValue)
	switch kind := v.Type(); {
	case text == "" && slices.Contains(neverEmpty, v.flag.Name):
		return errors.New("it is empty; leave the flag out if you mean that")
	case v.flag.Changed && !isList && text != v.given:
		return fmt.Errorf("it takes one value, and has been given %q", v.given)
	case strings.HasPrefix(strings.TrimPrefix(kind, "u"), "int") && octal.MatchString(text):
		return errors.New("a leading zero would make it octal")
	case kind == "int":
		// pflag parses 64 bits, and on a 32-bit machine keeps half of them.
		if _, err := strconv.ParseInt(text, 0, strconv.IntSize); err != nil {
			return err
		}
	}
	v.given = text
	return v.Value.Set(text)
}
