package rpc

import (
	"bytes"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A name is what a header's name means here.
type name uint8

const (
	nameMethod name = iota
	nameScheme
	namePath
	nameAuthority
	// Those above are HTTP/2's own, and come first.
	nameHost
	nameContentType
	nameTimeout
	nameEncoding
	// nameLeader is the only metadata that an API reads. With it etcd's clients ask to be told that there is no leader.
	nameLeader
	nameForbidden
	nameOther
)

const leaderHeader, leaderValue = "hasleader", "true"

var names = [...]string{":method", ":scheme", ":path", ":authority", "host", "content-type", "grpc-timeout", "grpc-encoding", leaderHeader, "connection"}

// A field is what a header means.
type field struct {
	// value is a method's number, a timeout, or 1 for gzip and for a leader. Or else it is 0, unfit or illegal.
	value               int64
	nameSize, valueSize uint16
	check               uint16
	name                name
}

// An unfit value is one that gRPC does not take, and an illegal one is not even HTTP.
const unfit, illegal = -1, -2

func nameOf(text []byte) field {
	f := field{name: nameOther, nameSize: uint16(len(text))}
	if i := slices.Index(names[:], string(text)); i >= 0 {
		f.name = name(i)
	} else if len(text) == 0 || slices.ContainsFunc(text, func(b byte) bool { return !httpguts.IsTokenRune(rune(b)) || 'A' <= b && b <= 'Z' }) {
		f.name = nameForbidden
	}
	return f
}

// with returns a field of the same name, with another value.
func (f field) with(value []byte, methods map[string]checked) field {
	f.valueSize, f.value = uint16(len(value)), 0
	fits := true
	switch f.name {
	case nameMethod:
		fits = string(value) == http.MethodPost
	case namePath:
		number, found := methods[string(value)]
		f.value, fits = int64(number.value()), found && number.sound() // another method might take a read for a deletion
	case nameContentType:
		rest, found := bytes.CutPrefix(value, []byte(contentType))
		fits = found && (len(rest) == 0 || rest[0] == '+' || rest[0] == ';')
	case nameTimeout:
		f.value = parseTimeout(value)
	case nameEncoding:
		if fits = len(value) == 0 || string(value) == "identity"; string(value) == "gzip" {
			f.value, fits = 1, true
		}
	case nameLeader:
		if string(value) == leaderValue {
			f.value = 1
		}
	}
	if slices.ContainsFunc(value, func(b byte) bool { return b < ' ' && b != '\t' || b == 0x7f }) {
		f.value = illegal
	} else if !fits {
		f.value = unfit
	}
	return f
}

var timeoutUnits = [...]time.Duration{time.Hour, time.Minute, time.Second, time.Millisecond, time.Microsecond, time.Nanosecond}

// parseTimeout reads up to eight digits and a unit.
func parseTimeout(text []byte) (nanoseconds int64) {
	if len(text) < 2 || len(text) > 9 {
		return unfit
	}
	for _, digit := range text[:len(text)-1] {
		if digit < '0' || digit > '9' {
			return unfit
		}
		nanoseconds = nanoseconds*10 + int64(digit-'0')
	}
	unit := strings.IndexByte("HMSmun", text[len(text)-1])
	if unit < 0 {
		return unfit
	}
	return min(nanoseconds, math.MaxInt64/2/int64(timeoutUnits[unit])) * int64(timeoutUnits[unit])
}

// headers are what a call's headers mean.
type headers struct {
	values [nameOther + 1]int64
	// seen has a bit for each name.
	seen      uint16
	size      int
	malformed bool
	// path is set only if it names no method.
	path string
}

func (h *headers) has(n name) bool  { return h.seen&(1<<n) != 0 }
func (h *headers) fits(n name) bool { return h.has(n) && h.values[n] >= 0 }

func (h *headers) note(f field, text string) {
	misplaced := f.name < nameHost && (h.has(f.name) || h.seen>>nameHost != 0)
	h.malformed = h.malformed || misplaced || f.name == nameForbidden || f.value == illegal
	h.values[f.name], h.seen = f.value, h.seen|1<<f.name
	if h.size += int(f.nameSize) + int(f.valueSize) + fieldOverhead; f.name == namePath {
		h.path = text
	}
}

var (
	errNotGRPC     = status.Error(codes.InvalidArgument, "the request's content-type is not gRPC's")
	errBadTimeout  = status.Error(codes.Internal, "malformed grpc-timeout")
	errNoAuthority = status.Error(codes.Internal, "no host or :authority header present")
	errNotPost     = status.Error(codes.Internal, "the :method should be POST")
	errEncoding    = status.Error(codes.Unimplemented, "the only grpc-encoding that this server takes is gzip")
	errDeadline    = status.Error(codes.DeadlineExceeded, "context deadline exceeded")
)

// objection returns why a call is not served, with HTTP's code for that.
func (c *conn) objection(h *headers) (code int, _ error) {
	server := c.loop.server
	switch {
	case !h.fits(nameContentType):
		return http.StatusUnsupportedMediaType, errNotGRPC
	case h.values[nameTimeout] < 0:
		return http.StatusBadRequest, errBadTimeout
	case !h.has(nameAuthority) && !h.has(nameHost):
		return http.StatusBadRequest, errNoAuthority
	case !h.fits(nameMethod):
		return http.StatusMethodNotAllowed, errNotPost
	case h.has(nameTimeout) && h.values[nameTimeout] == 0:
		return http.StatusOK, errDeadline
	case !h.fits(namePath):
		return http.StatusOK, server.unknown(h.path)
	case int64(server.methods[h.values[namePath]].number.value()) != h.values[namePath]:
		return http.StatusOK, server.forgotten()
	case h.values[nameEncoding] < 0:
		return http.StatusOK, errEncoding
	case server.config.Admit != nil:
		return http.StatusOK, server.config.Admit(c.address.Caller, server.methods[h.values[namePath]].name, c.arrived())
	}
	return http.StatusOK, nil
}

// onHeaders opens a call, or refuses it.
func (c *conn) onHeaders(stream uint32, block []byte, ends bool) {
	h, err := c.table.decode(block, c.loop.server.numbers, &c.loop.text)
	switch {
	case err == errTableDamaged || !c.latest.sound():
		c.damaged()
		return
	case err != nil:
		c.goAway(http2.ErrCodeCompression, "")
		return
	case stream%2 == 0 || int(stream) <= c.latest.value():
		c.goAway(http2.ErrCodeProtocol, "no call may begin on that stream")
		return
	case c.leaving:
		c.reset(stream, http2.ErrCodeRefusedStream)
		return
	}
	switch c.latest.add(int(stream) - c.latest.value()); {
	case h.malformed:
		c.reset(stream, http2.ErrCodeProtocol)
	case h.size > MaxHeaderBytes:
		c.reset(stream, http2.ErrCodeFrameSize)
	case len(c.calls) >= maxCalls:
		c.reset(stream, http2.ErrCodeRefusedStream)
	default:
		if code, err := c.objection(&h); err != nil {
			c.writeEnd(stream, code, err, ends)
		} else {
			c.begin(stream, &h, ends)
		}
	}
}
