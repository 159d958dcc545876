package config

import (
	"bytes"
	"testing"

	"github.com/keelhaul/keelhaul/internal/config/rights"
)

// FuzzCredit has a seal count only as a sound replica endorsed it.
func FuzzCredit(f *testing.F) {
	dir, _ := mustInit(f, Plan{Replicas: 3})
	sound, judge, thief := mustLoad(f, Path(dir, 0)), mustLoad(f, Path(dir, 1)), mustLoad(f, Path(dir, 2))
	seal, forged, none := []byte("a seal"), []byte("forged"), new(rights.Revocations)
	list := &rights.Revocations{Below: none.All(&rights.Identity{Name: PeerName(2)}, true)}
	endorsed := sound.Endorse(seal, list)
	if !bytes.Equal(sound.Endorse(seal, none), seal) || !bytes.Equal(judge.Credit(seal, none), seal) ||
		!bytes.Equal(judge.Credit(endorsed, none), seal) || !bytes.Equal(judge.Credit(endorsed, list), seal) {
		f.Fatal("a true seal is lost")
	}
	f.Add(forged)
	f.Add(thief.Endorse(forged, list))
	f.Add(append(bytes.TrimSuffix(bytes.Clone(endorsed), seal), forged...))
	// The thief's other certificate, and a replica of another group.
	thief.latest.Load().PeerCertificate = thief.ServerCertificate
	f.Add(thief.Endorse(forged, list))
	other, _ := mustInit(f, Plan{Replicas: 3})
	f.Add(mustLoad(f, Path(other, 0)).Endorse(forged, list))
	f.Fuzz(func(t *testing.T, brought []byte) {
		if got := judge.Credit(brought, list); got != nil && !bytes.Equal(got, seal) {
			t.Errorf("%q counts", got)
		}
		judge.Credit(brought, none)
	})
}
