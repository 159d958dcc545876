// Package httpapi serves Keelhaul's own API over HTTP/1.1 and JSON, for controllers that have no gRPC.
// docs/HTTP.md is its reference.
//
// Each call is translated to keelhaul.v1 and wrapped here. A checksum covers a request from the socket
// until it has been wrapped, and a response's own covers it until the reply has its digest.
package httpapi

import (
	"net/http"
	"strings"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/jsoncall"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
)

// Path is what comes before the name of each call.
const Path = "/keelhaul/v1/"

// Service is the HTTP API of one replica.
type Service struct {
	backend backend.Backend
	broker  *watch.Broker
	// native names the group, and judges seals.
	native *nativeapi.Service
}

// New returns a service. The broker stays the caller's to close.
func New(b backend.Backend, broker *watch.Broker) *Service {
	return &Service{backend: b, broker: broker, native: nativeapi.New(b, broker)}
}

// Before serves the requests under [Path], and passes the others on.
func (s *Service) Before(rest http.Handler) http.Handler {
	own := jsoncall.Handler(s.serve)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, Path) {
			own.ServeHTTP(w, r)
		} else {
			rest.ServeHTTP(w, r)
		}
	})
}

// A method reads a call's fields, has the call accepted, and carries it out.
type method func(*call) (members, error)

// An urgency says whether a call is refused in an overload.
type urgency int

const (
	ordinary urgency = iota
	// renewing calls have room of their own.
	renewing
	// ending calls free something, and are always served.
	ending
)

// methodOf is no table, since code cannot rot.
func methodOf(name string) (method, urgency) {
	switch name {
	case "get":
		return get, ordinary
	case "list":
		return list, ordinary
	case "put":
		return put, ordinary
	case "delete":
		return deleteKeys, ordinary
	case "add":
		return add, ordinary
	case "compare-and-set":
		return compareAndSet, ordinary
	case "put-many":
		return putMany, ordinary
	case "watch":
		return watchKeys, ordinary
	case "lease/grant":
		return grant, ordinary
	case "lease/renew":
		return renew, renewing
	case "lease/revoke":
		return revoke, ending
	case "lock":
		return lock, ordinary
	case "leader":
		return leader, ordinary
	case "unlock":
		return unlock, ending
	case "epochs":
		return epochs, ordinary
	case "audit":
		return audit, ordinary
	case "producer/list":
		return listProducers, ordinary
	case "producer/retire":
		return retireProducer, ordinary
	}
	return nil, ordinary
}
