package httpapi

import (
	"fmt"
	"hash/crc32"
	"testing"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// A reseated backend has other members.
type reseated struct {
	backend.Backend
	manifest int
	urls     []string
}

func (r *reseated) Manifest() int { return r.manifest }

func (r *reseated) Group() backend.Group {
	group := r.Backend.Group()
	group.Members = []backend.Member{{ClientURL: "http://standby:1", Standby: true}}
	for _, url := range r.urls {
		group.Members = append(group.Members, backend.Member{ClientURL: url})
	}
	return group
}

func TestAClientIsToldTheVotersOnlyIfItHasSomethingToLearn(t *testing.T) {
	play(t, func(s *scene) {
		sum := fmt.Sprintf("%x", crc32.ChecksumIEEE([]byte("http://a:1,http://b:2")))
		for _, c := range []struct {
			manifest      int
			second, known string
			want          any
		}{
			{0, "http://b:2", "0", nil},
			{0, "http://b:1", "0", "http://a:1,http://b:1"},
			{0, "http://b:3", sum, "http://a:1,http://b:3"},
			{1, "http://b:2", "0", "http://a:1,http://b:2"},
			{1, "http://b:2", "damaged", "http://a:1,http://b:2"},
			{1, "http://b:2", sum, nil},
			{1, "http://b:2", "", nil},
		} {
			s.Service = New(&reseated{s.group, c.manifest, []string{"http://a:1", c.second}}, s.broker)
			for range 2 { // the second goes by the listing
				if got := s.post("get", `{"key":"k"}`, knownHeader, c.known).fields["members"]; got != c.want {
					t.Errorf("%+v: it is told %v", c, got)
				}
			}
		}
	})
}
