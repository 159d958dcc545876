package core

// listen decides when the word of a replica that has just started begins to
// count. Its disk may have gone back in time without a trace, so it first hears
// everybody within reach, and takes the best log that they have.
func (r *Replica) listen() {
	d := &r.disk
	d.awake.up()
	tip, present := r.log.tip().Point(), r.present()
	if !d.listened || d.heard.above(tip) {
		d.heard = tip
	}
	if d.listened || !d.reported {
		return
	}
	// A leader at work is no reason to stop listening: it may have been deposed by
	// this very replica. And one that knows no ballot always waits out the second, so
	// that a group that is wiped twice cannot take two epochs from one reading of the clock.
	waited := d.awake > absence+statusEvery
	if waited || present == r.all() && tip.Position != 0 {
		starting := r.where(func(_ Seat, p *peer) bool { return p.status.Condition == Starting })
		current := r.leaderHeard() && !r.peers[r.promised().Seat].status.Tip.Point().above(tip)
		d.listened = (current || r.settled()) && (starting&present == 0 || d.awake > grace || current && waited)
	}
	// A replica with no vote has nothing to be careful with.
	d.listened = d.listened || waited && !d.mark.Voter
}
