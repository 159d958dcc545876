package etcdapi

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/keelhaul/keelhaul/internal/kv/backup"
)

func TestSnapshotSaysWhatRemainsAndWhenItWasTaken(t *testing.T) {
	ctx, client := stockClient(t, newBackend(t))
	const values, valueBytes = 40, 500_000
	for i := range values {
		must(client.Put(ctx, fmt.Sprint("plan/", i), strings.Repeat("x", valueBytes)))
	}
	stream := must(pb.NewMaintenanceClient(client.ActiveConnection()).Snapshot(ctx, new(pb.SnapshotRequest)))
	message := must(stream.Recv())
	if total := int(message.RemainingBytes) + len(message.Blob); total < values*valueBytes || total > values*valueBytes*101/100 {
		t.Errorf("it announces %d bytes", total)
	}
	must(client.Put(ctx, "written meanwhile", ""))
	file, first := message.Blob, message.Header
	for message.RemainingBytes > 0 {
		message = must(stream.Recv())
		if file = append(file, message.Blob...); first == nil {
			first = message.Header
		}
	}
	verified, err := backup.Verify(bytes.NewReader(file))
	if err != nil {
		t.Fatal(err)
	}
	if first.GetRevision() != int64(verified.Index) {
		t.Errorf("the first header is %v, and the backup %v", first, verified.Summary)
	}
}

// etcdctl divides by it.
func TestAnEmptyGroupHasASize(t *testing.T) {
	ctx, client := stockClient(t, newBackend(t))
	if status := must(client.Status(ctx, client.Endpoints()[0])); status.DbSize <= 0 || status.DbSizeInUse != status.DbSize {
		t.Error(status)
	}
}

func TestGatewayRefusesANumberThatLuaHasRounded(t *testing.T) {
	url := "http://" + serve(t, newBackend(t), nil) + "/v3/kv/txn"
	for number, want := range map[string]int{
		`1.7994033040001e+15`: http.StatusBadRequest, `"1.7994033040001e+15"`: http.StatusBadRequest, `7.5878629174e18`: http.StatusBadRequest,
		`1799403304000061`: http.StatusOK, `"1799403304000061"`: http.StatusOK, `1.7994033040001e+13`: http.StatusOK, `2.0`: http.StatusOK,
	} {
		response := post(t, url, strings.NewReader(`{"compare": [{"key": "YQ==", "target": "MOD", "mod_revision": `+number+`}]}`))
		if text := must(io.ReadAll(response.Body)); response.StatusCode != want || bytes.Contains(text, []byte("rounded")) != (want != http.StatusOK) {
			t.Errorf("%s: %s %s", number, response.Status, text)
		}
	}
}
