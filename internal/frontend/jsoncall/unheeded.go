package jsoncall

import (
	"net/http"
	"slices"
	"strings"
)

// Unheeded returns the first in order of a request's headers that bear Keelhaul's name and are not among those that its API reads, or "".
// Whoever sends one counts on it, so the request must be refused.
func Unheeded(headers http.Header, read ...string) (first string) {
	for name := range headers {
		if strings.HasPrefix(strings.TrimPrefix(name, "X-"), "Keelhaul-") && !slices.Contains(read, name) && (first == "" || name < first) {
			first = name
		}
	}
	return first
}
