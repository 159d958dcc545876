package etcdapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"hash/crc32"
	"io"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/jsoncall"
)

// A request lies in the decoder's buffer for as long as its link takes, and a stock client sends no
// checksum. So it is summed as it arrives, and again once it has been decoded. Large messages are also decoded and
// encoded twice, for the reason that rpc/routine.go gives.

var errCorruptJSON = errors.New("keelhaul: the request was corrupted in this replica's memory, and was not executed")

// guardedJSON is the gateway's codec. Replies reach it encoded.
type guardedJSON struct{ *runtime.JSONPb }

func (j guardedJSON) Marshal(value any) ([]byte, error) {
	if text, encoded := value.([]byte); encoded {
		return text, nil
	}
	return j.JSONPb.Marshal(value)
}

// encodeReply returns a reply between two texts.
func encodeReply(tab *jsoncall.Tab, before string, reply proto.Message, after string) []byte {
	return tab.Encode(proto.Size(reply), func(text []byte) []byte {
		return append(appendJSON(append(text, before...), reply.ProtoReflect()), after...)
	})
}

// A soleRequest is the body of a call that has one request.
type soleRequest struct {
	io.ReadCloser
	tab *jsoncall.Tab
}

// maxReadAhead bounds what the decoder has beyond a request, since that is kept twice.
const maxReadAhead = 16 << 10

// A guardedDecoder sums each byte twice, however many requests a read brings.
type guardedDecoder struct {
	body    io.Reader
	failure error // the body's
	decoder *jsontext.Decoder
	// block is a copy of the last read, in which a request may end. ahead is the part of it
	// that has not been summed, and read counts the bytes up to its end.
	block, ahead []byte
	read         int64
	// arrived is the sum of the current request so far, and begun says whether there is any of it.
	arrived uint32
	begun   bool
}

func (guardedJSON) NewDecoder(body io.Reader) runtime.Decoder {
	d := &guardedDecoder{body: body}
	d.decoder = jsontext.NewDecoder(d, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)) // protojson judges those
	return d
}

func (d *guardedDecoder) Read(buffer []byte) (int, error) {
	d.sumAhead(len(d.ahead))
	n, err := d.body.Read(buffer[:min(len(buffer), maxReadAhead)])
	if err != io.EOF {
		d.failure = err
	}
	d.block = append(d.block[:0], buffer[:n]...)
	d.ahead, d.read = d.block, d.read+int64(n)
	return n, err
}

// sumAhead leaves out the white space before a request, which the decoder drops.
func (d *guardedDecoder) sumAhead(size int) {
	text := d.ahead[:size]
	if d.ahead = d.ahead[size:]; !d.begun {
		text = bytes.TrimLeft(text, " \t\r\n")
		d.begun = len(text) > 0
	}
	d.arrived = crc32.Update(d.arrived, crc32.IEEETable, text)
}

func (d *guardedDecoder) Decode(request any) error {
	text, err := d.decoder.ReadValue()
	if err != nil && d.failure != nil {
		return d.failure
	} else if err != nil { // etcd's decoder is slow, but has etcd's words
		return cmp.Or(json.NewDecoder(bytes.NewReader(d.decoder.UnreadBuffer())).Decode(new(json.RawMessage)), err)
	}
	err = cmp.Or(etcdJSON.UnmarshalOptions.Unmarshal(text, request.(proto.Message)), refuseRounded(text))
	if sole, ok := d.body.(soleRequest); ok && err == nil && len(text) >= access.GuardedBytes {
		if sole.tab.Foreseen = foresee(request); sole.tab.Foreseen != (checksum.Hash{}) {
			err = etcdJSON.UnmarshalOptions.Unmarshal(text, request.(proto.Message))
		}
	}
	beyond := d.read - d.decoder.InputOffset()
	if uint64(beyond) > uint64(len(d.ahead)) || !jsoncall.AlphabetIntact() {
		return errCorruptJSON
	}
	if d.sumAhead(len(d.ahead) - int(beyond)); d.arrived != crc32.ChecksumIEEE(text) {
		return errCorruptJSON
	}
	d.arrived, d.begun = 0, false
	return err
}
