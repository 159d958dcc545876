package backup

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

func sample(t testing.TB) []byte {
	var file bytes.Buffer
	_, err := Write(&file, func(yield func(*pb.Page, error) bool) {
		_ = yield(&pb.Page{Kvs: []*pb.KeyValue{{Key: []byte("a"), Value: []byte("1"), CreateRevision: 2, ModRevision: 3, Version: 2, Lease: 7}}}, nil) &&
			yield(&pb.Page{Kvs: []*pb.KeyValue{{Key: []byte("gone")}}}, nil) &&
			yield(&pb.Page{Leases: []*pb.SavedLease{{Id: 7, Ttl: 60}}, Summary: &pb.Summary{Epoch: 1, Index: 4, Keys: 1, Leases: 1, DataBytes: 66, Taken: 1e9}}, nil)
	})
	if err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func TestAnyDamageIsRefused(t *testing.T) {
	file := sample(t)
	if summary, err := Verify(bytes.NewReader(file)); err != nil || summary.Index != 4 {
		t.Fatal(summary, err)
	}
	damaged := [][]byte{append(slices.Clone(file), 0)}
	for i := range file {
		flipped := slices.Clone(file)
		flipped[i] ^= 1 << (i % 8)
		damaged = append(damaged, flipped, file[:i])
	}
	first, second := len(frame(nil, []byte(title+version))), bytes.Index(file, []byte("gone"))-8
	damaged = append(damaged, slices.Concat(file[:first], file[second:]),
		slices.Concat(file[:first], file[second:len(file)-32], make([]byte, second-first), file[len(file)-32:]))
	for i, file := range damaged {
		if _, err := Verify(bytes.NewReader(file)); !errors.Is(err, ErrDamaged) {
			t.Errorf("damage %d gives %v", i, err)
		}
	}
}

func TestLaterFormatIsNotCalledDamage(t *testing.T) {
	_, err := Verify(bytes.NewReader(frame(nil, []byte(title+"3"))))
	if err == nil || errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "later keelhaul") {
		t.Fatal(err)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(sample(f), []byte{})
	f.Fuzz(func(t *testing.T, file, page []byte) {
		for _, file := range [][]byte{file, frame(frame(nil, []byte(title+version)), page)} {
			if summary, err := Verify(bytes.NewReader(file)); err == nil && summary == nil {
				t.Fatal("a file passes without its summary")
			}
		}
	})
}
