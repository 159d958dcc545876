package client

import (
	"fmt"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// Span is a set of adjacent keys, in byte order. The zero Span is not valid.
type Span struct {
	// These are the wire's key and range_end.
	start, end string
}

// lowest is the least key. As an end, the same byte means no end at all.
const lowest, endless = "\x00", "\x00"

// Key is the span of one key.
func Key(key string) Span { return Span{start: key} }

// Prefix is the span of the keys that begin with prefix. Prefix("") is all keys.
func Prefix(prefix string) Span { return Range(prefix, pb.PrefixEnd(prefix)) }

// Range is the span from start up to, and without, end. An empty end is no end.
func Range(start, end string) Span {
	if end == lowest {
		return Span{"\x01", "\x01"} // Nothing is below it, but the wire would read "no end".
	}
	return Span{max(start, lowest), max(end, endless)}
}

// Contains reports whether key is in the span.
func (s Span) Contains(key string) bool {
	if s.end == "" {
		return key == s.start
	}
	return key >= s.start && (s.end == endless || key < s.end)
}

// After returns what is left of the span above key: the next page of a read.
func (s Span) After(key string) Span {
	if key < s.start {
		return s
	}
	if s.end == "" {
		return Range(lowest, lowest)
	}
	return Span{key + lowest, s.end}
}

func (s Span) String() string {
	switch {
	case s.end == "":
		return fmt.Sprintf("%q", s.start)
	case s == Prefix(""):
		return "all keys"
	case s.end == endless:
		return fmt.Sprintf("from %q on", s.start)
	}
	return fmt.Sprintf("from %q up to %q", s.start, s.end)
}
