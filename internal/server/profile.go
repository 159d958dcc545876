package server

import (
	"net/http"
	"net/http/pprof"
	"os"
)

// addProfiler serves Go's profiles if KEELHAUL_PROFILE is set. They cost time to
// take, so the open port does not offer them by default.
func (s *server) addProfiler(mux *http.ServeMux) {
	if os.Getenv("KEELHAUL_PROFILE") != "" {
		mux.HandleFunc("GET /debug/pprof/", func(w http.ResponseWriter, r *http.Request) {
			// With debug=2 a dump of the goroutines has their arguments, and so pieces of values.
			if debug := r.FormValue("debug"); debug != "" && debug != "0" && debug != "1" {
				http.Error(w, "debug must be 0 or 1: more could show keys and values", http.StatusForbidden)
				return
			}
			pprof.Index(w, r)
		})
		mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
}
