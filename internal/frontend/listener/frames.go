package listener

import (
	"encoding/binary"
	"iter"
	"slices"

	"golang.org/x/net/http2"
)

const (
	frameHeader = 9
	// Each setting is an ID and a value. No client sends more than maxSettings at once.
	settingBytes, maxSettings = 6, 10
	// firstWindow is that of a connection, and of each stream until a setting changes it.
	firstWindow = 1<<16 - 1
)

// frames finds HTTP/2's frames in the bytes that go one way.
type frames struct {
	start        [frameHeader + maxSettings*settingBytes]byte
	filled, skip int
	// window is how much more data may go this way, and streamWindow what a stream begins with.
	window, streamWindow int
	// carrying is the stream whose data is being skipped, or zero.
	carrying uint32
}

func newFrames(preface int) frames {
	return frames{skip: preface, window: firstWindow, streamWindow: firstWindow}
}

type frame struct {
	kind   http2.FrameType
	flags  http2.Flags
	stream uint32
	size   int
	// grant is what the frame adds to its stream's window in the opposite direction.
	grant int
	// fault is set if the frame ends a stream for a protocol violation.
	fault bool
}

// next takes bytes up to the start of the next frame, and reports whether there was one.
// It keeps the windows of both ways up to date.
func (f *frames) next(data *[]byte, back *frames) (_ frame, found bool) {
	skipped := min(f.skip, len(*data))
	f.skip, *data = f.skip-skipped, (*data)[skipped:]
	if !f.fill(data, frameHeader) {
		return frame{}, false
	}
	next := frame{
		kind: http2.FrameType(f.start[3]), flags: http2.Flags(f.start[4]),
		stream: binary.BigEndian.Uint32(f.start[5:]) &^ (1 << 31), size: int(binary.BigEndian.Uint32(f.start[:]) >> 8),
	}
	wanted := frameHeader
	if next.kind == http2.FrameWindowUpdate || next.kind == http2.FrameSettings || next.kind == http2.FrameRSTStream {
		wanted = min(frameHeader+next.size, len(f.start))
	}
	if !f.fill(data, wanted) {
		return frame{}, false
	}
	body := f.start[frameHeader:wanted]
	f.filled, f.skip, f.carrying = 0, next.size-len(body), 0

	switch {
	case next.kind == http2.FrameData:
		f.window, f.carrying = f.window-next.size, next.stream
	case next.kind == http2.FrameWindowUpdate && len(body) == 4:
		if next.grant = int(binary.BigEndian.Uint32(body) &^ (1 << 31)); next.stream == 0 {
			back.window += next.grant
		}
	case next.kind == http2.FrameRSTStream && len(body) == 4:
		code := http2.ErrCode(binary.BigEndian.Uint32(body))
		next.fault = code != http2.ErrCodeNo && code != http2.ErrCodeCancel
	case next.kind == http2.FrameSettings:
		for setting := range slices.Chunk(body, settingBytes) {
			if len(setting) == settingBytes && http2.SettingID(binary.BigEndian.Uint16(setting)) == http2.SettingInitialWindowSize {
				back.streamWindow = int(binary.BigEndian.Uint32(setting[2:]))
			}
		}
	}
	return next, true
}

// payloads takes all of data, and yields the parts that are some stream's. It leaves the windows
// meaningless.
func (f *frames) payloads(data []byte) iter.Seq2[uint32, []byte] {
	return func(yield func(uint32, []byte) bool) {
		for found := true; found; _, found = f.next(&data, f) {
			if size := min(f.skip, len(data)); f.carrying != 0 && size > 0 && !yield(f.carrying, data[:size]) {
				return
			}
		}
	}
}

// fill reports whether the first size bytes of the frame have arrived.
func (f *frames) fill(data *[]byte, size int) bool {
	if f.filled < size {
		taken := copy(f.start[f.filled:size], *data)
		f.filled, *data = f.filled+taken, (*data)[taken:]
	}
	return f.filled >= size
}

// ends reports whether its sender has no more to say on the stream.
func (f frame) ends() bool {
	return (f.kind == http2.FrameHeaders || f.kind == http2.FrameData) && f.flags.Has(http2.FlagDataEndStream)
}
