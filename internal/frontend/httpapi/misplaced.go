package httpapi

import (
	"net/http"
	"strings"

	"github.com/keelhaul/keelhaul/internal/frontend/jsoncall"
)

// misplaced refuses a request that has something where no call looks. It may be a safeguard, such as
// a fence or a sequence, and the call must not run without that. The body must have been read, since trailers follow it.
func misplaced(r *http.Request) error {
	if r.URL.RawQuery != "" {
		return invalid("", "a call's fields belong in its JSON body, and not in the URL")
	}
	for name := range r.Trailer {
		return invalid(shortened(name), "is a trailer, and no call reads those")
	}
	if name := jsoncall.Unheeded(r.Header, sealHeader, groupHeader, groupDigestHeader); name != "" {
		return invalid(shortened(name), "is not a header of this API; a call's fields belong in its JSON body")
	}
	for name, values := range r.Header {
		if instead := insteadOf(name); instead != "" {
			return invalid(name, "is not a header of this API; use "+instead)
		}
		if len(values) > 1 && (name == sealHeader || name == groupHeader) {
			return invalid(name, "is given twice")
		}
	}
	return nil
}

// insteadOf knows the headers by which other APIs guard a request, and those that are named as our own safeguards are.
func insteadOf(header string) string {
	switch name := strings.TrimPrefix(header, "X-"); name {
	case "If-Match", "If-None-Match", "If-Unmodified-Since":
		return "the call compare-and-set"
	case "Idempotency-Key":
		return "the fields producer and sequence"
	case "Digest", "Repr-Digest", "Content-Md5":
		return "the header " + digestHeader
	case "Fence", "Producer", "Sequence", "Follows", "Seen", "Lease":
		return "the field " + strings.ToLower(name)
	}
	return ""
}

func shortened(name string) string { return name[:min(len(name), maxNameBytes)] }
