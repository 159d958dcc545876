package nativeapi

import (
	"errors"
	"strconv"

	"google.golang.org/grpc/metadata"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// A site is a replica's succession, and the inverse of that. A client never goes back to a lower one, so a corrupt one must not leave.
type site struct{ succession, inverse uint32 }

var errMoved = errors.New("the gateway has moved to another site")

func siteOf(b backend.Backend) site {
	succession := b.Group().Succession
	return site{succession, ^succession}
}

// Succession returns how many sites came before the one that answers now.
func (s *Service) Succession() uint32 {
	if moving, ok := s.backend.(backend.Moving); ok {
		return moving.Succession()
	} else if site := s.site; site.succession == ^site.inverse {
		return site.succession
	}
	return s.backend.Group().Succession
}

// siteHeaders name the group and, for any site but its first, the succession.
func (s *Service) siteHeaders(succession uint32) metadata.MD {
	headers := s.groupHeaders()
	if succession > 0 {
		headers.Set("keelhaul-succession", strconv.FormatUint(uint64(succession), 10))
		headers.Set("keelhaul-site-check", pb.SiteCheck(s.Group(), succession))
	}
	return headers
}
