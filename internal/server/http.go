package server

import (
	"encoding/json"
	"net/http"

	"github.com/keelhaul/keelhaul/internal/server/dashboard"
	"github.com/keelhaul/keelhaul/internal/server/worker"
)

// pages are what the HTTP port serves. They show no key and no value.
func (s *server) pages() http.Handler {
	mux := worker.Pages(s.metrics.registry, s.ready, func(r *http.Request) any { return s.status(r.URL.Query().Has("detail")) })
	board := &dashboard.Dashboard{
		Config: s.config, Epochs: s.epochs,
		Own:   func() any { return s.status(true) },
		Epoch: func() uint64 { return s.View().Confirmed.Epoch },
	}
	board.Register(mux)
	mux.HandleFunc("GET /targets", s.targets)
	return mux
}

// targets lists the members for Prometheus's http_sd_configs. That keeps its last list if the page fails, as it
// does at a replica that does not serve, and so may be out of date.
func (s *server) targets(w http.ResponseWriter, _ *http.Request) {
	if err := s.ready(); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	var addresses []string
	for _, member := range s.config.Members() {
		addresses = append(addresses, member.HTTP)
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode([]map[string][]string{{"targets": addresses}}) // fails only if the client has gone
}
