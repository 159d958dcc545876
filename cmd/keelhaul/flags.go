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

// To a command, an empty text or a zero looks like a flag that was left out. An unset shell variable must not
// turn one prefix into every key, or a time to live into none. So these values are refused, unless a flag is listed here.
var (
	// takeEmpty names the flags that override a variable of the environment, or explain their own refusal.
	takeEmpty = []string{"cacert", "cert", "key", "read", "write"}
	// takeZero names those that use a zero.
	takeZero = []string{"after", "depth", "expiring", "if-modified"}
)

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

var (
	octal   = regexp.MustCompile(`^[-+]?0[0-9_]`)
	numeric = regexp.MustCompile(`^(u?int[0-9]*|duration)$`)
)

func (v *guardedValue) Set(text string) error {
	_, isList := v.Value.(pflag.SliceValue)
	switch kind := v.Type(); {
	case text == "" && !slices.Contains(takeEmpty, v.flag.Name):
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
	if err := v.Value.Set(text); err != nil {
		return err
	}
	if !numeric.MatchString(v.Type()) {
		return nil
	}
	switch number := v.String(); {
	case strings.HasPrefix(number, "-"):
		return errors.New("it is negative")
	case (number == "0" || number == "0s") && !slices.Contains(takeZero, v.flag.Name):
		return errors.New("it is zero; leave the flag out if you mean its default")
	}
	return nil
}
