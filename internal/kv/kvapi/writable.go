package kvapi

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
		list = AppendBytes(list, []byte(prefix))
	}
	return WithPreface(writableTag, list, wrapped)
}

// SplitWritable undoes WithWritable.
func (a Author) SplitWritable(request []byte) (list, wrapped []byte) {
	if list, wrapped = cutPreface(writableTag, request); list == nil || a.Payer() == 0 {
		return nil, request
	}
	return list, wrapped
}

// Prefixes decodes the list that SplitWritable returns.
func Prefixes(list []byte) (prefixes []string) {
	for in := (Reader{Rest: list}); in.More(); {
		if prefix := in.Bytes(); !in.Broken {
			prefixes = append(prefixes, string(prefix))
		}
	}
	return prefixes
}
