package config

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/config/manifest"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// This file is the authority's part in a change of members: a new member's files, and each manifest's.

// LoadGroup is LoadPublic for a group's directory. It returns the first configuration there, since a removed member's may be gone.
func LoadGroup(dir string) (*Config, error) {
	first, err := loadPublic(Path(dir, 0), authorityManifest(dir))
	for seat := 1; seat < protocol.MaxSeats && errors.Is(err, fs.ErrNotExist); seat++ {
		if c, failure := loadPublic(Path(dir, seat), authorityManifest(dir)); failure == nil {
			return c, nil
		}
	}
	return first, err
}

func authorityManifest(dir string) string { return filepath.Join(dir, "authority", ManifestFile) }

// Manifests returns the maker of manifests, and the latest in the directory.
func (a *Authority) Manifests() (maker manifest.Authority, latest *manifest.Manifest, err error) {
	if maker, latest = (manifest.Authority{Key: a.self.key}), a.Group.Manifest(); latest.Number() > 0 {
		latest, err = maker.Sign(latest) // which adds the secrets
	}
	return maker, latest, err
}

// manifestMode lets a replica read the copy that root puts among its keys. The directories keep all others out.
const manifestMode = 0o640

// Keep writes a manifest to the authority's directory and to each replica's, unless they have a later one.
func (a *Authority) Keep(m *manifest.Manifest) error {
	unlock, err := a.Lock()
	if err != nil {
		return err
	}
	defer unlock()
	defer a.Group.loadManifest(authorityManifest(a.dir))
	if a.Group.loadManifest(authorityManifest(a.dir)); m.Number() == 0 || a.Group.Manifest().Compare(m) > 0 {
		return nil
	}
	var w writer
	w.write(authorityManifest(a.dir), m.Public(), 0o644)
	for seat := range protocol.Seat(protocol.MaxSeats) {
		if c, err := LoadPublic(Path(a.dir, int(seat))); err == nil {
			w.write(filepath.Join(a.Keys(c.Name), ManifestFile), m.TextFor(seat, c.Tenure), manifestMode)
		}
	}
	return w.sync()
}

// Newcomer returns the member that is to have a seat. It makes the member's configuration and credentials, unless an
// earlier call has. The host may be empty if all members share one, and the base port zero for that of the others.
func (a *Authority) Newcomer(seat int, host string, basePort int) (member manifest.Member, err error) {
	unlock, err := a.Lock()
	if err != nil {
		return member, err
	}
	defer unlock()
	if _, err := os.Stat(a.record(nameOf(seat))); err == nil {
		return member, fmt.Errorf("%s is a client's name; choose another", nameOf(seat))
	}
	latest := a.Group.Manifest()
	member, listed := latest.Member(protocol.Seat(seat))
	if c, err := Load(Path(a.dir, seat)); !listed && err == nil && len(c.Damage) == 0 && !latest.HasRemoved(protocol.Seat(seat), c.Tenure) {
		member = manifest.Member{Seat: protocol.Seat(seat), Tenure: c.Tenure, Addresses: c.own().Addresses}
	}
	hostHad, portHad := placeOf(seat, member.Addresses)
	if same := cmp.Or(host, hostHad) == hostHad && cmp.Or(basePort, portHad) == portHad; same && hostHad != "" {
		return member, a.supply(member)
	} else if listed {
		return member, fmt.Errorf("%s is a member already, at %s", nameOf(seat), member.Client)
	}

	model, replicas, err := a.examples()
	if err != nil {
		return member, err
	}
	hosts := map[string]bool{}
	for _, other := range replicas {
		at, _ := hostOf(other.Client)
		hosts[at] = true
	}
	if host == "" && len(hosts) > 1 {
		return member, fmt.Errorf("say with --host where %s will run", nameOf(seat))
	}
	usualHost, usualPort := placeOf(model.Seat, model.own().Addresses)
	if ports := map[int]bool{}; len(replicas) > 1 {
		for _, other := range replicas {
			_, port := placeOf(0, other.Addresses)
			ports[port] = true
		}
		if len(ports) == 1 { // as after init --port
			usualPort += 10 * (model.Seat - seat)
		}
	}
	own, err := place(seat, cmp.Or(host, usualHost), cmp.Or(basePort, usualPort))
	if err != nil {
		return member, err
	}
	if IsLoopback(own.Peer) != IsLoopback(model.own().Peer) {
		return member, fmt.Errorf("%s at %s and %s at %s could not reach each other, since only one is on loopback", own.Name, own.Peer, model.Name, model.own().Peer)
	}
	own.Tenure = manifest.Tenure(rand.Text()[:16])
	replicas = append(replicas, own)
	slices.SortFunc(replicas, func(a, b Replica) int { return SeatNamed(a.Name) - SeatNamed(b.Name) })
	if err := checkReplicas(replicas, false); err != nil {
		return member, err
	}
	return manifest.Member{Seat: protocol.Seat(seat), Tenure: own.Tenure, Addresses: own.Addresses}, a.writeNewcomer(model, own, replicas)
}

