package server

import "time"

// Queued implements [local.Host]. The backend is made before the network.
func (s *server) Queued() time.Duration {
	if s.network == nil {
		return 0
	}
	return s.network.Queued()
}
