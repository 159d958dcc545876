package core

import "slices"

// answers is the results that wait for a seal, oldest first.
//
// Invariant: a result leaves only if a majority and this replica signed one
// stamp, at or after the result's, in the life that made the result.
// Restored: each is checked as it leaves, one from beyond the state is failed, and
// the oldest give way to new ones.
type answers []Result

// hold keeps the results that somebody waits for until they are sealed.
func (r *Replica) hold(results []Result, stamp Stamp) {
	for _, result := range results {
		if result.Stamp == stamp && (result.Ticket == 0 || r.outbox.take(result.Ticket) || r.barrier.take(result.Ticket)) {
			r.answers = append(r.answers, result)
		}
	}
	for len(r.answers) > r.config.Confirmations+4*r.config.Window || r.answers.overweight() {
		r.fail(r.answers[0])
		r.answers[0], r.answers = Result{}, r.answers[1:]
	}
}

// waitingBytes bounds the replies that wait for a seal, apart from the newest result.
const waitingBytes = 256 << 20

func (a answers) overweight() bool {
	size := 0
	for _, result := range a[:max(len(a)-1, 0)] {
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
	seal := &r.seals.confirmed
	early := func(result *Result) bool {
		return result.Stamp.above(seal.Point) && !result.Stamp.above(r.machine.Stamp.Point)
	}
	if len(r.answers) == 0 || early(&r.answers[0]) && r.answers[0].Intact() || !r.signed(seal.Stamp) || !r.validSeal(seal) {
		return
	}
	sound := !r.alarmed() && !r.insane(seal) && seal.Epoch == r.log.tip().Epoch
	r.answers = slices.DeleteFunc(r.answers, func(result Result) bool {
		intact := result.Intact()
		switch {
		case intact && early(&result):
			return false
		case intact && sound && !result.Stamp.above(seal.Point) && result.Stamp.Epoch == seal.Epoch &&
			(result.Stamp == seal.Stamp || result.Stamp.Position < seal.Position):
			r.emit(Answer{result, *seal})
		default:
			r.fail(result)
		}
		return true
	})
}
