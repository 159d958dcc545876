package mirror

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"filippo.io/age"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// revokes replaces the group's list, and runs the mirror until it has that, in a file of its own.
func (s *site) revokes(list string) {
	ask := func(r *pb.RevocationsRequest) []byte {
		return s.do(&pb.Request{Op: &pb.Request_Revocations{Revocations: r}}).GetRevocations().GetVersion()
	}
	ask(&pb.RevocationsRequest{Seen: ask(new(pb.RevocationsRequest)), Replacement: []byte(list)})
	s.run(8 * time.Second)
}

func (s *site) hasLists(identities []age.Identity, whole bool, want ...string) {
	s.t.Helper()
	lists, err := Revocations(s.Dir, &Reader{Identities: identities})
	if (err == nil) != whole || !slices.EqualFunc(lists, want, func(a []byte, b string) bool { return string(a) == b }) {
		s.t.Fatalf("%q and %v, want %q", lists, err, want)
	}
}

func TestDamageThatMayHideARevocationIsReported(t *testing.T) {
	story(t, 1, func(t *testing.T, s *site) {
		s.revokes("first")
		before := len(must(list(s.Dir))[0].files)
		s.revokes("second")
		s.hasLists(nil, true, "second")
		for _, one := range must(list(s.Dir))[0].files[before:] {
			content := must(os.ReadFile(one.path))
			content[len(title)+20] ^= 1
			must(0, os.WriteFile(one.path, content, 0o600))
		}
		if lists, err := Revocations(s.Dir, nil); !errors.Is(err, ErrDamaged) {
			t.Errorf("%q, %v", lists, err)
		}
		s.hasLists(nil, false, "first")
		s.revokes("third")
		s.hasLists(nil, true, "third")
	})
}

func TestAFolderUnderAnotherKeyWithholdsNoOtherList(t *testing.T) {
	story(t, 1, func(_ *testing.T, s *site) {
		earlier, later := must(age.GenerateHybridIdentity()), must(age.GenerateHybridIdentity())
		s.Recipients = []age.Recipient{earlier.Recipient()}
		s.revokes("first")
		aside, old := s.t.TempDir(), must(list(s.Dir))[0]
		must(0, os.Rename(old.path, aside+"/folder"))
		s.Recipients = []age.Recipient{later.Recipient()}
		s.revokes("second")
		must(0, os.Rename(aside+"/folder", s.Dir+"/0000000000-epoch-1"))
		s.hasLists([]age.Identity{earlier, later}, true, "first", "second")
		s.hasLists([]age.Identity{later}, false, "second")
	})
}
