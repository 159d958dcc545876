package core

// machine is what the core knows of the state machine.
//
// Invariant: the state is the anchor with the chain applied, up to some point.
// Restored: a state that is damaged, off the chain or outvoted is loaded from
// the anchor again, and the log replayed. So damage to the state, on any number
// of replicas, loses nothing. The rest is overwritten by each tick's report.
type machine struct {
	Progress
	// life names the load last asked for; reports of any other are stale.
	life Nonce
	// fed is the last position handed over, and idle the time since one was applied.
	fed  uint64
	idle ticks
	// reading and rest delay the next read from disk, and the next load.
	reading, rest ticks
	sinceSave     ticks
	// wrong is set when the state must be loaded again.
	wrong bool
}

func (m *machine) loaded() bool { return m.Life == m.life && m.Loaded && !m.wrong }

func (r *Replica) onChain() bool {
	m := &r.machine
	return m.loaded() && r.log.has(m.Stamp.Position, m.Stamp.Hash)
}

func (r *Replica) onProgress(p *Progress) {
	m := &r.machine
	if m.life == 0 {
		// The core has restarted, and with it went the last root by which it could
		// tell that the state had changed by itself. Alone, nobody else can tell it.
		m.life, m.Life, m.wrong = p.Life, p.Life, r.majority() == 1
	}
	if p.Life != m.life || !r.disk.recovered() {
		if p.Life != m.life && m.Life == m.life {
			m.wrong, m.Loaded = true, false
		}
		return
	}
	switch {
	case !m.loaded():
	case !p.Loaded:
		r.note(NoteStateDamaged, "at position %d", m.Stamp.Position)
		r.forgetStamps()
	case !p.follows(m.Stamp):
		r.note(NoteStateDamaged, "it changed by itself at position %d", m.Stamp.Position)
		m.wrong = true
	case p.Stamp.Checkpoint() != p.Origin && r.log.contradicts(p.Stamp): // a load knows no ballot
		r.note(NoteStateDamaged, "its stamp is not that of the entry at position %d", p.Stamp.Position)
		m.wrong = true
	}
	if p.Stamp != m.Stamp {
		m.idle = 0
	}
	if p.Saved != m.Saved {
		m.sinceSave = 0
	}
	// Only the stamp is ever checked, so a checkpoint is believed only beside its own.
	if p.Saved != r.disk.mark.Saved && p.Saved == p.Stamp.Checkpoint() && p.Saved.Position >= r.log.tip().Saving &&
		r.log.has(p.Saved.Position, p.Saved.Entry) {
		r.amend(func(mark *Mark) { mark.Saved = p.Saved })
	}
	m.Progress = *p
	m.Results = nil
	if r.onChain() {
		r.confirm(p.Stamp)
		r.hold(p.Results, p.Stamp)
	}
}

// follows reports whether a report can come after a stamp of the same life. A state
// never goes back, or changes in place.
func (p *Progress) follows(last Stamp) bool {
	if p.Stamp.Position == last.Position+1 && p.Before != last.Root {
		return false
	}
	return p.Stamp.Position > last.Position || p.Stamp == last
}

// contradicts reports whether a stamp names an entry of the chain, but another
// ballot or epoch. It would never be confirmed, and so never outvoted.
func (g *log) contradicts(s Stamp) bool {
	l := g.at(s.Position)
	return l != nil && l.Hash == s.Hash && (l.Point() != s.Point || l.Epoch != s.Epoch)
}

// feed gives the state machine what it needs next: a state, or what is committed.
func (r *Replica) feed() {
	m := &r.machine
	switch {
	case m.Life != m.life || len(r.log.chain) == 0:
	case !m.Loaded || m.wrong:
		// A state that the group has left behind would only be in the way of the next.
		if len(r.log.wants) == 0 || !r.leaderHeard() || r.settled() {
			r.load()
		}
	case !r.onChain():
		// Until the group has moved on, this state may be the best that is left.
		if r.committed().Ballot == r.promised() && r.whole() {
			r.load()
		}
	default:
		r.apply()
	}
}

// apply hands over the committed records, a window at a time.
func (r *Replica) apply() {
	m, g, committed := &r.machine, &r.log, r.committed()
	applied, window := m.Stamp.Position, uint64(r.config.Window)
	if m.fed-applied > window {
		m.fed = applied
	}
	for ; m.fed < committed.Position && m.fed-applied < window; m.fed++ {
		l := g.at(m.fed + 1)
		switch {
		case l == nil:
			return
		case l.Reset.Salvaged && l.Base == g.anchor && m.Origin != l.Base && m.Stamp.Root != l.Base.Root:
			m.wrong = true // the new epoch goes on from a state that this one does not lead to
			return
		case !l.cached():
			r.reread(m.fed + 1)
			return
		}
		r.emit(Apply{Record: l.Record, Outdated: l.Position < g.tip().Base.Position, Replayed: committed.Position-l.Position > 4*window})
		if l.stored {
			l.Bodies = nil
		}
	}
}

// reread asks the disk for the records from a position on.
func (r *Replica) reread(from uint64) {
	if r.machine.reading > 0 {
		return
	}
	r.machine.reading = retry
	supply := Supply{To: r.self()}
	for position := from; position < from+uint64(r.config.Window) && r.log.at(position) != nil; position++ {
		supply.Records = append(supply.Records, r.log.at(position).Record)
	}
	r.emit(supply)
}

func (r *Replica) load() {
	m := &r.machine
	if m.rest > 0 {
		return
	}
	*m = machine{life: r.nonce(), rest: retry}
	r.forgetStamps()
	r.askToLoad()
}

func (r *Replica) askToLoad() {
	if !r.anchored() {
		r.restart("the anchor is not the mark's")
	} else if len(r.log.chain) > 0 {
		r.emit(Load{r.machine.life, r.log.anchor})
	}
}

// anchored reports whether the chain starts where the mark says.
func (r *Replica) anchored() bool {
	mark := &r.disk.mark
	return len(r.log.chain) == 0 && r.log.anchor == Checkpoint{} || r.log.anchor == mark.Anchor && r.config.Notary.Owns(mark)
}

func (r *Replica) tickMachine() {
	m := &r.machine
	m.reading.down(retry)
	m.rest.down(retry)
	m.sinceSave.up()
	if m.idle = (m.idle + 1) % (2 * retry); m.idle != 0 {
		return
	}
	m.fed = m.Stamp.Position
	if m.Life != m.life {
		r.askToLoad()
	}
}
