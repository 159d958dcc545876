package etcdapi

import (
	"errors"
	"strings"
	"testing"
	"unsafe"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
)

// The table is the whole process's, so this test must not run in parallel.
func TestKnownBugAFlipInProtobufsTablesChangesRequestsUntilTheNextProbe(t *testing.T) {
	decode := func() (lease int64, err error) {
		put := new(pb.PutRequest)
		err = guardedJSON{}.NewDecoder(strings.NewReader(`{"key":"aw==","lease":"7"}`)).Decode(put)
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
	var wrong error
	if lease, err := decode(); lease == 0 && err == nil {
		wrong = errors.New("the put has lost its lease in silence")
	}
	knownbug.Shows(t, wrong)
}
