package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/gateway"
	"github.com/keelhaul/keelhaul/internal/install"
	"github.com/keelhaul/keelhaul/internal/server"
)

func bundleCommand() *cobra.Command {
	var dir string
	var way gateway.Config
	command := &cobra.Command{
		Use:   "bundle SEAT|GATEWAY --dir DIR",
		Short: "Write what the machine of a seat or a gateway needs, for \"keelhaul join\"",
		Long: `Write a seat's configuration and credentials to standard output, as a tar file.
It holds the group's secret, so delete it once it has been used.

A seat's first bundle also takes its mark out of DIR, and makes it a founder of the
group if it is used within a week of init. Any other bundle gives a replica that
starts empty and refills from the others, as a replacement machine must. So does
that of a seat that has run in DIR, whose mark and data stay there.

A gateway's bundle has its keys and its command line, and not the group's secret.`,
		Example: "  keelhaul bundle r3 --dir north > r3.tar\n  keelhaul bundle r3 --dir north | ssh root@n3 keelhaul join -\n  keelhaul bundle gw-12 --dir north | ssh root@cabinet-12 keelhaul join -",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			out := command.OutOrStdout()
			if file, ok := out.(*os.File); ok && term.IsTerminal(int(file.Fd())) {
				return errors.New("a bundle is not text: send it to a file, or through a pipe")
			}
			bundle, err := collect(dir, args[0], way)
			if err != nil {
				return err
			}
			if err := keepPrivate(out); err != nil {
				return err
			}
			if bundle.Gateway {
				return bundle.Write(out)
			}
			if !bundle.Founds(time.Now()) {
				command.PrintErrf("This bundle has no mark, since %s has another bundle, has run, or was made over a week ago. Its replica will start empty.\n"+
					"If that is so for most seats of a group that has never served, make the group again with `keelhaul init`.\n", bundle.Name)
				return bundle.Write(out)
			}
			// Once the mark may have been read, a signal must not leave it here too.
			ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
			defer stop()
			return errors.Join(bundle.TakeMark(dir, func() error { return bundle.Deliver(ctx, out) }), context.Cause(ctx))
		},
	}
	command.Flags().StringVar(&dir, "dir", "", "the group's directory")
	command.Flags().StringVar(&way.Listen, "listen", "", "for a gateway, its address for clients (default "+defaultListen+")")
	command.Flags().StringSliceVar(&way.Endpoints, "endpoints", nil, "for a gateway, the addresses at which it reaches replicas (default: the members')")
	command.Flags().StringSliceVar(&way.Advertise, "advertise", nil, `for a gateway, as in "keelhaul gateway"`)
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	return command
}

const defaultListen = ":2379"

// collect takes a name that no seat can have for a gateway's.
func collect(dir, name string, way gateway.Config) (*install.Bundle, error) {
	if install.IsSeat(name) {
		if way.Listen != "" || len(way.Endpoints)+len(way.Advertise) > 0 {
			return nil, errors.New("--listen, --endpoints and --advertise are for a gateway")
		}
		return install.Collect(dir, name, server.Format, time.Now())
	}
	way.Keys, way.Listen = filepath.Join(dir, "keys", name), cmp.Or(way.Listen, defaultListen)
	if _, err := os.Stat(way.Keys); err != nil {
		return nil, fmt.Errorf("%q is not the name of a seat, such as r3, or of a gateway that has keys in %s", name, dir)
	}
	group, err := config.LoadGroup(dir)
	if err != nil {
		return nil, err
	} else if !group.ClientsNeedTLS() {
		return nil, errPlainText
	}
	if len(way.Endpoints) == 0 {
		for _, member := range group.Members() {
			way.Endpoints = append(way.Endpoints, member.Client)
		}
	}
	options := []string{"--listen", way.Listen, "--endpoints", strings.Join(way.Endpoints, ",")}
	if len(way.Advertise) > 0 {
		options = append(options, "--advertise", strings.Join(way.Advertise, ","))
	}
	if err := way.Complete(); err != nil {
		return nil, err
	}
	return install.CollectGateway(dir, name, options, time.Now())
}

// keepPrivate takes from others the right to read a file, which a shell gives them when it makes one.
func keepPrivate(out io.Writer) error {
	if file, ok := out.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() && info.Mode()&0o077 != 0 {
			return file.Chmod(0o600)
		}
	}
	return nil
}

func joinCommand() *cobra.Command {
	var noStart bool
	command := &cobra.Command{
		Use:   "join BUNDLE",
		Short: "Install a seat or a gateway on this machine, and start it",
		Long: `Install the seat that "keelhaul bundle" wrote to BUNDLE, or to standard input for "-".
This needs root. It makes the account "keelhaul", and puts the configuration and
credentials in /etc/keelhaul, the data in /var/lib/keelhaul and the mark in
/var/lib/keelhaul-mark, so mount any volumes for those first. Then it has systemd
start the replica, now and at every boot. A gateway has only the files in /etc/keelhaul.

It replaces no file, and can be run again.`,
		Example: "  keelhaul join r3.tar && rm r3.tar",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			bundle, err := readBundle(args[0], command.InOrStdin())
			if err != nil {
				return err
			}
			if os.Geteuid() != 0 {
				return errors.New("join needs root")
			}
			return join(command.OutOrStdout(), bundle, !noStart)
		},
	}
	command.Flags().BoolVar(&noStart, "no-start", false, "install the files, but do not enable or start the replica")
	return command
}

func readBundle(path string, from io.Reader) (*install.Bundle, error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		from = file
	}
	bundle, err := install.Read(from)
	if err != nil {
		return nil, err
	}
	return bundle, bundle.Check()
}

func join(out io.Writer, bundle *install.Bundle, start bool) error {
	machine, err := install.ThisMachine()
	if err != nil {
		return err
	}
	founds, err := machine.Place(bundle, time.Now())
	if err != nil {
		return err
	}
	switch {
	case bundle.Gateway:
		fmt.Fprintf(out, "Installed the gateway %s.\n", bundle.Name)
	case founds:
		fmt.Fprintf(out, "Installed %s, as a founder of its group.\n", bundle.Name)
	default:
		fmt.Fprintf(out, "Installed %s. It will fetch what it lacks from the others before it votes.\n", bundle.Name)
	}
	if !machine.HasSystemd() {
		fmt.Fprintf(out, "systemd is not running here. Have a service manager keep this running, as the user keelhaul:\n\n    %s\n", bundle.Command())
		return nil
	}
	if err := machine.PlaceUnits(); err != nil || !start {
		return err
	}
	if err := install.Start(bundle.Unit()); err != nil {
		return err
	}
	if bundle.Gateway {
		fmt.Fprintf(out, "Started %s. Its /readyz, two ports above that for clients, says whether it has reached the group.\n", bundle.Unit())
	} else {
		fmt.Fprintf(out, "Started %s. A new group serves once all its founders are up.\n", bundle.Unit())
	}
	return nil
}
