package core

// Agreeing on the log is not agreeing on the answers: a flip in one replica's
// memory gives a wrong reply from a perfect log. So each replica signs the stamp
// that applying gave, and a result leaves only under a majority's seal.

// Confirmation is one seat's signature on a stamp.
type Confirmation struct {
	Stamp
	Signature Signature
}

// seals is the stamps heard lately.
//
// Invariant: confirmed bears a majority's signatures, and this replica's from the
// state machine's present life.
// Restored: nothing here is believed unless its signatures verify, and all of it
// is sent again each tick.
type seals struct {
	// said has what each seat confirmed at a position, modulo its length.
	said [][MaxSeats]Confirmation
	// fresh is this replica's own since the last pulse to everybody.
	fresh     []Confirmation
	confirmed Seal
	// ahead is the highest seal seen that lies beyond the tip.
	ahead Seal
}

func (r *Replica) said(position uint64) *[MaxSeats]Confirmation {
	s := &r.seals
	if len(s.said) != r.config.Confirmations {
		s.said = make([][MaxSeats]Confirmation, r.config.Confirmations)
	}
	return &s.said[position%uint64(len(s.said))]
}

// forgetStamps disowns all that the state machine said in its last life.
func (r *Replica) forgetStamps() {
	s := &r.seals
	for i := range s.said {
		s.said[i][r.self()] = Confirmation{}
	}
	for _, result := range r.answers {
		r.fail(result)
	}
	s.confirmed, r.answers, r.dispute.dissent = Seal{}, nil, 0
	r.forgetTold()
	r.barrier.rerun()
}

// confirm signs a stamp. Only entries that were committed in their own ballot
// are confirmed, so that every later ballot's log must have a sealed entry.
func (r *Replica) confirm(stamp Stamp) {
	committed := r.committed()
	if stamp.Ballot != committed.Ballot || stamp.Position > committed.Position || stamp.Position == 0 ||
		stamp.Epoch != r.log.tip().Epoch || r.signed(stamp) {
		return
	}
	c := Confirmation{stamp, r.config.Notary.sign(forStamp, &stamp)}
	r.seals.fresh = append(r.seals.fresh, c)
	r.owe(r.audience())
	r.tally(r.self(), &c)
}

// signed reports whether this replica confirmed a stamp in this life.
func (r *Replica) signed(stamp Stamp) bool {
	own := &r.said(stamp.Position)[r.self()]
	return own.Stamp == stamp && r.config.Notary.signedBy(r.self(), forStamp, &own.Stamp, own.Signature)
}

// confirmations returns what a peer's next pulse carries: the news, or else each
// tick the latest again.
func (r *Replica) confirmations(p *peer, ticked bool) []Confirmation {
	all := uint64(len(r.seals.fresh))
	fresh := r.seals.fresh[min(p.told, all):]
	p.told = all
	if stamp := r.machine.Stamp; len(fresh) == 0 && ticked && r.signed(stamp) {
		return []Confirmation{r.said(stamp.Position)[r.self()]}
	}
	return fresh[max(0, len(fresh)-maxConfirmations):]
}

func (r *Replica) forgetTold() {
	r.seals.fresh = nil
	for seat := range r.peers {
		r.peers[seat].told = 0
	}
}

func (r *Replica) onConfirmations(from Seat, confirmations []Confirmation) {
	for i := range confirmations {
		r.tally(from, &confirmations[i])
		r.peers[from].latest, r.peers[from].latestAge = confirmations[i].Stamp, 0
	}
}

func (r *Replica) tally(from Seat, c *Confirmation) {
	s, said := &r.seals, r.said(c.Position)
	said[from] = *c
	own := &said[r.self()]
	if own.Point != c.Point || own.Stamp == c.Stamp && !c.above(s.confirmed.Point) {
		return
	}
	switch seal, count := r.collect(c.Stamp); {
	case count < r.majority() || !r.validSeal(&seal):
	case own.Stamp == c.Stamp:
		s.confirmed = seal
		r.dispute.onAgreed(seal.Position)
	default:
		r.disown(NoteOutvoted, c.Position)
	}
}

// collect returns the signatures that have been heard for a stamp, unchecked.
func (r *Replica) collect(stamp Stamp) (seal Seal, count int) {
	said := r.said(stamp.Position)
	seal.Stamp = stamp
	for seat := range r.size() {
		if said[seat].Stamp == stamp {
			seal.Signatures[seat] = said[seat].Signature
			count++
		}
	}
	return seal, count
}

func (r *Replica) tickSeals() {
	if s := &r.seals; !r.signed(s.confirmed.Stamp) || !r.validSeal(&s.confirmed) {
		s.confirmed = Seal{}
	}
	// The others repeat their stamps, and that makes the seal again. A group of one has no others.
	if stamp := r.machine.Stamp; r.seals.confirmed.Position == 0 && r.signed(stamp) {
		r.tally(r.self(), &r.said(stamp.Position)[r.self()])
	}
}
