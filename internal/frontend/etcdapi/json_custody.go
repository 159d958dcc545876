package etcdapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"hash/crc32"
	"io"
	"net/http"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/jsoncall"
	"github.com/keelhaul/keelhaul/internal/frontend/vetted"
)

// A request lies in the decoder's buffer for as long as its link takes, and a stock client sends no
// checksum. So it is summed as it arrives, and again once it has been decoded. From then on it is in the call's custody.

// encodeReply returns a reply between two texts.
func encodeReply(tab *jsoncall.Tab, before string, reply proto.Message, after string) []byte {
	return tab.Encode(proto.Size(reply), func(text []byte) []byte {
		if text = vetted.AppendJSON(append(text, before...), reply); text == nil {
			panic(http.ErrAbortHandler)
		}
		return append(text, after...)
	})
}

// A keptBody has been read to its end, and is checked as it is read again.
type keptBody struct {
	text []byte
	// sums has the checksum of each maxReadAhead bytes.
	sums   []uint32
	offset int
}

func readAhead(body io.Reader) (*keptBody, error) {
	kept := new(keptBody)
	_, err := io.CopyBuffer(kept, body, make([]byte, 4<<10))
	return kept, err
}

func (b *keptBody) Write(text []byte) (int, error) {
	for rest := text; len(rest) > 0; {
		block, size := len(b.text)/maxReadAhead, min(len(rest), maxReadAhead-len(b.text)%maxReadAhead)
		if block == len(b.sums) {
			b.sums = append(b.sums, 0)
		}
		b.sums[block] = crc32.Update(b.sums[block], crc32.IEEETable, rest[:size])
		b.text, rest = append(b.text, rest[:size]...), rest[size:]
	}
	return len(text), nil
}

func (b *keptBody) Read(buffer []byte) (int, error) {
	if b.offset >= len(b.text) {
		return 0, io.EOF
	}
	block := b.offset / maxReadAhead
	end := min((block+1)*maxReadAhead, len(b.text))
	n := copy(buffer, b.text[b.offset:end])
	if b.offset += n; crc32.ChecksumIEEE(b.text[block*maxReadAhead:end]) != b.sums[block] {
		return 0, vetted.ErrDamaged
	}
	return n, nil
}

// maxReadAhead bounds what the decoder has beyond a request, since that is kept twice.
const maxReadAhead = 16 << 10

// A guardedDecoder sums each byte twice, however many requests a read brings.
type guardedDecoder struct {
	body    io.Reader
	client  vetted.Client
	custody *access.Custody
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

func newDecoder(ctx context.Context, body io.Reader) *guardedDecoder {
	name, _ := access.From(ctx).Client()
	d := &guardedDecoder{body: body, client: vetted.For(ctx, name), custody: access.CustodyOf(ctx)}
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
	d.custody.Keep(access.Request, nil)
	text, err := d.decoder.ReadValue()
	if err != nil && d.failure != nil {
		return d.failure
	} else if err != nil { // etcd's decoder is slow, but has etcd's words
		return cmp.Or(json.NewDecoder(bytes.NewReader(d.decoder.UnreadBuffer())).Decode(new(json.RawMessage)), err)
	}
	intact, err := d.client.DecodeJSON(text, request.(proto.Message))
	d.custody.Keep(access.Request, intact)
	err = cmp.Or(err, refuseRounded(text))
	beyond := d.read - d.decoder.InputOffset()
	if uint64(beyond) > uint64(len(d.ahead)) {
		return vetted.ErrDamaged
	}
	if d.sumAhead(len(d.ahead) - int(beyond)); d.arrived != crc32.ChecksumIEEE(text) {
		return vetted.ErrDamaged
	}
	d.arrived, d.begun = 0, false
	return err
}
