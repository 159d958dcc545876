package server

import (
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
	return mux
}
