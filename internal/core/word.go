package core

// Word is what a replica's mark said on disk. It is a vote to the candidate
// whose ballot it promises, an acknowledgement of the log through its head, and
// a reader's proof that no later ballot had won by the time of its probe.
type Word struct {
	Incarnation Incarnation
	// Counts is set by a voter whose log is whole.
	Counts  bool
	Promise Ballot
	Head    Point
	// Probes has the last that it heard of from each seat.
	Probes    [MaxSeats]Nonce
	Signature Signature
}

// giveWord turns a mark that is now durable into this replica's word.
func (r *Replica) giveWord(m *Mark) {
	word := Word{Incarnation: m.Incarnation, Counts: m.Voter, Promise: m.Promise.Ballot, Head: m.Head.Point()}
	word.Signature = r.config.Notary.sign(forWord, (*wordBody)(&word))
	r.me().word, r.disk.given = word, word.Signature
	r.owe(r.audience())
}

// word returns a seat's latest word, or nil if it is not that seat's.
func (r *Replica) word(seat Seat) *Word {
	word := &r.peers[seat].word
	if seat == r.self() && word.Signature != r.disk.given ||
		!r.config.Notary.signedBy(seat, forWord, (*wordBody)(word), word.Signature) {
		return nil
	}
	return word
}

// spokenWord returns the word that a pulse carries, or none. It is the one that the
// disk gave, made fresh by the peers' probes, and counts only while this replica may.
func (r *Replica) spokenWord() (spoken Word) {
	given := r.word(r.self())
	if given == nil {
		return spoken
	}
	spoken = *given
	spoken.Counts = given.Counts && r.counts()
	for seat := range r.others(r.all()) {
		spoken.Probes[seat] = r.peers[seat].probe
	}
	spoken.Signature = r.config.Notary.sign(forWord, (*wordBody)(&spoken))
	return spoken
}

// fit reports whether this replica may vote, acknowledge and answer.
func (r *Replica) fit() bool {
	return r.disk.recovered() && r.listening.done && r.whole() && !r.alarmed()
}

// counts reports whether this replica's word may count. Until what it found by
// listening is in the mark on disk, the word may name less than it once acknowledged.
func (r *Replica) counts() bool { return r.fit() && !r.listening.heard.above(r.me().word.Head) }

// voters returns the seats whose words count in the promised ballot and pass
// the test. They count by the roster at the tip, committed or not: the word of
// an incarnation that the log has replaced must never be added to its successor's.
func (r *Replica) voters(test func(*Word) bool) Seats {
	roster := &r.log.tip().Roster
	return r.where(func(seat Seat, p *peer) bool {
		w := &p.word
		return w.Counts && w.Promise == r.promised() && w.Incarnation == roster[seat] && test(w) &&
			r.word(seat) != nil && (seat != r.self() || r.counts())
	})
}
