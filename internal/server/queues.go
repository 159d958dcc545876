package server

import "time"

// Queued implements [local.Host].
func (s *server) Queued() time.Duration { return s.network.Queued() }
