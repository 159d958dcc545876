package config

import (
	"math/big"
	"os"
	"path/filepath"
	"testing"

	"github.com/keelhaul/keelhaul/internal/config/rights"
)

func TestCorruptionOfTheListInMemoryShutsNoReplicaOut(t *testing.T) {
	dir, path := thirdReplica(t)
	c, sound := mustLoad(t, path), rights.Of(mustLoad(t, Path(dir, 0)).PeerCertificate.Leaf)
	latest := c.latest.Load()
	latest.listed.Below[sound.Name], latest.spareListed.Below[sound.Name] = 1<<63, 1<<63
	latest.listed.Signed[len(latest.listed.Signed)-1] ^= 1
	if c.PeerConfig().Revoked(&sound) {
		t.Error("a sound replica is refused")
	}
}

func TestDamageDoesNotBringRevokedKeysBackFromAnOldDisk(t *testing.T) {
	dir, _ := thirdReplica(t)
	path := ownMachine(t, dir)
	c := started(t, path)
	authority, err := OpenAuthority(dir)
	check(t, err)
	check(t, authority.RenewReplica(2, nil))
	renewed := authority.Replica(2)
	list, err := authority.Revoke(map[string]uint64{renewed.Name: renewed.Generation})
	check(t, err)
	if len(c.RevokedKeys(list)) != 1 || len(c.Uninstalled(list)) != 2 {
		t.Error("no alarm before the files are copied: ", c.RevokedKeys(list), c.Uninstalled(list))
	}
	for _, name := range append([]string{SpareFile}, keyNames...) {
		check(t, os.WriteFile(filepath.Join(c.Dir, name), contentOf(t, filepath.Join(authority.Keys("r3"), name)), 0o600))
	}
	check(t, os.WriteFile(filepath.Join(c.Dir, "peer.key"), []byte("rot"), 0o600))
	c = mustLoad(t, path)
	if len(c.RevokedKeys(list))+len(c.Uninstalled(list)) > 0 {
		t.Error(c.RevokedKeys(list), c.Uninstalled(list))
	}
}

// The keys that are revoked have the higher generation, as if their copy's clock had been ahead.
func TestDamageDoesNotBringBackRevokedKeysOfAHigherGeneration(t *testing.T) {
	dir, _ := thirdReplica(t)
	other := t.TempDir()
	check(t, os.CopyFS(other, os.DirFS(dir)))
	renew := func(dir string) *Authority {
		authority, err := OpenAuthority(dir)
		check(t, err)
		check(t, authority.RenewReplica(2, nil))
		return authority
	}
	authority := renew(other)
	renew(dir)
	path := ownMachine(t, dir)
	c := started(t, path)
	list, err := authority.Revoke(rights.AllBut(new(authority.Replica(2))))
	check(t, err)
	for _, name := range append([]string{SpareFile}, keyNames...) {
		check(t, os.WriteFile(filepath.Join(c.Dir, name), contentOf(t, filepath.Join(authority.Keys("r3"), name)), 0o600))
	}
	check(t, os.WriteFile(filepath.Join(c.Dir, "peer.key"), []byte("rot"), 0o600))
	if revoked := mustLoad(t, path).RevokedKeys(list); len(revoked) > 0 {
		t.Error(revoked)
	}
}

func TestAnOlderCopyOfTheDirectoryRevokesAReplicasLaterKeys(t *testing.T) {
	dir, _ := mustInit(t, Plan{Replicas: 3})
	older := t.TempDir()
	check(t, os.CopyFS(older, os.DirFS(dir)))
	renew := func(dir string) rights.Identity {
		authority, err := OpenAuthority(dir)
		check(t, err)
		check(t, authority.RenewReplica(2, nil))
		return authority.Replica(2)
	}
	renew(dir)
	if stolen, replacement := renew(dir), renew(older); stolen.Generation >= replacement.Generation {
		t.Errorf("to revoke all before generation %d would leave %d", replacement.Generation, stolen.Generation)
	}
}

// A replica reviews its files each second.
func BenchmarkReviewWithAFleetRevoked(b *testing.B) {
	dir, configs := mustInit(b, Plan{Replicas: 1})
	authority, err := OpenAuthority(dir)
	check(b, err)
	lines := map[string]uint64{}
	for serial := range int64(100_000) {
		lines[rights.SerialLine(nil, big.NewInt(serial))] = 1
	}
	_, err = authority.Revoke(lines)
	check(b, err)
	for b.Loop() {
		configs[0].Review()
		check(b, configs[0].SaveSpares())
	}
}
