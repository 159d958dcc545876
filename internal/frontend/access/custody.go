package access

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// Custody keeps a flipped bit from a client that has no checksums. The transport's sums end where it decodes and encodes,
// and the group's begin where a request is wrapped. In between, each copy is made twice, since a sum of a copy that is
// already wrong proves nothing. Their source is checked last: one flip cannot be in both copies unless it is there too.
//
// A call's sources are its decoded request, and its latest decoded responses. It neither asks the group nor
// replies unless all are intact. A nil Custody checks nothing.
type Custody struct {
	mutex  sync.Mutex
	checks [parts]func() bool
	// steps has the checks of what a call with several requests has learnt, the latest last.
	steps []func() bool
}

// keptSteps is more than any decision looks back.
const keptSteps = 8

// A Part is one of the things that a call has in custody.
type Part int

// The Reply is the next one to be sent.
const (
	Request Part = iota
	Response
	Reply
	parts
)

// ErrDamaged is the refusal of a call whose memory is damaged. That call cannot go on.
var ErrDamaged = backend.Refuse(backend.ErrDamaged, errors.New("it was corrupted in this replica's memory"))

// CustodyOf returns nil for a call of the replica's own.
func CustodyOf(ctx context.Context) *Custody { return AddressOf(ctx).Custody }

// Keep replaces the check of a part, and returns the one before. Either may be nil.
func (c *Custody) Keep(part Part, intact func() bool) (before func() bool) {
	if c == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	before, c.checks[part] = c.checks[part], intact
	return before
}

// KeepStep adds the check of something small, which lasts for the next few steps.
func (c *Custody) KeepStep(intact func() bool) {
	if c != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.steps = append(c.steps[max(len(c.steps)-keptSteps, 0):], intact)
	}
}

// Intact reports whether the call's sources are.
func (c *Custody) Intact() bool {
	if c == nil {
		return true
	}
	c.mutex.Lock()
	request, response, steps := c.checks[Request], c.checks[Response], c.steps
	c.mutex.Unlock()
	fails := func(intact func() bool) bool { return intact != nil && !intact() }
	return !fails(request) && !fails(response) && !slices.ContainsFunc(steps, fails)
}
