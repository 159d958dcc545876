package kv

import (
	"slices"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// Processor time and history are consumed, not held: a client that adds to the history pushes out
// everybody's oldest revisions. So a client with limited rights has a budget for each second, kept
// as a leaky bucket. What a client name spends becomes a debt, measured in the time that its budget
// needs to repay it. While the debt is over maxBurst, the name gets only a small allowance in each
// entry, and its lease renewals.
//
// Debts for writes decide outcomes, so they are in the accounts and are repaid by a
// replicated clock, which the replicas' claims advance (see Claim). That also makes the
// budget one for the whole group. Reads run on one replica, which keeps their debts in memory.
//
// Invariant: a debt is at most maxDebt.
// Restored: a larger debt counts as none, and the clock runs while any client is in debt.
const (
	maxBurst, maxDebt = time.Second, time.Minute

	// A name's budget for one second is Limits.Work and the history's size, divided by these.
	workBudgetDivisor, historyBudgetDivisor = 8, 32
	// One request of a limited client may use Limits.Work divided by this.
	requestWorkDivisor = 16

	// The allowance is free in each entry, or each tick's reads. It covers a few small
	// requests, so an ordinary controller never has a debt to store.
	allowanceWork, allowanceBytes = rationWork, 2 << 10
)

// budgeter keeps the debts. It owns no table: those for writes are in the accounts.
type budgeter struct {
	*transaction
	accounts *accountKeeper
	history  *historyKeeper
	sessions *sessionKeeper

	spending  spending
	readDebts map[Owner]readDebt
}

func (b *budgeter) beginEntry() {
	s := &b.spending
	if s.payer, s.earlier = 0, (expense{}); len(s.byOwner) > 4096 {
		s.byOwner = map[Owner]expense{} // a map never shrinks, and each look into a sparse one misses the cache
	}
	clear(s.byOwner)
}

// spending counts what each limited name spends in the current entry: work, and bytes of history.
type spending struct {
	// payer has been spending since the entry's totals were at start, and had spent earlier before that.
	payer          Owner
	start, earlier expense
	byOwner        map[Owner]expense
}

// readDebt is a name's debt for reads up to the last tick, and its work since. fenceWork is a part of that.
type readDebt struct {
	debt            time.Duration
	work, fenceWork int64
}

// isFence reports whether a read only checks a lock's fence, as follows each of its renewals. Those have an allowance of their own.
func isFence(r *pb.Request) bool {
	txn := r.GetTxn()
	return txn != nil && len(txn.Compare) <= 2 && len(txn.Success)+len(txn.Failure) == 0
}

// maxWorkFor returns the limit on one request.
func (l *Limits) maxWorkFor(owner Owner) int64 {
	if owner == 0 {
		return l.Work
	}
	return l.Work / requestWorkDivisor
}

// timeToRepay converts what was spent beyond the allowance into debt. Both budgets refill at once.
func (b *budgeter) timeToRepay(spent expense) time.Duration {
	part := func(amount, perSecond int64) time.Duration {
		return time.Duration(min(max(amount, 0), 1<<40)*1e6/max(perSecond, 1<<10)) * time.Microsecond
	}
	if spent.bytes = b.withMargin(spent.bytes); spent.work <= allowanceWork && spent.bytes <= allowanceBytes {
		return 0
	}
	return max(part(spent.work-allowanceWork, b.limits.Work/workBudgetDivisor),
		part(spent.bytes-allowanceBytes, b.settings().HistoryBytes/historyBudgetDivisor))
}

// debtUntil returns what is left of a debt that is repaid at a time on the replicated clock.
func (tx *transaction) debtUntil(repaidAt int64) time.Duration {
	if debt := time.Duration(repaidAt - tx.meta.clock); debt > 0 && debt <= maxDebt {
		return debt
	}
	return 0
}

// spentByPayer returns what the present payer has spent in this entry.
func (b *budgeter) spentByPayer() expense {
	s := &b.spending
	spent, totals := s.earlier, b.spentByAll()
	return expense{spent.work + totals.work - s.start.work, spent.bytes + totals.bytes - s.start.bytes}
}

func (b *budgeter) spentByAll() expense {
	return expense{b.work(), b.history.size() + b.unknownBytes/2} // timeToRepay doubles it
}

// chargeTo makes an owner pay for all that the entry spends from now on.
func (b *budgeter) chargeTo(owner Owner) {
	s := &b.spending
	if owner == s.payer {
		return
	}
	b.sessions.save() // at the expense of the last payer, whose session it is
	if s.payer != 0 {
		s.byOwner[s.payer] = b.spentByPayer()
	}
	s.payer, s.start, s.earlier = owner, b.spentByAll(), s.byOwner[owner]
}

// saveDebts adds what the entry's names have spent to their accounts.
func (b *budgeter) saveDebts() {
	b.chargeTo(0)
	var debtors []Owner
	for owner, spent := range b.spending.byOwner {
		if b.timeToRepay(spent) > 0 {
			debtors = append(debtors, owner)
		}
	}
	slices.Sort(debtors)
	for _, owner := range debtors {
		a := b.accounts.of(owner)
		debt := min(b.debtUntil(a.repaidAt)+b.timeToRepay(b.spending.byOwner[owner]), maxDebt)
		a.repaidAt = b.meta.clock + int64(debt)
		b.accounts.save(owner, a)
		b.meta.allRepaidAt = b.meta.clock + int64(max(b.debtUntil(b.meta.allRepaidAt), debt))
	}
}

// withinBudget sets inDebt for the current client, and reports whether its request may run.
// The work to validate the request counts, since that cannot be stopped part of the way.
func (b *budgeter) withinBudget(exempt bool, validation int64, read bool) bool {
	if b.inDebt = false; b.client == 0 {
		return true
	}
	var spent expense
	var debt time.Duration
	if read {
		spent.work, debt = b.readDebts[b.client].work, b.readDebts[b.client].debt
	} else if spent = b.spentByPayer(); b.debtUntil(b.meta.allRepaidAt)+b.timeToRepay(spent) > maxBurst {
		debt = b.debtUntil(b.accounts.of(b.client).repaidAt)
	}
	if b.inDebt = debt+b.timeToRepay(spent) > maxBurst; !b.inDebt {
		return true
	}
	b.workDecided = true
	// One access to a large row overshoots the allowance. That adds to the debt, so the
	// allowance ends when the debt can rise no further.
	return exempt || spent.work+validation <= allowanceWork && spent.bytes <= allowanceBytes && debt < maxDebt-maxBurst
}

// allowsFence reports whether the client has so much left of its allowance for fences.
func (b *budgeter) allowsFence(work int64) bool {
	return b.readDebts[b.client].fenceWork+work <= allowanceWork
}

// chargeRead adds to the work of the current client.
func (b *budgeter) chargeRead(r *pb.Request, work int64) {
	if b.client != 0 && work > 0 {
		d := b.readDebts[b.client]
		if d.work += work; isFence(r) {
			d.fenceWork += work
		}
		b.readDebts[b.client] = d
	}
}

// repayReads repays the debts for reads at each tick, and forgets the names that owe nothing.
func (b *budgeter) repayReads(elapsed time.Duration) {
	for owner, d := range b.readDebts {
		debt := min(min(max(d.debt, 0), maxDebt)+b.timeToRepay(expense{work: d.work}), maxDebt) - max(elapsed, 0)
		if b.readDebts[owner] = (readDebt{debt: debt}); debt <= 0 {
			delete(b.readDebts, owner)
		}
	}
}
