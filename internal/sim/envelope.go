package sim

import "github.com/keelhaul/keelhaul/internal/core"

// envelope carries a packet. Nine in ten are pulses, and to encode them all took a
// third of a run, so most travel as copies. An envelope has the room for that, and is
// used again once a core has taken its step: a core keeps no pointer into a pulse.
type envelope struct {
	packet

	status        *core.Status
	seal          *core.Seal
	relayed       []core.Hearsay
	confirmations []core.Confirmation
}

func (g *Group) enclose(p packet) (e *envelope) {
	if last := len(g.envelopes) - 1; last >= 0 {
		e, g.envelopes = g.envelopes[last], g.envelopes[:last]
	} else {
		e = new(envelope)
	}
	if e.packet = p; p.pulse != nil {
		e.detach(p.pulse)
	}
	return e
}

// detachable declines pulses that carry batches, or lists that a decoder might refuse.
func detachable(p *core.Pulse) bool {
	const short = core.MaxSeats
	return len(p.Batches) == 0 && len(p.Relayed) <= short && len(p.Confirmations) <= short &&
		(p.Status == nil || len(p.Status.Tip.Batches)+len(p.Status.Best.Batches) <= short)
}

// detach makes a pulse share no memory with its sender, as if it had been decoded.
func (e *envelope) detach(p *core.Pulse) {
	p.Batches, p.Relayed, p.Confirmations = nil, copyList(&e.relayed, p.Relayed), copyList(&e.confirmations, p.Confirmations)
	p.Seal, p.Status = copyValue(&e.seal, p.Seal), copyValue(&e.status, p.Status)
	if s := p.Status; s != nil {
		// These do outlive the step, in the copies that a core makes of entries.
		var tip, best []core.BatchName
		s.Tip.Batches, s.Best.Batches = copyList(&tip, s.Tip.Batches), copyList(&best, s.Best.Batches)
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
