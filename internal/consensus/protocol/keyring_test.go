package protocol

import "testing"

func TestAnyChangeToASignerShows(t *testing.T) {
	first := NewSigner(testSecret, 3, 0)
	next := NewSigner(testSecret, 3, 0, Change{ID: "a", Voters: 3, Secret: []byte("new")})
	if !next.Supersedes(first) || first.Supersedes(next) || next.Supersedes(next) {
		t.Fatal("only a later signer supersedes another")
	}
	eachChange(next, func(path string) {
		if next.Intact() || next.Supersedes(first) {
			t.Errorf("%s has changed, and the signer is still taken", path)
		}
	})
}

func TestACertificateCountsTheVotersOfItsOwnManifest(t *testing.T) {
	changes := []Change{{ID: "a", Voters: 0b111, Standbys: 0b1000}, {ID: "b", Voters: 0b1111}}
	for _, c := range []struct {
		manifest uint16
		by       Seats
		counts   bool
	}{{0, 0b11, true}, {1, 0b11, true}, {1, 0b1001, false}, {2, 0b11, false}, {2, 0b1011, true}, {3, 0b1111, false}} {
		certificate := Certificate{Ballot: Ballot{Manifest: c.manifest, Era: 1}}
		for seat := range c.by.Each() {
			NewSigner(testSecret, 3, seat, changes...).AddPreVote(&certificate)
		}
		if NewSigner(testSecret, 3, 2, changes...).Certifies(&certificate) != c.counts {
			t.Errorf("%+v", c)
		}
	}
}
