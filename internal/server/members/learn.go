package members

import (
	"sync"

	"github.com/keelhaul/keelhaul/internal/config/manifest"
	"github.com/keelhaul/keelhaul/internal/config/manifest/change"
)

// Learn gives the authority's directory any later manifest that a member has, since another copy
// of the directory may have changed the members. It tells the members nothing.
func (g *Group) Learn() error {
	maker, known, err := g.Manifests()
	if err != nil {
		return err
	}
	reports := make([]change.Report, len(known.Members))
	var asking sync.WaitGroup
	for i, member := range known.Members {
		asking.Go(func() { _ = g.post(member, TellPath, call{}, &reports[i]) }) // the caller reports those that it needs
	}
	asking.Wait()
	latest := known
	for _, report := range reports {
		if theirs, err := manifest.Open(report.Manifest, known.Group, &maker.Key.PublicKey); err == nil && theirs.Compare(latest) > 0 {
			latest = theirs
		}
	}
	if latest == known {
		return nil
	}
	if latest, err = maker.Sign(latest); err != nil {
		return err
	}
	if err := g.Keep(latest); err != nil || g.Group.Manifest().Compare(known) <= 0 {
		return err
	}
	return g.Learn() // its new members may have a later one still
}
