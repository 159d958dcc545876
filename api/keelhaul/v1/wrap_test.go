package keelhaulv1

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

func add(delta int64) *Request {
	return &Request{Op: &Request_Add{Add: &AddRequest{Key: []byte("n"), Delta: delta}}}
}

func TestEveryFlippedBitIsCaught(t *testing.T) {
	answer := &Response{Header: &Header{Epoch: 1, Index: 2}}
	request := WrapRequest(add(1))
	response := WrapResponse(answer, request)
	if got, err := UnwrapRequest(request); err != nil || !proto.Equal(got, add(1)) {
		t.Fatal(got, err)
	}
	if got, err := UnwrapResponse(response, request); err != nil || !proto.Equal(got, answer) {
		t.Fatal(got, err)
	}
	flip := func(data []byte, bit int) []byte {
		data = bytes.Clone(data)
		data[bit/8] ^= 1 << (bit % 8)
		return data
	}
	for bit := range 8 * len(request) {
		if _, err := UnwrapRequest(flip(request, bit)); err != Error_ERROR_CHECKSUM {
			t.Fatalf("request bit %d: %v", bit, err)
		}
	}
	for bit := range 8 * len(response) {
		if _, err := UnwrapResponse(flip(response, bit), request); err != Error_ERROR_CHECKSUM {
			t.Fatalf("response bit %d: %v", bit, err)
		}
	}
	if Answers(response, WrapRequest(add(2))) {
		t.Fatal("a response answered another request")
	}
}

func TestNestingIsBounded(t *testing.T) {
	nested := func(depth int) []byte {
		txn := &TxnRequest{Compare: []*Compare{{Key: make([]byte, harmlessSize)}}}
		for i := range depth {
			ops := []*Op{{Op: &Op_Txn{Txn: txn}}}
			if txn = (&TxnRequest{Success: ops}); i%2 == 0 {
				txn = &TxnRequest{Failure: ops}
			}
		}
		return WrapRequest(&Request{Op: &Request_Txn{Txn: txn}})
	}
	if _, err := UnwrapRequest(nested(200)); err != nil {
		t.Fatal(err)
	}
	if _, err := UnwrapRequest(nested(300)); err != Error_ERROR_MALFORMED {
		t.Fatal(err)
	}
}

func FuzzOpen(f *testing.F) {
	body, _ := add(1).MarshalVT()
	f.Add(body)
	f.Fuzz(func(t *testing.T, body []byte) {
		shallow(body, 0)
		checksum := checksum.Of(body)
		request := append(bytes.Clone(body), checksum[:]...)
		if _, err := UnwrapRequest(request); err == Error_ERROR_CHECKSUM {
			t.Fatal(err)
		}
		checksum = responseChecksum(body, request)
		if _, err := UnwrapResponse(append(bytes.Clone(body), checksum[:]...), request); err == Error_ERROR_CHECKSUM {
			t.Fatal(err)
		}
	})
}
