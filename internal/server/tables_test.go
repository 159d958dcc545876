package server

import (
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
	"google.golang.org/protobuf/proto"
)

func TestFlippedBitInATableEndsTheWorker(t *testing.T) {
	flipInBase64EndsTheWorker(t, 'M')
	flipInBase64EndsTheWorker(t, '!') // which is no digit
}

func flipInBase64EndsTheWorker(t *testing.T, entry int) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*tablesInterval)
		defer cancel()
		must(t, watchTables(ctx, sampleMessages()))

		ctx, cancel = context.WithTimeout(t.Context(), 5*tablesInterval)
		defer cancel()
		ended := make(chan error)
		go func() { ended <- watchTables(ctx, sampleMessages()) }()
		time.Sleep(tablesInterval / 2)
		table := reflect.ValueOf(base64.StdEncoding).Elem().FieldByName("decodeMap")
		digit := (*byte)(unsafe.Pointer(table.Index(entry).UnsafeAddr()))
		flip(digit)
		defer flip(digit)
		if err := <-ended; !errors.Is(err, errDamaged) {
			t.Error(err)
		}
	})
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
