package wire

import "time"

// Flow counts packets, and their bytes with Ethernet's framing.
type Flow struct {
	Packets int64 `json:"packets"`
	Bytes   int64 `json:"bytes"`
}

func (f *Flow) count(p *packet) { f.Packets, f.Bytes = f.Packets+1, f.Bytes+int64(p.size+framing) }

func (f Flow) since(earlier Flow) Flow {
	return Flow{f.Packets - earlier.Packets, f.Bytes - earlier.Bytes}
}

// Traffic is what has crossed one replica's link.
type Traffic struct {
	FromClients Flow `json:"from_clients"`
	ToClients   Flow `json:"to_clients"`
	FromPeers   Flow `json:"from_peers"`
	ToPeers     Flow `json:"to_peers"`
	// Dropped counts the packets that found a buffer full.
	Dropped int64 `json:"dropped"`
}

// Since returns what has been added to an earlier reading.
func (t Traffic) Since(earlier Traffic) Traffic {
	return Traffic{
		t.FromClients.since(earlier.FromClients), t.ToClients.since(earlier.ToClients),
		t.FromPeers.since(earlier.FromPeers), t.ToPeers.since(earlier.ToPeers), t.Dropped - earlier.Dropped,
	}
}

// In is the bytes that the replica received.
func (t Traffic) In() int64 { return t.FromClients.Bytes + t.FromPeers.Bytes }

// Out is the bytes that the replica sent.
func (t Traffic) Out() int64 { return t.ToClients.Bytes + t.ToPeers.Bytes }

const latenessStep = 100 * time.Microsecond

// Lateness counts packets by how long after their time the wire delivered them, up to a tenth of a second.
type Lateness [1000]int64

func (l *Lateness) count(late time.Duration) { l[min(max(int(late/latenessStep), 0), len(l)-1)]++ }

// Quantile returns the lateness that a share of the packets did not exceed.
func (l *Lateness) Quantile(share float64) time.Duration {
	var total, seen int64
	for _, count := range l {
		total += count
	}
	for step, count := range l {
		if seen += count; seen > 0 && float64(seen) >= share*float64(total) {
			return time.Duration(step+1) * latenessStep
		}
	}
	return 0
}
