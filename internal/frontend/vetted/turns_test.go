package vetted

import (
	"context"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

var manyOperations = []byte(`{"success":[{}` + strings.Repeat(",{}", manyParts) + `]}`)

// decodeBeside decodes for a client while the client "greedy" fills its room for some size.
func decodeBeside(t *testing.T, size int, name string, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	return For(t.Context(), "greedy").inTurn(size, 1<<20, func() error {
		_, err := For(ctx, name).DecodeJSON(manyOperations, new(pb.TxnRequest))
		return err
	})
}

func TestAMessageOfManyPartsWaitsForNoFarLargerOne(t *testing.T) {
	if err := decodeBeside(t, 3<<20, "greedy", 30*time.Second); err != nil {
		t.Error(err)
	}
}

func TestAMessageOfManyPartsWaitsForNoOneOtherClient(t *testing.T) {
	other := Client{name: "other"}
	for other.room() == (Client{name: "greedy"}).room() {
		other.name += "+"
	}
	if err := decodeBeside(t, len(manyOperations), other.name, 30*time.Second); err != nil {
		t.Error(err)
	}
}

func TestAMessageWaitsForItsTurnNoLongerThanItsCall(t *testing.T) {
	if err := decodeBeside(t, len(manyOperations), "greedy", 10*time.Millisecond); err != context.DeadlineExceeded {
		t.Error(err)
	}
}
