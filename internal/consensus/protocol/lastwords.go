package protocol

// ShortRoll returns how many seats a short roll call must hear: the fewest such that two sets
// of that size share more than a minority.
func (m Membership) ShortRoll() int { return (m.Size()+m.Minority())/2 + 1 }

// Notes returns how many seats must note a ballot, so that every short roll call hears of it although some forget.
func (m Membership) Notes(forgetful int) int { return m.Size() - m.ShortRoll() + forgetful + 1 }

// SayLastWords ends the incarnation of a voter's last mark. The mark must then be signed again.
func (m *Mark) SayLastWords() { m.Ended, m.Voter, m.Returned = m.Incarnation, false, true }

// Vote returns the vote for a mark that is on disk, without probes or signature. It leaves out what the
// rest of the vote makes needless, so that the votes of a group at work stay short.
func (m *Mark) Vote() Vote {
	vote := Vote{Incarnation: m.Incarnation, Counts: m.Voter, Promise: m.Promise.Ballot, Head: m.Head.Point()}
	if !m.Voter {
		vote.Ended = m.Ended
	}
	if m.Noted.Above(vote.Head.Ballot) {
		vote.Noted = m.Noted
	}
	return vote
}
