package members

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/grpc"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// greet connects to a replica's peer port with some credentials, and returns up to a number of the bytes that it is sent.
func (g *group) greet(seat int, as *config.Config, lane string, limit int64) []byte {
	connection, err := tls.Dial("tcp", g.Replica(seat).Listen.Peer, &tls.Config{
		Certificates: []tls.Certificate{as.PeerCertificate}, RootCAs: as.Authority, ServerName: transport.CertificateName(seat),
		NextProtos: []string{format.Link(lane)},
	})
	if err != nil {
		g.t.Fatal(err)
	}
	defer connection.Close()
	connection.SetDeadline(time.Now().Add(patience))
	sent, _ := io.ReadAll(io.LimitReader(connection, limit))
	return sent
}

// presentForgery shows each voter a seal on an entry that the log lacks, signed with a replica's secret.
func (g *group) presentForgery(by *config.Config) {
	epoch := g.status(g.voters[0]).Epoch
	point := protocol.Point{Ballot: protocol.Ballot{Era: timeline.Era(epoch)}, Position: 1 << 30}
	seal := protocol.Seal{AppliedState: protocol.AppliedState{Point: point, Epoch: epoch, Index: 1}}
	for seat := range by.Manifest().Membership().Seats().Each() {
		by.Manifest().Signer(by.Secret[:], seat).Confirm(&seal)
	}
	for _, seat := range g.voters {
		connection := must(grpc.NewClient(g.Endpoints()[seat], grpc.WithTransportCredentials(must(g.Replica(seat).ClientCredentials()))))
		defer connection.Close()
		g.eventually(func() error {
			_, err := pb.NewKeelhaulClient(connection).Present(g.t.Context(), &pb.PresentRequest{Seal: protocol.Encode(nil, &seal)})
			return err
		})
	}
}

func TestTheSecretOfAMemberThatWasOnlyRemovedStillCounts(t *testing.T) {
	g := start(t, cluster.Options{Replicas: 3, TLS: true})
	g.remove(2)
	g.presentForgery(g.Replica(2).Config)
	g.eventually(func() error {
		if s := g.status(0); s.Epoch == 0 || timeline.IsFirst(s.Epoch, s.Index) {
			return fmt.Errorf("the forged seal has opened no epoch: %+v", s)
		}
		return nil
	})
}

func TestEvictedCredentialsAndSecretAreWorthlessEvenAfterAWipe(t *testing.T) {
	g := start(t, cluster.Options{Replicas: 4, TLS: true})
	stolen, authority := g.Replica(3).Config, " --dir "+g.moveAway(0, 1, 2, 3)
	restartStolen := g.Kill(3)
	if len(g.greet(0, stolen, "data", 1)) == 0 {
		t.Fatal("a member's credentials are refused")
	}
	g.member("remove r4" + authority)
	g.drop(3)
	restart := g.Kill(2)
	g.refuses("evict r4"+authority, "not shut out of r3")
	restart()
	g.settle()
	g.member("evict r4" + authority)

	g.presentForgery(stolen)
	stop := g.load()
	time.Sleep(2 * time.Second) // several times what an alarm takes
	stop()

	for _, restart := range []func(){g.wipe(0), g.wipe(1), g.wipe(2)} {
		restart()
	}
	g.settle()
	secret := must(config.Load(config.Path(g.Dir(), 0))).Manifest().Secret(stolen.Secret[:])
	for _, seat := range g.voters {
		for _, lane := range []string{"control", "data", "repair", "relay"} {
			if len(g.greet(seat, stolen, lane, 1)) > 0 {
				t.Errorf("%s opens its %s lane to the evicted", cluster.Name(seat), lane)
			}
		}
		if offer := g.greet(seat, stolen, "manifests", 1<<20); len(offer) == 0 || bytes.Contains(offer, fmt.Appendf(nil, "%x", secret)) || bytes.Equal(secret, stolen.Secret[:]) {
			t.Errorf("the secret is %x, and %s tells the evicted: %s", secret, cluster.Name(seat), offer)
		}
	}
	restartStolen()
	g.await(3, "removed")
}

func TestANewGroupUnderTheOldAuthorityKeepsItsClientsButNotItsReplicas(t *testing.T) {
	old := start(t, cluster.Options{Replicas: 3, TLS: true})
	cert := func(args ...string) {
		if output, err := exec.Command(binary, append([]string{"cert", "--dir", old.Dir()}, args...)...).CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
	}
	cert("issue", "kept", "--all")
	cert("issue", "stolen", "--all")
	cert("revoke", "stolen")
	g := start(t, cluster.Options{Replicas: 3, TLS: true, Authority: old.Dir()})
	for name, good := range map[string]bool{"kept": true, "stolen": false} {
		keys := filepath.Join(old.Dir(), "keys", name)
		c := must(client.New(client.Config{Endpoints: g.Endpoints(), TLS: must(client.LoadTLS(keys+"/ca.crt", keys+"/client.crt", keys+"/client.key"))}))
		defer c.Close()
		if _, err := c.Do(t.Context(), client.Add("count", 1)); good != (err == nil) {
			t.Errorf("the client %s gets: %v", name, err)
		}
	}
	if len(g.greet(0, old.Replica(1).Config, "data", 1)) > 0 {
		t.Error("a replica of the old group is let in")
	}
	must(os.Stat(filepath.Join(g.Dir(), "authority", "issued", "kept.crt")))
}
