package transport

import (
	"bufio"
	"bytes"
	"testing"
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

func TestDamagedFrameIsNotDelivered(t *testing.T) {
	for i := range encode([]byte("frame")) {
		stream := encode([]byte("frame"), []byte("next"))
		stream[i] ^= 1
		_ = readFrames(bytes.NewReader(stream), new(inflow), func(frame []byte) { t.Fatalf("byte %d: got %q", i, frame) })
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
