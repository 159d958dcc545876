package change

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"testing"

	"github.com/keelhaul/keelhaul/internal/config/manifest"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// unsealed is a group whose members take any manifest and say that they are ready, but whose replies are of the founding's.
type unsealed struct{ proposal []byte }

var errWaits = errors.New("it waits")

func (*unsealed) Tell(m *manifest.Manifest, to []manifest.Member) (reports [protocol.MaxSeats]*Report) {
	for _, member := range to {
		reports[member.Seat] = &Report{Manifest: m.Public(), Ready: true}
	}
	return reports
}

func (g *unsealed) Record(_ manifest.Member, _, proposal []byte) (Record, error) {
	if proposal != nil {
		g.proposal = proposal
	}
	return Record{Proposal: g.proposal}, nil
}

func (*unsealed) Pledge(proposal []byte, to []manifest.Member) (reports [protocol.MaxSeats]*Report) {
	for _, member := range to {
		reports[member.Seat] = &Report{Pledge: proposal}
	}
	return reports
}

func (*unsealed) Keep(*manifest.Manifest) error { return nil }
func (*unsealed) Wait(string) error             { return errWaits }

// Otherwise two steps of one vote would be one step of two.
func TestNoManifestFollowsOneThatHasSealedNothing(t *testing.T) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	founding := &manifest.Manifest{Founders: 1, Members: []manifest.Member{{Seat: 0}}}
	c := Change{Group: new(unsealed), Authority: manifest.Authority{Key: key}, Latest: founding}
	if err := c.Reach(Goal{Add: &manifest.Member{Seat: 1, Tenure: "new"}}); !errors.Is(err, errWaits) || c.Latest.Number() != 1 {
		t.Errorf("it has come to manifest %d: %v", c.Latest.Number(), err)
	}
}
