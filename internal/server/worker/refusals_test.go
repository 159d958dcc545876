package worker

import (
	"io"
	"net"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// A series that first appeared at 1 would show no increase.
func TestMetricsHaveEveryReasonFromTheStart(t *testing.T) {
	registry, control := prometheus.NewRegistry(), access.New(access.Config{})
	CountRefusals(registry, func() *access.Controller { return control })
	caller := control.Enter(io.NopCloser(nil), new(net.TCPAddr), 0)
	defer caller.Close()
	for _, err := range []error{backend.ErrCold, backend.ErrCold, backend.ErrUnknown, nil} {
		caller.CountRefusal(err)
	}
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	counts, total := map[string]float64{}, 0.0
	for _, family := range families {
		for _, series := range family.Metric {
			if family.GetName() == "keelhaul_refusals_total" {
				counts[series.Label[0].GetValue()], total = series.Counter.GetValue(), total+series.Counter.GetValue()
			}
		}
	}
	if len(counts) != int(pb.Refusals) || counts["cold"] != 2 || total != 2 {
		t.Errorf("it counts %v", counts)
	}
}
