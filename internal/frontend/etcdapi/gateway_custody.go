package etcdapi

import (
	"bytes"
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

// maxReadAhead bounds what the decoder has beyond a request, since that is summed again with each.
const maxReadAhead = 16 << 10

// A textSum leaves out white space, which the decoder drops between requests.
type textSum uint32

func (s *textSum) Write(text []byte) (int, error) {
	for rest := text; len(rest) > 0; {
		end := bytes.IndexAny(rest, " \t\r\n")
		if end < 0 {
			end = len(rest)
		}
		*s = textSum(crc32.Update(uint32(*s), crc32.IEEETable, rest[:end]))
		rest = bytes.TrimLeft(rest[end:], " \t\r\n")
	}
	return len(text), nil
}

type guardedDecoder struct {
	body             io.Reader
	decoder          *json.Decoder
	arrived, decoded textSum
}

func (sizedJSON) NewDecoder(body io.Reader) runtime.Decoder {
	d := &guardedDecoder{body: body}
	d.decoder = json.NewDecoder(d)
	return d
}

func (d *guardedDecoder) Read(buffer []byte) (int, error) {
	n, err := d.body.Read(buffer[:min(len(buffer), maxReadAhead)])
	_, _ = d.arrived.Write(buffer[:n])
	return n, err
}

func (d *guardedDecoder) Decode(request any) error {
	var text json.RawMessage
	if err := d.decoder.Decode(&text); err != nil {
		return err
	}
	err := etcdJSON.UnmarshalOptions.Unmarshal(text, request.(proto.Message))
	_, _ = d.decoded.Write(text)
	all := d.decoded
	if _, _ = io.Copy(&all, d.decoder.Buffered()); all != d.arrived {
		return errCorruptJSON
	}
	return err
}
