// Package jsoncall has what the two APIs in JSON share: the guard against web pages, the
// charge for a call's memory, and the checksums of its replies.
package jsoncall

import (
	"net"
	"net/http"
	"net/url"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// Handler serves each request with its caller and its [Tab] in the context.
func Handler(serve http.HandlerFunc) http.Handler {
	// Without this, any web page could write to a group on its visitor's loopback.
	return http.NewCrossOriginProtection().Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if mayBeRebound(r) {
			http.Error(w, "keelhaul: a browser must reach a plain-text port as localhost, or by its IP address", http.StatusForbidden)
			return
		}
		address := *r.Context().Value(http.LocalAddrContextKey).(*access.Address)
		if address.Guard == nil {
			address.Guard = func(func() bool) {}
		}
		t := &Tab{ReadCloser: r.Body, guard: address.Guard, caller: address.Caller}
		defer t.guard(nil)
		address.Transport, address.Custody = t, &t.Custody
		t.caller.Occupy(2 * access.CallBytes)
		defer t.caller.Occupy(-2 * access.CallBytes)
		defer t.amend(func() { t.body, t.reply, t.closed = 0, 0, true })
		r = r.WithContext(address.Context(r.Context()))
		r.Body = t
		serve(w, r)
	}))
}

// mayBeRebound reports whether a request may come from a web page whose own host name
// has been pointed at this replica (DNS rebinding), and so passes for same-origin. A browser
// sends Origin with every POST, and other clients do not, so they may use any host name.
// Under TLS the browser itself refuses a name that is not in the replica's certificate.
func mayBeRebound(r *http.Request) bool {
	if r.TLS != nil || r.Header["Origin"] == nil {
		return false
	}
	host := (&url.URL{Host: r.Host}).Hostname()
	return host != "localhost" && net.ParseIP(host) == nil
}
