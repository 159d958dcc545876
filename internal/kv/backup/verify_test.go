package backup

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

func TestWrongContentUnderRightChecksumsIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(*pb.Page){
		"nothing":                     func(*pb.Page) {},
		"an empty key":                func(p *pb.Page) { p.Kvs[1].Key = nil },
		"a revision above the backup": func(p *pb.Page) { p.Kvs[1].ModRevision = 99 },
		"revisions out of order":      func(p *pb.Page) { p.Kvs[1].CreateRevision = 4 },
		"a value too large":           func(p *pb.Page) { p.Kvs[1].Value, p.Summary.DataBytes = make([]byte, 2<<20), 3<<20 },
		"a missing key":               func(p *pb.Page) { p.Kvs = p.Kvs[:1] },
		"a key given twice":           func(p *pb.Page) { p.Kvs[1].Key = p.Kvs[0].Key },
		"a missing lease":             func(p *pb.Page) { p.Kvs[1].Lease = 8 },
		"a lease with ID 0":           func(p *pb.Page) { p.Leases[0].Id, p.Kvs[0].Lease = 0, 0 },
		"an understated size":         func(p *pb.Page) { p.Summary.DataBytes = 1 },
		"an impossible index":         func(p *pb.Page) { p.Summary.Index = 1 << 62 },
		"an impossible epoch":         func(p *pb.Page) { p.Summary.Epoch = 1 << 40 },
	} {
		page := &pb.Page{
			Kvs: []*pb.KeyValue{
				{Key: []byte("a"), CreateRevision: 2, ModRevision: 2, Version: 1, Lease: 7},
				{Key: []byte("b"), CreateRevision: 3, ModRevision: 3, Version: 1},
			},
			Leases:  []*pb.SavedLease{{Id: 7, Ttl: 60}},
			Summary: &pb.Summary{Epoch: 1, Index: 5, Keys: 2, Leases: 1, DataBytes: 98},
		}
		spoil(page)
		var file bytes.Buffer
		if _, err := Write(&file, func(yield func(*pb.Page, error) bool) { yield(page, nil) }); err != nil {
			t.Fatal(err)
		}
		if _, err := Verify(&file); errors.Is(err, ErrDamaged) == (name == "nothing") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestKeyThatIsTooLargeIsNamed(t *testing.T) {
	page := &pb.Page{
		Kvs: []*pb.KeyValue{
			{Key: []byte("a"), CreateRevision: 2, ModRevision: 2, Version: 1},
			{Key: []byte("big"), Value: make([]byte, 2<<20), CreateRevision: 3, ModRevision: 3, Version: 1},
		},
		Summary: &pb.Summary{Epoch: 1, Index: 5, Keys: 2, DataBytes: 3 << 20},
	}
	var file bytes.Buffer
	if _, err := Write(&file, func(yield func(*pb.Page, error) bool) { yield(page, nil) }); err != nil {
		t.Fatal(err)
	}
	_, err := Verify(&file)
	if large, ok := errors.AsType[*TooLargeError](err); !ok || !strings.Contains(large.Error(), `"big"`) {
		t.Error(err)
	}
}
