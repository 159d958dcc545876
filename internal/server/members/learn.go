package members

import (
	"crypto/ecdsa"
	"errors"
	"sync"

	"github.com/keelhaul/keelhaul/internal/config/manifest"
	"github.com/keelhaul/keelhaul/internal/config/manifest/change"
)

// Learn gives the authority's directory any later manifest that a member has, since another copy
// of the directory may have changed the members. It tells the members nothing.
func (g *Group) Learn() error {
	known := g.Group.Manifest().Members
	reports := make([]change.Report, len(known))
	var asking sync.WaitGroup
	for i, member := range known {
		asking.Go(func() { reports[i], _ = g.Ask(member) }) // the caller reports those that it needs
	}
	asking.Wait()
	var latest *manifest.Manifest
	for _, report := range reports {
		if theirs := g.Later(report.Manifest); theirs != nil && (latest == nil || theirs.Compare(latest) > 0) {
			latest = theirs
		}
	}
	if latest == nil {
		return nil
	}
	if err := g.Adopt(latest); err != nil {
		return err
	}
	return g.Learn() // its new members may have a later one still
}

// Ask returns the report of whoever has a member's address and name, which may be a reserve's replica.
func (g *Group) Ask(member manifest.Member) (report change.Report, err error) {
	err = g.post(member, TellPath, call{}, &report)
	return report, err
}

// Later opens a manifest. It returns nil unless that is the group's, and later than the directory's.
func (g *Group) Later(text []byte) *manifest.Manifest {
	known := g.Group.Manifest()
	theirs, err := manifest.Open(text, known.Group, g.Signer().Public().(*ecdsa.PublicKey))
	if err != nil || theirs.Compare(known) <= 0 {
		return nil
	}
	return theirs
}

// Adopt gives the directory a manifest that Later has returned.
func (g *Group) Adopt(later *manifest.Manifest) error {
	maker, known, err := g.Manifests()
	if err == nil {
		later, err = maker.Sign(later)
	}
	if err == nil {
		err = g.Keep(later)
	}
	if err == nil && g.Group.Manifest().Compare(known) <= 0 {
		err = errors.New("the members have changed, and the directory cannot keep their manifest")
	}
	return err
}
