package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/frontend/top"
)

type topOptions struct {
	duration time.Duration
	depth    uint32
	limit    uint16
}

type topJSON struct {
	Counted  []string    `json:"counted"`
	Missing  []string    `json:"missing"`
	Total    usageJSON   `json:"total"`
	Clients  []usageJSON `json:"clients"`
	Prefixes []usageJSON `json:"prefixes"`
}

type usageJSON struct {
	Name     string  `json:"name"`
	Requests float64 `json:"requests_per_second"`
	Writes   float64 `json:"writes_per_second"`
	Bytes    float64 `json:"bytes_per_second"`
}

func topCommand() *cobra.Command {
	var o topOptions
	command := connected(&cobra.Command{
		Use:   "top",
		Short: "Name the busiest clients and prefixes",
		Long: `Have every replica count its requests for a moment, and print the sums. Refused requests
count too. Clients go by their certificate's name or, in plain text, by host. It needs all rights.`,
		Example: `  keelhaul top
  keelhaul top --for 30s --depth 1 --json`,
		Args: cobra.NoArgs,
	}, o.run)
	command.Flags().DurationVar(&o.duration, "for", 2*time.Second, "how long to count: at most a minute")
	command.Flags().Uint32Var(&o.depth, "depth", 2, "end a key's prefix at this slash, or at its last; 0 counts whole keys")
	command.Flags().Uint16Var(&o.limit, "limit", 10, "how many of each to print")
	return command
}

func (o *topOptions) run(r *run) error {
	if o.duration < time.Millisecond || o.duration > top.Longest {
		return errors.New("--for must be from 1ms to 1m")
	}
	members, err := r.members()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.ctx, o.duration+r.timeout)
	defer cancel()
	responses, errs := make([]*pb.TopResponse, len(members)), make([]error, len(members))
	var running sync.WaitGroup
	for i, member := range members {
		running.Go(func() {
			responses[i], errs[i] = callReplica(r, member.ClientUrl, func(replica pb.KeelhaulClient) (*pb.TopResponse, error) {
				return replica.Top(ctx, &pb.TopRequest{Millis: uint32(o.duration.Milliseconds()), Depth: o.depth})
			})
		})
	}
	running.Wait()
	sum := top.Sum(responses...)
	j := topJSON{Missing: []string{}, Total: o.rate(sum.Total), Clients: o.rates(sum.Clients), Prefixes: o.rates(sum.Prefixes)}
	for i, member := range members {
		switch status.Code(errs[i]) {
		case codes.OK:
			j.Counted = append(j.Counted, member.Name)
		case codes.PermissionDenied:
			return client.ErrDenied
		default:
			j.Missing = append(j.Missing, member.Name)
			r.warn("%s is not counted: %s", member.Name, status.Convert(errs[i]).Message())
		}
	}
	if len(j.Counted) == 0 {
		return client.ErrUnavailable
	}
	counters := "replicas"
	if strings.HasPrefix(members[0].Name, "gateway-") {
		counters = "gateways; a replica's address gives the whole group's"
	}
	return r.print(j, "%.1f requests/s and %.1f writes/s over %v, at %d of %d %s\n\n%s\n\n%s",
		j.Total.Requests, j.Total.Writes, o.duration, len(j.Counted), len(members), counters, usageTable("CLIENT", j.Clients), usageTable("PREFIX", j.Prefixes))
}

func (o *topOptions) rate(u *pb.Usage) usageJSON {
	perSecond := func(count int64) float64 { return math.Round(100*float64(count)/o.duration.Seconds()) / 100 }
	return usageJSON{string(u.Name), perSecond(u.Requests), perSecond(u.Writes), perSecond(u.Bytes)}
}

func (o *topOptions) rates(list []*pb.Usage) []usageJSON {
	rates := make([]usageJSON, min(len(list), int(o.limit)))
	for i := range rates {
		rates[i] = o.rate(list[i])
	}
	return rates
}

func usageTable(heading string, rows []usageJSON) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "REQUESTS/S\tWRITES/S\tSENT/S\t  %s", heading)
	for _, row := range rows {
		fmt.Fprintf(table, "\n%.1f\t%.1f\t%s\t  %s", row.Requests, row.Writes, size(int64(row.Bytes)), cmp.Or(show(row.Name), "(no key, or refused unread)"))
	}
	_ = table.Flush() // into memory
	return text.String()
}

// members returns the first answer of any endpoint of the client's group, or of any at all if none serves.
func (r *run) members() ([]*pb.Member, error) {
	brief, cancel := context.WithTimeout(r.ctx, r.timeout/2)
	defer cancel()
	if _, _, err := r.Epochs(brief); errors.Is(err, client.ErrOtherGroup) {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.ctx, r.timeout)
	defer cancel()
	answers, failures := make(chan []*pb.Member, len(r.config.Endpoints)), make(chan error, len(r.config.Endpoints))
	for _, endpoint := range r.config.Endpoints {
		go func() {
			response, err := callReplica(r, endpoint, func(replica pb.KeelhaulClient) (*pb.MembersResponse, error) {
				return replica.Members(ctx, new(pb.MembersRequest))
			})
			if err != nil {
				failures <- fmt.Errorf("%w: %s: %s", client.ErrUnavailable, endpoint, status.Convert(err).Message())
			} else if group := r.Group(); group != 0 && group != response.GroupId {
				failures <- fmt.Errorf("%w: %s", client.ErrOtherGroup, endpoint)
			} else {
				answers <- response.Members
			}
		}()
	}
	var err error
	for range r.config.Endpoints {
		select {
		case members := <-answers:
			return members, nil
		case err = <-failures:
		}
	}
	return nil, err
}

// callReplica is for a call that must reach one replica, which the client's never need to.
func callReplica[T any](r *run, endpoint string, call func(pb.KeelhaulClient) (*T, error)) (*T, error) {
	address, secure := strings.CutPrefix(strings.TrimSuffix(endpoint, "/"), "https://")
	security := insecure.NewCredentials()
	if secure || r.config.TLS != nil {
		security = credentials.NewTLS(r.config.TLS)
	}
	conn, err := grpc.NewClient("passthrough:///"+strings.TrimPrefix(address, "http://"), grpc.WithTransportCredentials(security), grpc.WithNoProxy())
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return call(pb.NewKeelhaulClient(conn))
}
