package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os/signal"
	"slices"
	"syscall"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/server"
)

func initCommand() *cobra.Command {
	var plan config.Plan
	var reserveFor string
	command := &cobra.Command{
		Use:   "init --dir DIR",
		Short: "Make a group's configurations, credentials and first state",
		Long: `Make a group. Replica N gets a configuration DIR/rN.toml, credentials in
DIR/keys/rN/, a data directory DIR/rN/ and a mark DIR/rN.mark. Move those four to
its machine; a replacement machine gets the first two only.

With P = base-port + 10*(N-1), it serves clients on P, peers on P+1 and HTTP on P+2.
With --port P, all have the same three, so that one DNS name can list them.

No replica needs DIR/authority/. Keep it safe: "keelhaul cert" signs with its key.

A reserve has the old group's authority, sizes, and id for clients. Once it has been restored,
that group's clients move to it if they can reach it. See docs/RECOVERY.md.`,
		Example: "  keelhaul init --dir north --replicas 3 --hosts 10.0.0.1,10.0.0.2,10.0.0.3",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if len(plan.Hosts) > 1 && !command.Flags().Changed("replicas") {
				plan.Replicas = len(plan.Hosts)
			}
			if plan.Reserve = command.Flags().Changed("reserve-for"); plan.Reserve {
				plan.Authority = cmp.Or(reserveFor, ".")
			}
			if plan.Authority != "" {
				if err := learnRevocations(command.Context(), command.OutOrStdout(), plan.Authority); err != nil {
					return err
				}
			}
			configs, err := makeGroup(plan, server.Found)
			if err != nil {
				return err
			}
			return describeGroup(command.OutOrStdout(), plan.Dir, configs)
		},
	}
	addPlanFlags(command, &plan, "")
	command.Flags().StringSliceVar(&plan.Hosts, "hosts", nil, "each replica's host, in order (default: all on 127.0.0.1)")
	command.Flags().IntVar(&plan.Port, "port", 0, "give every replica this client port, and later members too; each needs its own host")
	command.MarkFlagsMutuallyExclusive("port", "base-port")
	command.Flags().StringVar(&plan.Region, "name", "", "the name that the group is shown by (default: that of DIR)")
	command.Flags().StringVar(&plan.Authority, "authority", "", "keep the authority of the group in this directory, so that its clients' certificates stay good")
	command.Flags().StringVar(&reserveFor, "reserve-for", "", "make a successor for the group in this directory, which serves nobody until a restore has filled it")
	command.MarkFlagsMutuallyExclusive("authority", "reserve-for")
	// Both are off by default: config.Config says what they gain, and when to use them.
	command.Flags().BoolVar(&plan.InsecureClients, "insecure-clients", false, "let clients use plain text, with all rights, on any address")
	command.Flags().BoolVar(&plan.SecureClients, "secure-clients", false, "make clients use TLS and a certificate on loopback too")
	command.MarkFlagsMutuallyExclusive("insecure-clients", "secure-clients")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	return command
}

// learnRevocations gives a group's directory what other copies of it have revoked, before it makes replicas' keys.
func learnRevocations(ctx context.Context, out io.Writer, dir string) error {
	authority, err := config.OpenAuthority(dir)
	if err != nil {
		return err
	}
	unlock, err := authority.Lock()
	if err != nil {
		return err
	}
	defer unlock()
	r := certRun{Authority: authority, ctx: ctx, out: out}
	_, _, err = r.learnBeforeIssuing()
	return err
}

func addPlanFlags(command *cobra.Command, plan *config.Plan, dir string) {
	command.Flags().StringVar(&plan.Dir, "dir", dir, "the group's directory")
	command.Flags().IntVar(&plan.Replicas, "replicas", 9, "the size of the group, from 1 to 12; an even size outlives no more failures than one fewer")
	command.Flags().IntVar(&plan.BasePort, "base-port", 2379, "the first replica's client port")
}

func describeGroup(out io.Writer, dir string, configs []*config.Config) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Made a group of %d in %s.\n\nREPLICA\tCLIENTS\tSTART WITH\n", len(configs), dir)
	for seat, c := range configs {
		fmt.Fprintf(table, "%s\t%s\tkeelhaul serve --config %s\n", c.Name, c.ClientURL(seat), config.Path(dir, seat))
	}
	fmt.Fprintf(table, "\nA client with KEELHAUL_GROUP=%s uses no other group.\n", configs[0].GroupName())
	if configs[0].Succession > 0 {
		fmt.Fprintf(table, "It is a reserve, and serves nobody until \"keelhaul restore\" has filled it. Practise with --drill.\n")
	}
	if slices.ContainsFunc(configs, (*config.Config).ClientsNeedTLS) {
		fmt.Fprintf(table, "\nClients need TLS: ca.crt, client.crt and client.key in %s give all rights.\n\"keelhaul cert issue\" makes certificates with fewer.\n", config.ClientKeys(dir))
	}
	return table.Flush()
}

// makeGroup takes an interrupt for a failure, so that no half of a group is left behind.
func makeGroup(plan config.Plan, format func(*config.Config) error) ([]*config.Config, error) {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	return config.Init(plan, func(c *config.Config) error { return cmp.Or(format(c), context.Cause(ctx)) })
}
