package etcdapi

import (
	"net/http"
	"testing"

	"github.com/keelhaul/keelhaul/internal/frontend/listener"
)

func TestReplicaThatIsCutOffIsAliveButNotReady(t *testing.T) {
	b := newBackend(t)
	url := "http://" + serve(t, b, nil)
	for path, cutOff := range map[string]int{"/livez": 200, "/health?serializable=true": 200, "/readyz": 503, "/health": 503} {
		for reason, want := range map[error]int{nil: 200, errCutOff: cutOff} {
			b.SetReady(reason)
			response := must(http.Get(url + path))
			if response.Body.Close(); response.StatusCode != want {
				t.Errorf("%s gives %s when the backend says %v", path, response.Status, reason)
			}
		}
	}
}

func TestProbesHeedAStricterCheck(t *testing.T) {
	address := serveAs(t, newBackend(t), nil, func(s *Service) listener.API {
		s.Probe = func() error { return errCutOff }
		return s
	})
	response := must(http.Get("http://" + address + "/readyz"))
	if response.Body.Close(); response.StatusCode != http.StatusServiceUnavailable {
		t.Error(response.Status)
	}
}

func TestAProbeWithTheWrongMethodIsToldSo(t *testing.T) {
	url := "http://" + serve(t, newBackend(t), nil)
	for _, path := range []string{"/health", "/livez", "/readyz", "/version"} {
		response := must(http.Post(url+path, "", nil))
		if response.Body.Close(); response.StatusCode != http.StatusMethodNotAllowed {
			t.Error(path, response.Status)
		}
	}
}
