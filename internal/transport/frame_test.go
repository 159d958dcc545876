package transport

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/keelhaul/keelhaul/internal/base/poll"
)

func encode(frames ...[]byte) []byte {
	var stream bytes.Buffer
	w := bufio.NewWriter(&stream)
	for _, frame := range frames {
		withSum(frame).writeTo(w)
	}
	w.Flush()
	return stream.Bytes()
}

func readFrames(r io.Reader, a *inflow, deliver func([]byte)) error {
	return (&frameReader{inflow: a}).read(r, deliver)
}

func TestDamagedFrameIsNotDelivered(t *testing.T) {
	for i := range encode([]byte("frame")) {
		stream := encode([]byte("frame"), []byte("next"))
		stream[i] ^= 1
		_ = readFrames(bytes.NewReader(stream), new(inflow), func(frame []byte) { t.Fatalf("byte %d: got %q", i, frame) })
	}
}

func TestFrameThatArrivesByteByByteIsDelivered(t *testing.T) {
	var frames frameReader
	var got []string
	for _, b := range encode([]byte("one"), nil, []byte("two")) {
		stream := io.MultiReader(bytes.NewReader([]byte{b}), iotest.ErrReader(poll.ErrWouldBlock))
		if err := frames.read(stream, func(frame []byte) { got = append(got, string(frame)) }); !errors.Is(err, poll.ErrWouldBlock) {
			t.Fatal(err)
		}
	}
	if !slices.Equal(got, []string{"one", "two"}) {
		t.Errorf("got %q", got)
	}
}

func FuzzReadFrames(f *testing.F) {
	f.Add(encode([]byte("one"), nil, []byte("two")))
	f.Fuzz(func(t *testing.T, stream []byte) {
		_ = readFrames(bytes.NewReader(stream), new(inflow), func(frame []byte) {
			if !bytes.Contains(stream, encode(frame)) {
				t.Fatalf("made up %q", frame)
			}
		})
	})
}
