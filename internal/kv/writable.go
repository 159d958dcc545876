package kv

import (
	"bytes"
	"slices"
)

// A client's rights are judged before its request reaches the log, by the keys that it names. A
// revocation names none, and its lease may hold keys from a time when the client had other rights.
// So the prefixes that the client may write go with it, in front of the wrapped request. A response
// is tied only to the checksum at the end, so it still answers the client's own bytes.

// writableTag begins such prefixes. No request does, since no field has the number zero.
const writableTag = 0

// WithWritable returns a limited client's wrapped request with the prefixes that it may write.
func WithWritable(wrapped []byte, prefixes []string) []byte {
	var list []byte
	for _, prefix := range prefixes {
		list = appendBytes(list, []byte(prefix))
	}
	return withPreface(writableTag, list, wrapped)
}

// splitWritable undoes WithWritable.
func (a author) splitWritable(request []byte) (list, wrapped []byte) {
	if list, wrapped = cutPreface(writableTag, request); list == nil || a.payer() == 0 {
		return nil, request
	}
	return list, wrapped
}

// mayWriteAttached reports whether the client may write every key of a lease. It looks at one key for each prefix.
func (p *reaper) mayWriteAttached(id int64) bool {
	attached := attachments.under(id)
	var allowed [][]byte
	for in := (reader{rest: p.writable}); in.more(); {
		allowed = append(allowed, slices.Concat(attached.from, in.bytes()))
	}
	slices.SortFunc(allowed, bytes.Compare)
	for _, prefix := range allowed {
		if bytes.Compare(prefix, attached.from) < 0 {
			continue // it is within the last
		}
		if p.holdsRows(span{attached.from, prefix}) {
			return false
		}
		attached.from = afterPrefix(prefix)
	}
	return !p.holdsRows(attached)
}
