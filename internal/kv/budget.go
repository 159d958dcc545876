package kv

import (
	"slices"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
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

// spending counts what each limited name spends in the current entry: work, and bytes of history.
type spending struct {
	// payer has been spending since the entry's totals were at start.
	payer   Owner
	start   expense
	byOwner map[Owner]expense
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
func (m *Machine) timeToRepay(spent expense) time.Duration {
	part := func(amount, perSecond int64) time.Duration {
		return time.Duration(min(max(amount, 0), 1<<40)*1e6/max(perSecond, 1<<10)) * time.Microsecond
	}
	if spent.bytes = m.withMargin(spent.bytes); spent.work <= allowanceWork && spent.bytes <= allowanceBytes {
		return 0
	}
	return max(part(spent.work-allowanceWork, m.limits.Work/workBudgetDivisor),
		part(spent.bytes-allowanceBytes, m.settings().HistoryBytes/historyBudgetDivisor))
}

// debtUntil returns what is left of a debt that is repaid at a time on the replicated clock.
func (m *Machine) debtUntil(repaidAt int64) time.Duration {
	if debt := time.Duration(repaidAt - m.meta.clock); debt > 0 && debt <= maxDebt {
		return debt
	}
	return 0
}

// spentByPayer returns what the present payer has spent in this entry.
func (m *Machine) spentByPayer() expense {
	s := &m.spending
	spent, totals := s.byOwner[s.payer], m.spentByAll()
	return expense{spent.work + totals.work - s.start.work, spent.bytes + totals.bytes - s.start.bytes}
}

func (m *Machine) spentByAll() expense {
	return expense{m.work(), m.meta.historyBytes + int64(len(m.page.items)) + m.replay.unknownBytes/2} // timeToRepay doubles it
}

// chargeTo makes an owner pay for all that the entry spends from now on.
func (m *Machine) chargeTo(owner Owner) {
	s := &m.spending
	if owner == s.payer {
		return
	}
	m.saveSession() // at the expense of the last payer, whose session it is
	if s.payer != 0 {
		s.byOwner[s.payer] = m.spentByPayer()
	}
	s.payer, s.start = owner, m.spentByAll()
}

// saveDebts adds what the entry's names have spent to their accounts.
func (m *Machine) saveDebts() {
	m.chargeTo(0)
	var debtors []Owner
	for owner, spent := range m.spending.byOwner {
		if m.timeToRepay(spent) > 0 {
			debtors = append(debtors, owner)
		}
	}
	slices.Sort(debtors)
	for _, owner := range debtors {
		a := m.account(owner)
		debt := min(m.debtUntil(a.repaidAt)+m.timeToRepay(m.spending.byOwner[owner]), maxDebt)
		a.repaidAt = m.meta.clock + int64(debt)
		m.saveAccount(owner, a)
		m.meta.allRepaidAt = m.meta.clock + int64(max(m.debtUntil(m.meta.allRepaidAt), debt))
	}
}

// withinBudget sets inDebt for the current client, and reports whether its request may run.
// The work to validate the request counts, since that cannot be stopped part of the way.
func (m *Machine) withinBudget(exempt bool, validation int64, read bool) bool {
	if m.inDebt = false; m.client == 0 {
		return true
	}
	var spent expense
	var debt time.Duration
	if read {
		spent.work, debt = m.readDebts[m.client].work, m.readDebts[m.client].debt
	} else if spent = m.spentByPayer(); m.debtUntil(m.meta.allRepaidAt)+m.timeToRepay(spent) > maxBurst {
		debt = m.debtUntil(m.account(m.client).repaidAt)
	}
	if m.inDebt = debt+m.timeToRepay(spent) > maxBurst; !m.inDebt {
		return true
	}
	m.workDecided = true
	// One access to a large row overshoots the allowance. That adds to the debt, so the
	// allowance ends when the debt can rise no further.
	return exempt || spent.work+validation <= allowanceWork && spent.bytes <= allowanceBytes && debt < maxDebt-maxBurst
}

// chargeRead adds to the work of the current client.
func (m *Machine) chargeRead(r *pb.Request, work int64) {
	if m.client != 0 && work > 0 {
		d := m.readDebts[m.client]
		if d.work += work; isFence(r) {
			d.fenceWork += work
		}
		m.readDebts[m.client] = d
	}
}

// repayReads repays the debts for reads at each tick, and forgets the names that owe nothing.
func (m *Machine) repayReads(elapsed time.Duration) {
	for owner, d := range m.readDebts {
		debt := min(min(max(d.debt, 0), maxDebt)+m.timeToRepay(expense{work: d.work}), maxDebt) - max(elapsed, 0)
		if m.readDebts[owner] = (readDebt{debt: debt}); debt <= 0 {
			delete(m.readDebts, owner)
		}
	}
}
