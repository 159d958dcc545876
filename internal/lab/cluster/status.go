package cluster

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/timeline"
)

const (
	// Serving is the state of a voter whose own copy is whole and current.
	Serving = "serving"
	// Silent stands in for the state of a replica that did not answer.
	Silent = "silent"
)

// Status is a replica's own view, from its /status page.
type Status struct {
	State         string   `json:"state"`
	Leader        string   `json:"leader"`
	Epoch         uint64   `json:"epoch"`
	Index         uint64   `json:"index,omitempty"`
	Position      uint64   `json:"position"`
	Digest        string   `json:"digest"`
	LeaderChanges uint64   `json:"leader_changes"`
	Resets        uint64   `json:"resets"`
	RepairBytes   uint64   `json:"repair_bytes"`
	Absent        []string `json:"absent,omitempty"`
	DamagedFiles  []string `json:"damaged_files,omitempty"`
}

// InFirstEpoch reports whether the replica is in the epoch that founded its group. Otherwise it is in a later one, or in none yet.
func (s Status) InFirstEpoch() bool { return timeline.IsFirst(s.Epoch, s.Index) }

// InLaterEpoch reports whether it is in any epoch after that.
func (s Status) InLaterEpoch() bool { return s.Epoch != 0 && !s.InFirstEpoch() }

// Name returns the name of the replica in a seat, which counts from 0.
func Name(seat int) string { return fmt.Sprint("r", seat+1) }

// Names lists the replicas in some seats, in order.
func Names(seats []int) string {
	var all []string
	for _, seat := range slices.Sorted(slices.Values(seats)) {
		all = append(all, Name(seat))
	}
	return strings.Join(all, " ")
}

// ReadStatus asks the replica whose clients use an endpoint how it is.
func ReadStatus(endpoint string) Status {
	var status Status
	if json.Unmarshal(page(endpoint, "/status"), &status) != nil {
		return Status{State: Silent}
	}
	return status
}

// ReadDetail decodes the long form of a replica's status, or leaves it empty.
func ReadDetail(endpoint string, status any) {
	_ = json.Unmarshal(page(endpoint, "/status?detail"), status)
}

// ReadReason returns what a replica says when asked whether it is ready.
func ReadReason(endpoint string) string { return strings.TrimSpace(string(page(endpoint, "/readyz"))) }

// ReadEvents returns the lines of a replica's metrics that count its repairs and elections.
func ReadEvents(endpoint string) (events []string) {
	for line := range strings.Lines(string(page(endpoint, "/metrics"))) {
		if strings.HasPrefix(line, "keelhaul_events_total") {
			events = append(events, line)
		}
	}
	return events
}

var web = http.Client{Timeout: time.Second, Transport: new(http.Transport)}

// page returns nil if there was no answer.
func page(endpoint, path string) []byte {
	host, port, _ := net.SplitHostPort(strings.TrimPrefix(endpoint, "http://"))
	clientPort, _ := strconv.Atoi(port)
	reply, err := web.Get("http://" + net.JoinHostPort(host, strconv.Itoa(clientPort+2)) + path)
	if err != nil {
		return nil
	}
	defer reply.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(reply.Body, 1<<20))
	return body
}
