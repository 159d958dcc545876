package cli

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/lookup"
	"github.com/keelhaul/keelhaul/internal/config"
)

// A group and its reserves share the id that clients go by, so a client may be answered by any of them.
// That suits a controller, but a restore must know which site it replaces.

const (
	// strangersWait is for an endpoint that may be of any site, and membersWait for one that a site has called its own.
	strangersWait, membersWait = 10 * time.Second, 300 * time.Millisecond
	askAgainAfter              = 100 * time.Millisecond
)

// A sighting is what one host of an endpoint has said of its site, or why it has not.
type sighting struct {
	target
	// fellows are the members that it has named.
	fellows []target
	*pb.MembersResponse
	silence error
}

// meetSite makes sure that the endpoints are of one site, and that the client is one which that site answers.
func (r *run) meetSite() error {
	if err := r.meetReserve(); err != nil {
		return err
	}
	return r.requireOneSite()
}

// requireOneSite returns an error unless every endpoint is known to be of the same site: it says so, or is a member of one that does.
func (r *run) requireOneSite() error {
	seen := r.sightEndpoints()
	if err := r.ctx.Err(); err != nil {
		return err
	}
	const advice = "Nothing was changed. Give only the endpoints of the site that you mean"
	answers := slices.DeleteFunc(slices.Clone(seen), func(s sighting) bool {
		return s.MembersResponse == nil || r.group != "" && s.GroupId != r.Group()
	})
	r.site = answers
	for i, one := range answers {
		for _, other := range answers[:i] {
			if one.GroupId != other.GroupId {
				return fmt.Errorf("%s is of group %s, and %s of group %s\n%s", other.target, groupName(other.GroupId), one.target, groupName(one.GroupId), advice)
			} else if one.SiteId != other.SiteId && one.SiteId != 0 && other.SiteId != 0 {
				return fmt.Errorf("%s and %s are of two sites, such as a group and its reserve\n%s", other.target, one.target, advice)
			}
		}
	}
	if unknown := r.strangers(seen); len(unknown) > 0 {
		return fmt.Errorf("these endpoints do not answer, and may be of another site than the rest:\n%w\n%s, and leave out those that are down. In place of a name for several hosts, list the replicas", errors.Join(unknown...), advice)
	}
	return r.shunUnrouted(seen)
}

// shunUnrouted replaces the client if some addresses were passed over for want of a route, which may yet come.
// A name that has such then leads only to those of its addresses that have answered.
func (r *run) shunUnrouted(seen []sighting) error {
	dial := dialSighted(seen)
	if dial == nil {
		return nil
	}
	config := r.config
	config.Dial = dial
	wary, err := client.New(config)
	if err != nil {
		return err
	}
	r.Close()
	r.Client, r.config = wary, config
	return nil
}

// dialSighted returns nil if every address has a route.
func dialSighted(seen []sighting) func(context.Context, string) (net.Conn, error) {
	sighted := map[string][]target{}
	for _, one := range seen {
		if one.MembersResponse != nil && slices.ContainsFunc(seen, func(s sighting) bool { return s.unrouted && s.address == one.address }) {
			sighted[one.address] = append(sighted[one.address], one.target)
		}
	}
	if len(sighted) == 0 {
		return nil
	}
	var names lookup.Turns
	return func(ctx context.Context, address string) (net.Conn, error) {
		if targets := sighted[address]; len(targets) > 0 {
			return targets[rand.IntN(len(targets))].dial(ctx, address)
		}
		return names.Dial(ctx, address)
	}
}

// requireSiteOf returns an error unless the endpoints lead to the site that a directory describes, and to no other.
func (r *run) requireSiteOf(dir string) error {
	meant, err := config.LoadGroup(dir)
	if err == nil {
		err = r.meetSite()
	}
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(r.site, func(s sighting) bool { return s.isOf(meant) }) {
		return fmt.Errorf("no endpoint says that it is of the site in --dir %s\nNothing was changed. Give that site's replicas in --endpoints", dir)
	}
	return nil
}

// isOf goes by the members' addresses if the endpoint does not know its site's id.
func (s sighting) isOf(site *config.Config) bool {
	if s.GetGroupId() != site.GroupID() {
		return false
	} else if s.SiteId != 0 {
		return s.SiteId == site.SiteID()
	}
	return slices.ContainsFunc(s.Members, func(m *pb.Member) bool {
		return addressOf(m.ClientUrl) == site.Current(config.SeatNamed(m.Name)).Client
	})
}

// strangers returns an error for each endpoint that is silent, and is no member of a site that has answered.
// If a name has answered, its addresses of a family that this machine cannot reach do not count.
func (r *run) strangers(seen []sighting) (unknown []error) {
	guessed := len(r.endpoints) == 0 && os.Getenv("KEELHAUL_ENDPOINTS") == "" // A local group may have fewer than the default nine.
	for _, one := range seen {
		vouches := func(s sighting) bool {
			return s.MembersResponse != nil && (guessed || s.mayBe(one.target) || one.unrouted && s.address == one.address || slices.ContainsFunc(s.fellows, one.mayBe))
		}
		if !slices.ContainsFunc(seen, vouches) {
			unknown = append(unknown, fmt.Errorf("%v: %w", one.target, one.silence))
		}
	}
	return unknown
}

// sightEndpoints asks every host of every endpoint, since a client may go to any of them.
func (r *run) sightEndpoints() (seen []sighting) {
	ctx, cancel := context.WithTimeout(r.ctx, min(r.timeout, strangersWait))
	defer cancel()
	for _, one := range targetsOf(ctx, r.config.Endpoints) {
		seen = append(seen, sighting{target: one, silence: context.DeadlineExceeded})
	}
	var mutex sync.Mutex
	var asking sync.WaitGroup
	for i, one := range slices.Clone(seen) {
		asking.Go(func() {
			for ctx.Err() == nil {
				err := r.callAt(one.target, func(replica pb.KeelhaulClient) (err error) {
					one.MembersResponse, err = replica.Members(ctx, new(pb.MembersRequest))
					return err
				})
				if err != nil && ctx.Err() == nil {
					one.silence = errors.New(status.Convert(err).Message())
				}
				one.fellows = membersIn(ctx, one.MembersResponse)
				mutex.Lock()
				if seen[i] = one; err == nil && len(r.strangers(seen)) == 0 {
					time.AfterFunc(membersWait, cancel)
				}
				if mutex.Unlock(); err == nil {
					return
				}
				time.Sleep(askAgainAfter)
			}
		})
	}
	asking.Wait()
	return seen
}

// callAt makes calls at one target, on a connection of their own.
func (r *run) callAt(to target, call func(pb.KeelhaulClient) error) error {
	security := insecure.NewCredentials()
	if r.isSecure() {
		security = credentials.NewTLS(r.config.TLS)
	}
	conn, err := grpc.NewClient("passthrough:///"+to.address, grpc.WithTransportCredentials(security), grpc.WithContextDialer(to.dial))
	if err != nil {
		return err
	}
	defer conn.Close()
	return call(pb.NewKeelhaulClient(conn))
}

func (r *run) isSecure() bool {
	return r.config.TLS != nil || slices.ContainsFunc(r.config.Endpoints, func(endpoint string) bool { return strings.HasPrefix(endpoint, "https://") })
}

func addressOf(endpoint string) string {
	return strings.TrimSuffix(strings.TrimPrefix(strings.TrimPrefix(endpoint, "https://"), "http://"), "/")
}
