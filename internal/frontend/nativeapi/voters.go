package nativeapi

import (
	"hash/crc32"
	"slices"
	"strings"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

func votersOf(group backend.Group) []*pb.Member {
	return slices.DeleteFunc(membersOf(group), (*pb.Member).GetStandby)
}

// worthTelling is false while the members are the first site's first ones, and no one name can stand for them all.
// A client's endpoints may then be proxies, which it should not bypass.
func worthTelling(manifest int, group backend.Group) bool {
	voters := votersOf(group)
	port := func(m *pb.Member) string { return m.ClientUrl[strings.LastIndexByte(m.ClientUrl, ':')+1:] }
	return manifest > 0 || group.Reserve || len(voters) > 1 && !slices.ContainsFunc(voters, func(m *pb.Member) bool { return port(m) != port(voters[0]) })
}

// newVoters returns nil if a stream has been told the voters of this manifest. It counts the manifests from 1.
func newVoters(b backend.Backend, told *int) []*pb.Member {
	manifest := b.Manifest()
	if manifest+1 == *told {
		return nil
	}
	*told = manifest + 1
	if group := b.Group(); worthTelling(manifest, group) {
		return votersOf(group)
	}
	return nil
}

// A listing spares most calls the making of the list. If it is damaged, the next call makes both again.
type listing struct {
	manifest int
	sum      uint32
	// unasked is the sum if the list is worth telling to a client that has none, and otherwise zero.
	unasked uint32
}

func (l *listing) isKnownAs(sum uint32) bool { return sum == l.sum || sum == l.unasked }

// Voters returns their URLs with commas, or "" if a client that has the list with this CRC-32 has nothing to learn.
func (s *Service) Voters(known uint32) string {
	manifest := s.backend.Manifest()
	if l := s.listed.Load(); l != nil && l.manifest == manifest && l.isKnownAs(known) {
		return ""
	}
	group, urls := s.backend.Group(), []string(nil)
	for _, voter := range votersOf(group) {
		urls = append(urls, voter.ClientUrl)
	}
	list := strings.Join(urls, ",")
	l := &listing{manifest: manifest, sum: crc32.ChecksumIEEE([]byte(list))}
	if worthTelling(manifest, group) {
		l.unasked = l.sum
	}
	if list != "" {
		s.listed.Store(l)
	}
	if l.isKnownAs(known) {
		return ""
	}
	return list
}