// examples returns a configuration to take settings from, and the members' entries.
func (a *Authority) examples() (model *Config, replicas []Replica, err error) {
	for _, other := range a.Group.Members() {
		// A replica's own configuration has its real addresses, where another's may have a proxy's.
		if c, err := Load(Path(a.dir, int(other.Seat))); err == nil && c.Tenure == other.Tenure {
			model, other.Addresses = cmp.Or(model, c), c.own().Addresses
		}
		replicas = append(replicas, Replica{other.Seat.String(), other.Addresses, other.Tenure})
	}
	if model == nil {
		model, err = Load(a.Group.source.path)
	}
	return model, replicas, err
}

// supply makes the files of a member that another copy of the directory has added, unless this copy has them.
func (a *Authority) supply(member manifest.Member) error {
	c, err := Load(Path(a.dir, int(member.Seat)))
	if lacks := errors.Is(err, fs.ErrNotExist) || err == nil && c.Tenure != member.Tenure; !lacks || member.Tenure == "" {
		return nil
	}
	model, replicas, err := a.examples()
	if err != nil {
		return err
	}
	return a.writeNewcomer(model, Replica{member.Seat.String(), member.Addresses, member.Tenure}, replicas)
}

// placeOf is the reverse of place.
func placeOf(seat int, addresses Addresses) (host string, basePort int) {
	host, digits, _ := net.SplitHostPort(addresses.Client)
	port, _ := strconv.Atoi(digits)
	return host, port - 10*seat
}

// writeNewcomer gives a new member the settings and the shared keys of another.
func (a *Authority) writeNewcomer(model *Config, own Replica, replicas []Replica) error {
	accepted := decodeSpare(model.source.accepted)
	settings, err := decodeFile(accepted.Config)
	if err != nil {
		return err
	}
	settings.Replicas = replicas
	var w writer
	// The seat's last holder may have run in this directory, and its spare copies must not stand in for the new files.
	for _, path := range []string{own.Name + ".toml", own.Name + ".mark." + SpareFile, filepath.Join(own.Name, SpareFile)} {
		w.keepError(os.RemoveAll(filepath.Join(a.dir, path)))
	}
	if latest := a.Group.Manifest(); latest.Number() > 0 {
		w.write(filepath.Join(a.Keys(own.Name), ManifestFile), latest.Public(), manifestMode)
	}
	id := model.identity
	id.seat, id.tenure = SeatNamed(own.Name), own.Tenure
	a.writeSeat(&w, id, own, settings, accepted.Keys)
	return w.sync()
}

// writeSeat writes a replica's credentials, and then its configuration.
func (a *Authority) writeSeat(w *writer, id identity, own Replica, settings file, shared keyFiles) {
	settings.Name, settings.Listen = own.Name, own.Addresses
	text, err := settings.encode()
	w.keepError(err)
	host, _ := hostOf(own.Client)
	a.writeKeys(w, id, shared, text, host)
	w.write(Path(a.dir, id.seat), text, 0o644)
}

// writeKeys writes all of a replica's credentials, so that a renewal replaces any that is damaged.
func (a *Authority) writeKeys(w *writer, id identity, shared keyFiles, configuration []byte, hosts ...string) {
	revocations, err := a.Revocations()
	if w.keepError(err); w.err != nil {
		return
	}
	keys, latest := a.Keys(nameOf(id.seat)), a.Replica(id.seat)
	generation := firstGeneration(id, shared)
	latest.Generation = max(latest.Generation, generation)
	if _, err := os.Stat(keys); err == nil || revocations.Revokes(&latest) {
		generation = revocations.Next(&latest, time.Now())
	}
	if len(revocations.Signed) > 0 {
		w.write(filepath.Join(keys, revokedFile), revocations.Signed, 0o644)
	}
	w.write(filepath.Join(keys, "ca.crt"), a.self.certificatePEM(), 0o644)
	w.write(filepath.Join(keys, "secret"), shared["secret"], 0o600)
	w.write(filepath.Join(keys, hashKeyFile), shared[hashKeyFile], 0o600)
	w.issue(filepath.Join(keys, "peer"), a.self, peerTemplate(id, generation))
	w.issue(filepath.Join(keys, "server"), a.self, serverTemplate(id, generation, hosts...))
	w.saveSpare(keys, Path(a.dir, id.seat), configuration)
}

// CheckMove refuses an edit that has moved an added member in its own configuration alone. Those that
// were written before it joined lack its entry, so a search and replace passes them by.
func (a *Authority) CheckMove(seat int) error {
	member, listed := a.Group.Manifest().Member(protocol.Seat(seat))
	own, err := LoadPublic(Path(a.dir, seat))
	if !listed || err != nil || own.Tenure != member.Tenure || own.own().Addresses == member.Addresses {
		return nil
	}
	var lacking []string
	for _, other := range a.Group.Members() {
		c, err := LoadPublic(Path(a.dir, int(other.Seat)))
		if err == nil && !slices.ContainsFunc(c.Replicas, func(r Replica) bool { return r.Name == own.Name && r.Tenure == own.Tenure }) {
			lacking = append(lacking, c.Name)
		}
	}
	if len(lacking) == 0 {
		return nil
	}
	return fmt.Errorf("%s has moved, but %s would look for it at %s; copy its [[replicas]] entry from %s to the end of their configurations, here and on their machines",
		own.Name, strings.Join(lacking, ", "), member.Peer, Path(a.dir, seat))
}
