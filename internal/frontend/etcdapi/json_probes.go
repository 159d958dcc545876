package etcdapi

import (
	"fmt"
	"net/http"
)

func isProbe(path string) bool {
	return path == "/health" || path == "/livez" || path == "/readyz" || path == "/version"
}

// serveProbe answers what supervisors ask of etcd. A probe of liveness passes whenever the
// process answers: its failure gets the replica restarted, which does not help while the others are away.
func (s *Service) serveProbe(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		w.Header().Set("Allow", "GET, HEAD")
		http.Error(w, http.StatusText(http.StatusMethodNotAllowed), http.StatusMethodNotAllowed)
		return
	}
	switch err := s.Probe(); r.URL.Path {
	case "/health":
		if err != nil && r.URL.Query().Get("serializable") != "true" {
			writeJSON(w, http.StatusServiceUnavailable, map[string]string{"health": "false", "reason": err.Error()})
			break
		}
		writeJSON(w, http.StatusOK, map[string]string{"health": "true", "reason": ""})
	case "/livez", "/readyz":
		if err != nil && r.URL.Path == "/readyz" {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			break
		}
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		fmt.Fprintln(w, "ok")
	case "/version":
		writeJSON(w, http.StatusOK, map[string]string{"etcdserver": etcdVersion, "etcdcluster": etcdClusterVersion, "storage": etcdClusterVersion})
	}
}
