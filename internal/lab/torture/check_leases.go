package torture

// checkLeases counts a TTL from when its renewal was sent, as a careful holder must.
func checkLeases(r *Record, v *Verdict) {
	ops := r.where(func(o *Op) bool { return o.answered() && (o.Kind == Grant || o.Kind == Renew || o.Kind == Probe) })
	for _, ops := range grouped(ops, r.histories().byKey) {
		var renewed, ended *Op
		for _, op := range ops {
			v.Checked++
			switch {
			case !op.Yes && renewed != nil && op.Return < renewed.Call+renewed.TTL:
				v.fail("%v found the lease gone within the TTL of %v", op, renewed)
			case op.Yes && ended != nil:
				v.fail("%v found the lease alive after %v", op, ended)
			}
			if op.Yes && op.Kind != Probe {
				renewed = op
			}
			// Only a missing key is final: etcd refuses to renew a moment before it deletes.
			if !op.Yes && op.Kind == Probe {
				ended = op
			}
		}
	}
	if r.Audit.Leases < 0 {
		v.Result, v.Evidence = Undecided, append(v.Evidence, "the leases could not be counted at the end")
	} else if r.Audit.Leases > 0 {
		v.fail("%d leases were still there %v after their last renewal", r.Audit.Leases, Patience)
	}
}

// checkLocks judges only the time for which a holder could be sure of its lock:
// from the reply until it let go, or until its lease could first have run out.
func checkLocks(r *Record, v *Verdict) {
	sure := func(o *Op) bool { return o.Kind == Lock && o.answered() && o.Return < o.Call+o.TTL }
	histories := r.histories()
	for _, holds := range grouped(byReturn(r.where(sure)), byKey) {
		for i, hold := range holds[1:] {
			v.Checked++
			before := holds[i]
			if histories.of(hold.Epoch) == histories.of(before.Epoch) && hold.Return < min(before.Until, before.Call+before.TTL) {
				v.fail("%v and %v held the lock at once", before, hold)
			} else if hold.Epoch >= before.Epoch && hold.Number <= before.Number {
				v.fail("the token of %v is not above that of %v", hold, before)
			}
		}
	}
}
