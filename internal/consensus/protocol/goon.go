package protocol

import "github.com/keelhaul/keelhaul/internal/base/checksum"

// Moment names one replica in one wait. A boot or a lost mark changes the incarnation, whatever the group does after
// the wait changes the head, and the beat says how long ago the moment was.
type Moment struct {
	Incarnation Incarnation
	Head        checksum.Hash
	Beat        uint64
}

// GoOn is an operator's order to stop waiting for some seats. The server checks that the group's authority
// gave it, and then signs it for the node, so that corruption cannot make one.
type GoOn struct {
	Dead      Seats
	Moment    Moment
	Signature Signature
}

func (GoOn) event() {}

type goOnBody GoOn

func (o *goOnBody) code(c *coder) {
	number(c, &o.Dead)
	random(c, &o.Moment.Incarnation)
	c.hash(&o.Moment.Head)
	random(c, &o.Moment.Beat)
}

// NewGoOn returns an order with this seat's signature.
func (n *Signer) NewGoOn(dead Seats, at Moment) GoOn {
	o := GoOn{Dead: dead, Moment: at}
	o.Signature = n.sign(forGoOn, (*goOnBody)(&o))
	return o
}

// VerifiesGoOn reports whether an order bears this seat's signature.
func (n *Signer) VerifiesGoOn(o *GoOn) bool {
	return n.signedBy(n.self, forGoOn, (*goOnBody)(o), o.Signature)
}
