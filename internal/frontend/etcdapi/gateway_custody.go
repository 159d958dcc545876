package etcdapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"hash/crc32"
	"io"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/protobuf/proto"
)

// A request lies in the decoder's buffer for as long as its link takes, and a stock client sends no
// checksum. So it is summed as it arrives, and again once it has been decoded. The listener guards the replies.

var errCorruptJSON = errors.New("keelhaul: the request was corrupted in this replica's memory, and was not executed")

// maxReadAhead bounds what the decoder has beyond a request, since that is kept twice.
const maxReadAhead = 16 << 10

// A guardedDecoder sums each byte twice, however many requests a read brings.
type guardedDecoder struct {
	body    io.Reader
	decoder *json.Decoder
	// block is a copy of the last read, in which a request may end. ahead is the part of it
	// that has not been summed, and read counts the bytes up to its end.
	block, ahead []byte
	read         int64
	// arrived is the sum of the current request so far, and begun says whether there is any of it.
	arrived uint32
	begun   bool
}

func (sizedJSON) NewDecoder(body io.Reader) runtime.Decoder {
	d := &guardedDecoder{body: body}
	d.decoder = json.NewDecoder(d)
	return d
}

func (d *guardedDecoder) Read(buffer []byte) (int, error) {
	d.sumAhead(len(d.ahead))
	n, err := d.body.Read(buffer[:min(len(buffer), maxReadAhead)])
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
	var text json.RawMessage
	if err := d.decoder.Decode(&text); err != nil {
		return err
	}
	err := cmp.Or(etcdJSON.UnmarshalOptions.Unmarshal(text, request.(proto.Message)), refuseRounded(text))
	beyond := d.read - d.decoder.InputOffset()
	if uint64(beyond) > uint64(len(d.ahead)) {
		return errCorruptJSON
	}
	if d.sumAhead(len(d.ahead) - int(beyond)); d.arrived != crc32.ChecksumIEEE(text) {
		return errCorruptJSON
	}
	d.arrived, d.begun = 0, false
	return err
}
