package etcdapi

import (
	"fmt"
	"net/http"
)

// routeProbes adds what supervisors ask of etcd. A probe of liveness passes whenever the process
// answers: its failure gets the replica restarted, which does not help while the others are away.
func (s *Service) routeProbes(routes *http.ServeMux) {
	routes.HandleFunc("GET /health", func(w http.ResponseWriter, r *http.Request) {
		if err := s.backend.Ready(); err != nil && r.URL.Query().Get("serializable") != "true" {
			writeJSON(w, http.StatusServiceUnavailable, map[string]string{"health": "false", "reason": err.Error()})
			return
		}
		writeJSON(w, http.StatusOK, map[string]string{"health": "true", "reason": ""})
	})
	for path, check := range map[string]func() error{"/livez": func() error { return nil }, "/readyz": s.backend.Ready} {
		routes.HandleFunc("GET "+path, func(w http.ResponseWriter, _ *http.Request) {
			if err := check(); err != nil {
				http.Error(w, err.Error(), http.StatusServiceUnavailable)
				return
			}
			w.Header().Set("Content-Type", "text/plain; charset=utf-8")
			fmt.Fprintln(w, "ok")
		})
	}
	routes.HandleFunc("GET /version", func(w http.ResponseWriter, _ *http.Request) {
		writeJSON(w, http.StatusOK, map[string]string{"etcdserver": etcdVersion, "etcdcluster": etcdClusterVersion, "storage": etcdClusterVersion})
	})
}
