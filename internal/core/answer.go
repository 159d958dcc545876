package core

import "slices"

// hold keeps the results that somebody waits for until they are sealed.
func (r *Replica) hold(results []Result, stamp Stamp) {
	s := &r.seals
	for _, result := range results {
		if result.Stamp == stamp && (result.Ticket == 0 || r.batches.take(result.Ticket) || r.barrier.take(result.Ticket)) {
			s.waiting = append(s.waiting, result)
		}
	}
	for len(s.waiting) > r.config.Confirmations+4*r.config.Window || overweight(s.waiting) {
		r.fail(s.waiting[0])
		s.waiting[0], s.waiting = Result{}, s.waiting[1:]
	}
}

// waitingBytes bounds the replies that wait for a seal, apart from the newest result.
const waitingBytes = 256 << 20

func overweight(waiting []Result) bool {
	size := 0
	for _, result := range waiting[:max(len(waiting)-1, 0)] {
		for _, reply := range result.Replies {
			size += len(reply)
		}
	}
	return size > waitingBytes
}

func (r *Replica) fail(result Result) {
	if result.Ticket != 0 {
		r.emit(Failure{Ticket: result.Ticket})
	}
}

// release answers with the results that the latest seal covers.
func (r *Replica) release() {
	s := &r.seals
	seal := &s.confirmed
	if len(s.waiting) == 0 || s.waiting[0].Stamp.above(seal.Point) && s.waiting[0].Intact() ||
		!r.signed(seal.Stamp) || !r.validSeal(seal) {
		return
	}
	sound := !r.alarmed() && !r.insane(seal) && seal.Epoch == r.log.tip().Epoch
	s.waiting = slices.DeleteFunc(s.waiting, func(result Result) bool {
		intact := result.Intact()
		switch {
		case intact && result.Stamp.above(seal.Point):
			return false
		case intact && sound && result.Stamp.Epoch == seal.Epoch &&
			(result.Stamp == seal.Stamp || result.Stamp.Position < seal.Position):
			r.emit(Answer{result, *seal})
		default:
			r.fail(result)
		}
		return true
	})
}
