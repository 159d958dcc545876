package worker

import (
	"compress/gzip"
	"context"
	"encoding/base64"
	"errors"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
)

func TestFlippedBitInATableEndsTheWorker(t *testing.T) {
	flipInBase64EndsTheWorker(t, 'M')
	flipInBase64EndsTheWorker(t, '!') // which is no digit
}

func flipInBase64EndsTheWorker(t *testing.T, entry int) {
	table := reflect.ValueOf(base64.StdEncoding).Elem().FieldByName("decodeMap")
	must(t, missesAFlipIn(t, table.Index(entry)))
}

func TestAFlipInTheCodeOfAnErrorEndsTheWorker(t *testing.T) {
	status := reflect.ValueOf(rpctypes.ErrGRPCLeaseNotFound).Elem().Field(0).Elem().Field(0).Elem()
	must(t, missesAFlipIn(t, status.FieldByName("Code")))
}

//go:linkname jsonEscapes github.com/go-json-experiment/json/internal/jsonwire.escapeASCII
var jsonEscapes [128]uint8

func TestAFlipInTheTableOfEscapesEndsTheWorker(t *testing.T) {
	must(t, missesAFlipIn(t, reflect.ValueOf(&jsonEscapes['\\']).Elem()))
}

func TestAFlipInTheExplanationOfAnErrorEndsTheWorker(t *testing.T) {
	must(t, missesAFlipIn(t, reflect.ValueOf(watch.ErrStalled).Elem().Field(0)))
}

// Nothing lists the errors of the libraries, or those that a package keeps to itself.
func TestKnownBugAnExplanationThatRotsIsNotHealed(t *testing.T) {
	knownbug.Shows(t, missesAFlipIn(t, reflect.ValueOf(gzip.ErrChecksum).Elem().Field(0)))
}

// missesAFlipIn returns an error if the worker would go on after a flip in the first byte of a value.
func missesAFlipIn(t *testing.T, value reflect.Value) (wrong error) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*tablesInterval)
		defer cancel()
		must(t, WatchTables(ctx))

		ctx, cancel = context.WithTimeout(t.Context(), 5*tablesInterval)
		defer cancel()
		ended := make(chan error)
		go func() { ended <- WatchTables(ctx) }()
		time.Sleep(tablesInterval / 2)
		first := (*byte)(unsafe.Pointer(value.UnsafeAddr()))
		flip(first)
		defer flip(first)
		if err := <-ended; !errors.Is(err, ErrDamaged) {
			wrong = errors.Join(errors.New("the flip went unseen"), err)
		}
	})
	return wrong
}

// flip, like a cosmic ray, does not synchronize with anybody.
//
//go:norace
func flip(b *byte) { *b ^= 1 }

func TestSamplesCoverEtcdsMessages(t *testing.T) {
	for _, wanted := range []proto.Message{
		new(mvccpb.KeyValue), new(etcdserverpb.PutRequest), new(etcdserverpb.RequestOp), new(etcdserverpb.WatchResponse),
	} {
		if !slices.ContainsFunc(sampleMessages(), func(sample proto.Message) bool {
			return reflect.TypeOf(sample) == reflect.TypeOf(wanted) && proto.Size(sample) > 0
		}) {
			t.Errorf("no sample of %T", wanted)
		}
	}
}

func BenchmarkAnswers(b *testing.B) {
	samples := sampleMessages()
	for b.Loop() {
		answers(samples)
	}
}
