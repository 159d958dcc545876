package listener

import (
	"net"
	"reflect"
	"testing"
	"unsafe"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
)

// The port should serve the call, or else close, so that its worker is replaced. The probes make only two other calls.
func TestKnownBugAMethodThatGRPCHasForgottenIsRefusedForGood(t *testing.T) {
	listener, port := must(net.Listen("tcp", "127.0.0.1:0")), New(withEtcd(t, Config{Backend: newBackend(t)}))
	methods := reflect.ValueOf(port.grpc).Elem().FieldByName("services").MapIndex(reflect.ValueOf("etcdserverpb.KV")).Elem().FieldByName("methods")
	delete(*(*map[string]*grpc.MethodDesc)(unsafe.Pointer(methods.UnsafeAddr())), "Txn")
	served := make(chan error, 1)
	go func() { served <- port.Serve(listener) }()
	defer func() {
		port.Close()
		<-served
	}()
	var wrong error
	for range 3 {
		_, wrong = pb.NewKVClient(dial(t, listener.Addr().String(), insecure.NewCredentials())).Txn(t.Context(), new(pb.TxnRequest))
	}
	if status.Code(wrong) != codes.Unimplemented {
		wrong = nil
	}
	knownbug.Shows(t, wrong)
}
