// Package kvapi is what goes into the state machine and what comes out of it. It has no state and
// imports no store, so a front end can be built on it alone. Package kv executes what it describes.
//
//	validate.go, limits.go    which requests are valid in any state; keys.go lists the keys that one names
//	opener.go                 decoding the commonest requests in place
//	owner.go                  who made a request
//	batch.go                  the data of a batch; label.go and writable.go add to a request in it
//	pack.go, unpack.go        the short form in which a batch of writes is sent and stored
//	changes.go, record.go     what an entry did, for watchers, and a key's record as that and the store have it
//	gaps.go                   the revisions that an epoch cannot vouch for
//	encoding.go               the numbers and strings of which all those are made
package kvapi
