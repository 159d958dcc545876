// Package security tries each way into a running group that must be refused, and
// attacks a replica's memory. It has only tests.
//
//	go test -v ./test/security
//	go test -v ./test/security -run Memory -attack 10s -full   # longer, with the default limits
package security
