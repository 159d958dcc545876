// Package clients runs unmodified etcd clients against groups of nine real replicas.
//
// The clients come from Debian and npm, so these tests are behind a build tag:
//
//	./check clients
//
// .ci/run lists the packages. etcdctl's test needs the default ports to be free.
package clients
