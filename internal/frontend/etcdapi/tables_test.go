package etcdapi

import (
	"io"
	"maps"
	"strings"
	"testing"
	"unsafe"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/keelhaul/keelhaul/internal/frontend/vetted"
)

// The table is the whole process's, so this test must not run in parallel.
func TestAFlipInProtobufsTablesChangesNoRequest(t *testing.T) {
	decode := func() (lease int64, err error) {
		put := new(pb.PutRequest)
		err = decoderOf(strings.NewReader(`{"key":"aw==","lease":"7"}`)).Decode(put)
		return put.Lease, err
	}
	if lease, err := decode(); lease != 7 || err != nil {
		t.Fatal(lease, err)
	}
	field := new(pb.PutRequest).ProtoReflect().Descriptor().Fields().ByName("lease")
	// Its two names may share their bytes.
	for letter := range map[*byte]bool{unsafe.StringData(field.JSONName()): true, unsafe.StringData(field.TextName()): true} {
		*letter ^= 1
		t.Cleanup(func() { *letter ^= 1 })
	}
	if lease, err := decode(); err != vetted.ErrDamaged {
		t.Error("the put has the lease", lease, err)
	}
}

//go:linkname rangePattern go.etcd.io/etcd/api/v3/etcdserverpb/gw.pattern_KV_Range_0
var rangePattern runtime.Pattern

func TestARottenTableOfRoutesSpoilsNoCall(t *testing.T) {
	defer func(sound runtime.Pattern) { rangePattern = sound }(rangePattern)
	rangePattern = runtime.Pattern{}
	reply := post(t, "http://"+serve(t, newBackend(t), nil)+"/v3/kv/range", strings.NewReader(`{"key":"aw=="}`))
	contains(t, string(must(io.ReadAll(reply.Body))), `"revision"`)
}

func TestAnErrorThatItsTableHasLostChangesTheWords(t *testing.T) {
	before := string(ErrorWords())
	for verdict, sound := range maps.Clone(etcdErrors) {
		if delete(etcdErrors, verdict); string(ErrorWords()) == before {
			t.Error("the probe would not miss ", verdict)
		}
		etcdErrors[verdict] = sound
	}
}
