package torture

import (
	"fmt"
	"time"

	"github.com/anishathalye/porcupine"
)

// searchLimit is how long one key's search may take before it is undecided.
const searchLimit = time.Minute

// anything is a register's state at the start of a new history, which may have
// lost writes. That the value is one somebody wrote is checkGenuine's business.
const anything = "?"

func registerModel(initial string) porcupine.Model {
	return porcupine.Model{
		Init: func() any { return initial },
		Step: func(state, input, _ any) (bool, any) {
			op := input.(*Op)
			holds := func(value string) bool { return state == anything || state == value }
			switch {
			case op.Kind == Put:
				return true, op.Value
			case op.Kind == Get:
				return holds(op.Got), op.Got
			case op.Yes:
				return holds(op.Expect), op.Value
			default:
				return holds(op.Got) && op.Got != op.Expect, op.Got
			}
		},
	}
}

func checkLinearizable(r *Record, v *Verdict) {
	ops, histories := r.where(func(o *Op) bool { return o.wrote() || o.read() }), r.histories()
	for _, ops := range grouped(append(ops, revealedWrites(r)...), histories.byKey) {
		history := make([]porcupine.Operation, len(ops))
		for i, op := range ops {
			history[i] = porcupine.Operation{Input: op, Call: int64(op.Call), Return: int64(op.Return)}
		}
		initial := anything
		if histories.of(ops[0].Epoch) == 0 {
			initial = ""
		}
		v.Checked += len(ops)
		switch porcupine.CheckOperationsTimeout(registerModel(initial), history, searchLimit) {
		case porcupine.Illegal:
			v.fail("no order explains the %d requests for %s from epoch %d on", len(ops), ops[0].Key, ops[0].Epoch)
		case porcupine.Unknown:
			v.Result = Undecided
			v.Evidence = append(v.Evidence, fmt.Sprintf("gave up on %s from epoch %d on", ops[0].Key, ops[0].Epoch))
		}
	}
}

// revealedWrites settles the writes whose outcome the client never learned,
// since each one left open doubles the search. Values are unique, so a write
// whose value was seen took effect before that reply; and one whose value was
// never seen can be left out, since even a failed swap reports what it found.
func revealedWrites(r *Record) []*Op {
	open := map[string]*Op{}
	for _, op := range r.where(func(o *Op) bool { return o.Outcome == Unknown && (o.Kind == Put || o.Kind == Swap) }) {
		open[op.Value] = op
	}
	var revealed []*Op
	for _, witness := range byReturn(r.where(func(o *Op) bool { return o.read() || o.Kind == Event })) {
		if op := open[witness.Got]; op != nil {
			delete(open, witness.Got)
			write := *op
			write.Yes, write.Epoch, write.Return = true, witness.Epoch, max(witness.Return, op.Call)
			revealed = append(revealed, &write)
		}
	}
	return revealed
}

// spreadTime is ample for a write to reach every replica of a healthy group.
const spreadTime = 2 * time.Second

// checkDurable relies on the final reads, which cover every key ever written.
func checkDurable(r *Record, v *Verdict) {
	settled, histories := r.episodes()[0].start-spreadTime, r.histories()
	for _, ops := range grouped(r.where(func(o *Op) bool { return o.wrote() || o.read() }), byKey) {
		var newest, newestSettled *Op
		sweep(ops, func(op *Op) {
			if op.wrote() && (newest == nil || op.Index > newest.Index) {
				newest = op
				if r.Expect.Lossless || r.Expect.Salvage && op.Return < settled {
					newestSettled = op
				}
			}
		}, func(op *Op) {
			owed := newest
			if owed != nil && histories.of(op.Epoch) > histories.of(owed.Epoch) {
				owed = newestSettled
			}
			if op.read() && owed != nil {
				v.Checked++
				if op.Version < owed.Index {
					v.fail("%v misses %v", op, owed)
				}
			}
		})
		if last := ops[len(ops)-1]; last.Call < r.LoadEnd {
			v.Result, v.Evidence = Undecided, append(v.Evidence[:min(len(v.Evidence), evidenceKept-1)], last.Key+" could not be read at the end")
		}
	}
	v.Checked += r.Audit.Records - r.Audit.Unread
	if r.Audit.Missing > 0 && (r.Expect.Lossless || r.Expect.Salvage || len(histories) == 0) {
		v.fail("%d of %d preloaded records are gone", r.Audit.Missing, r.Audit.Records)
	}
	if epoch := r.Background.MissingFrom; epoch != 0 && histories.of(epoch) == 0 {
		v.fail("a background read found a preloaded record gone in epoch %d", epoch)
	}
	if r.Audit.Unread > 0 {
		v.Result, v.Evidence = Undecided, append(v.Evidence, fmt.Sprintf("%d preloaded records could not be read", r.Audit.Unread))
	}
}

func checkGenuine(r *Record, v *Verdict) {
	writes := map[string]*Op{}
	for _, op := range r.where(func(o *Op) bool { return o.Kind == Put || o.Kind == Swap }) {
		writes[op.Value] = op
	}
	for _, op := range r.where(func(o *Op) bool { return o.read() && o.Got != "" || o.Kind == Event }) {
		v.Checked++
		switch write := writes[op.Got]; {
		case write == nil || write.Key != op.Key || write.Call > op.Return:
			v.fail("nobody wrote what %v got", op)
		case !write.wrote() && write.Outcome != Unknown:
			v.fail("%v got the value of %v, which was turned down", op, write)
		case write.wrote() && write.Index != op.Version:
			v.fail("%v has the wrong version for %v", op, write)
		}
	}
	if r.Background.Wrong > 0 {
		v.fail("%d background reads did not get the preloaded value", r.Background.Wrong)
	}
	if r.Audit.Wrong > 0 {
		v.fail("%d preloaded records hold what nobody wrote", r.Audit.Wrong)
	}
}
