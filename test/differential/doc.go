// Package differential sends the same random requests, valid and invalid, to
// real etcd and to Keelhaul, and demands the same replies, events and errors.
//
// It is a module of its own, so that Keelhaul does not depend on etcd's server.
//
//	go test .                              # a short run
//	go test . -requests 100000 -seed 7     # the long one
//	go test . -in-process                  # without building or starting replicas
//
// What the comparison ignores is listed at normalize. Of KV, Lease and Watch,
// the only requests that are never sent are those that crash etcd: see crashes_test.go.
// Status, MemberList and the hashes describe each system itself, and are not compared.
package differential
