package protocol

import "slices"

// Tickets holds the tickets of the latest writes, whether they were accepted or refused.
type Tickets []Nonce

// Repeats records a write's ticket, and reports whether the ticket was seen before. Corruption in a
// mailbox can duplicate a write, which would then be applied twice, or be both refused and applied.
func (t *Tickets) Repeats(ticket Nonce) bool {
	const remembered = 256
	if slices.Contains(*t, ticket) {
		return true
	}
	*t = append((*t)[max(len(*t)-remembered+1, 0):], ticket)
	return false
}
