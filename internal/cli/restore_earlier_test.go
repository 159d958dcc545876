package cli

import (
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
)

// earlierRelease does not know the mark of a reserve's client. It has no room, which shows that a restore began.
type earlierRelease struct{ backend.Backend }

func (e earlierRelease) Submit(request backend.Request, done func(backend.Reply, error)) {
	refuse := func(code pb.Error) {
		done(backend.Reply{Wrapped: pb.WrapResponse(&pb.Response{Error: code}, request.Wrapped)}, nil)
	}
	switch opened, _ := pb.UnwrapRequest(request.Wrapped); {
	case opened.GetForReserve() != nil:
		refuse(pb.Error_ERROR_MALFORMED)
	case opened.GetRestore() != nil:
		refuse(pb.Error_ERROR_NO_SPACE)
	default:
		e.Backend.Submit(request, done)
	}
}

func TestAGroupThatMayNotCheckThatItIsEmptyIsRestoredOnlyWithReplace(t *testing.T) {
	t.Chdir(t.TempDir())
	g := startGroup(t)
	expect(t, "put k v", "OK.*")
	expect(t, "backup file", "saved .*")
	expect(t, "del k", "1")
	g.Set(nativetest.Faults{Instead: earlierRelease{g.Backend}})
	expect(t, "restore file", "error: the group runs an earlier release.*")
	expect(t, "restore file --replace", "error: the restore was not finished.*")
}
