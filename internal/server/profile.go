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
		mux.HandleFunc("GET /debug/pprof/", pprof.Index)
		mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
}
