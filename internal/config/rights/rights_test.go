package rights

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"maps"
	"net/url"
	"reflect"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// words returns every string of up to three bytes, from those at which prefixes go wrong.
func words() (all []string) {
	all = []string{""}
	for i := 0; len(all[i]) < 3; i++ {
		all = append(all, all[i]+"\x00", all[i]+"a", all[i]+"b", all[i]+"\xff")
	}
	return all
}

func TestNoRangeReachesOutsideItsPrefix(t *testing.T) {
	all := words()
	for _, prefix := range all[:21] {
		id := Identity{Read: []string{prefix}}
		whole := after(prefix)
		if whole == nil {
			whole = []byte{0}
		}
		if !id.MayRead([]byte(prefix), whole) || id.mayWrite([]byte(prefix), nil) {
			t.Errorf("wrong rights to %q itself", prefix)
		}
		for _, key := range all {
			for _, end := range all {
				for _, reached := range all {
					within := end == "" && reached == key || end != "" && reached >= key && (end == "\x00" || reached < end)
					if within && !bytes.HasPrefix([]byte(reached), []byte(prefix)) && id.MayRead([]byte(key), []byte(end)) {
						t.Fatalf("with %q, from %q to %q reaches %q", prefix, key, end, reached)
					}
				}
			}
		}
	}
}

// A new kind of request must be thought about before a limited client may make it.
func TestWhatEachKindOfRequestNeeds(t *testing.T) {
	allowed := func(id Identity) (names []string) {
		fields := new(pb.Request).ProtoReflect().Descriptor().Oneofs().Get(0).Fields()
		for i := range fields.Len() {
			request := new(pb.Request)
			if request.ProtoReflect().Mutable(fields.Get(i)); id.Allows(request) {
				names = append(names, string(fields.Get(i).Name()))
			}
		}
		return names
	}
	// A transaction is empty here, and so touches nothing.
	const reader = "[range txn lease_renew lease_revoke lease_time_to_live lease_list history session_open session_close status epochs backup producer_list audit mirror leader]"
	const writer = "[range put delete_range add txn lease_renew lease_grant lease_revoke lease_time_to_live lease_list history session_open session_close status epochs backup producer_list producer_retire audit mirror acquire release leader]"
	for want, id := range map[string]Identity{"[txn status]": {}, reader: {Read: []string{""}}, writer: {Write: []string{""}}} {
		if got := fmt.Sprint(allowed(id)); got != want {
			t.Errorf("%+v may make %s", id, got)
		}
	}
}

func TestIdentitySurvivesItsCertificate(t *testing.T) {
	id := Identity{Generation: 3, Read: []string{"", "a&write=b#"}, Write: []string{"\x00\xff /;"}}
	uri, err := url.Parse(id.URI().String())
	if got := Of(&x509.Certificate{URIs: []*url.URL{uri}}); err != nil || !reflect.DeepEqual(got, id) {
		t.Fatal(got, err)
	}
}

func TestLostRangesNameNobodyElsesKeys(t *testing.T) {
	lost := func(start, end string) *pb.KeyRange { return &pb.KeyRange{Start: []byte(start), End: []byte(end)} }
	epoch := &pb.Epoch{LostKeys: []*pb.KeyRange{lost("", "a/secret"), lost("a/z", "b/3"), lost("b/5", "b/6"), lost("b/8", "")}}
	(&Identity{Write: []string{"b/"}}).Censor(&pb.Response{Result: &pb.Response_Epochs{Epochs: &pb.EpochsResponse{Epochs: []*pb.Epoch{epoch}}}})
	got := ""
	for _, r := range epoch.LostKeys {
		got += fmt.Sprintf("%s-%s ", r.Start, r.End)
	}
	if got != "b/-b/3 b/5-b/6 b/8-b0 " {
		t.Fatal(got)
	}
}

func FuzzRevocations(f *testing.F) {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	list, _ := SignRevocations(map[string]uint64{"a": 2, "feeder-7": 300}, key)
	f.Add(uint8(0), []byte{})
	f.Add(uint8(80), []byte{1})
	f.Fuzz(func(t *testing.T, at uint8, noise []byte) {
		signed := bytes.Clone(list.Signed)
		copy(signed[int(at)%len(signed):], noise)
		got, err := OpenRevocations(signed, &key.PublicKey)
		if err == nil && !maps.Equal(got.Below, list.Below) || err != nil && bytes.Equal(signed, list.Signed) {
			t.Fatal(got, err)
		}
		if got, err := OpenRevocations(noise, &key.PublicKey); err == nil && len(got.Below) > 0 {
			t.Fatal(got)
		}
	})
}
