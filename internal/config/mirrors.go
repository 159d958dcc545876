package config

import (
	"crypto/x509"
	"net/url"
	"slices"
)

// signedMirrors marks an authority that is younger than signed mirrors. So a mirror of its groups that has no signatures is a forgery, and not just old.
var signedMirrors = url.URL{Scheme: "keelhaul", Opaque: "signed-mirrors"}

// SignsMirrors reports whether an authority has that mark.
func SignsMirrors(authority *x509.Certificate) bool {
	return slices.ContainsFunc(authority.URIs, func(uri *url.URL) bool { return *uri == signedMirrors })
}
