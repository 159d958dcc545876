package sim

import "github.com/keelhaul/keelhaul/internal/consensus/protocol"

// envelope carries a packet through the simulated network. Nine packets in ten are heartbeats, and
// encoding them all took a third of a run's time, so most travel as copied structs. An envelope
// holds the memory for such a copy. It is reused once the receiver has taken its step, which is
// safe because a consensus.Node keeps no pointer into a heartbeat.
type envelope struct {
	packet

	status        *protocol.Status
	relayed       []protocol.RelayedVote
	confirmations []protocol.Confirmation
}

func (g *Group) enclose(p packet) (e *envelope) {
	if last := len(g.envelopes) - 1; last >= 0 {
		e, g.envelopes = g.envelopes[last], g.envelopes[:last]
	} else {
		e = new(envelope)
	}
	if e.packet = p; p.heartbeat != nil {
		e.detach(p.heartbeat)
	}
	return e
}

// detachable reports whether a heartbeat may travel as a copy. It may not if it carries
// lists that a decoder might refuse.
func detachable(p *protocol.Heartbeat) bool {
	const short = protocol.MaxSeats
	return len(p.Relayed) <= short && len(p.Confirmations) <= short &&
		(p.Status == nil || len(p.Status.Tip.Batches)+len(p.Status.Best.Batches) <= short &&
			max(len(p.Status.Tip.Handovers), len(p.Status.Best.Handovers)) <= protocol.MaxHandovers)
}

// detach makes a heartbeat share no memory with its sender, as if it had been decoded.
func (e *envelope) detach(p *protocol.Heartbeat) {
	p.Relayed, p.Confirmations = copyList(&e.relayed, p.Relayed), copyList(&e.confirmations, p.Confirmations)
	p.Status = copyValue(&e.status, p.Status)
	if s := p.Status; s != nil {
		// These lists do outlive the step, in the receiver's copies of the entries.
		var tip, best []protocol.BatchName
		s.Tip.Batches, s.Best.Batches = copyList(&tip, s.Tip.Batches), copyList(&best, s.Best.Batches)
		s.Tip.Handovers, s.Best.Handovers = copyList(new([]protocol.Handover), s.Tip.Handovers), copyList(new([]protocol.Handover), s.Best.Handovers)
	}
}

func copyList[T any](room *[]T, list []T) []T {
	if len(list) == 0 {
		return nil
	}
	*room = append((*room)[:0], list...)
	return (*room)[:len(list):len(list)]
}

func copyValue[T any](room **T, value *T) *T {
	if value == nil {
		return nil
	}
	if *room == nil {
		*room = new(T)
	}
	**room = *value
	return *room
}
