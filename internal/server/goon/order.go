// Package goon carries the order to go on without dead replicas, from `keelhaul go-on` to each replica's node.
// [Command] is the operator's side and [Handler] the replica's. Package consensus has the rule.
//
// The order travels on the client port, since the peer port is often firewalled. That port may be open to all, so the
// order counts only by the signature of the authority's own key, which no client or replica has.
package goon

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Path gives a [Report] to a GET, and takes an [Order] in a POST, both as JSON.
const Path = "/keelhaul/authority/go-on"

// Report is what a replica says of its wait.
type Report struct {
	Group string
	Seat  protocol.Seat
	State consensus.State
	Epoch uint64
	// Awaited and Impasse mean something only in doubt.
	Awaited protocol.Seats
	consensus.Impasse
}

// Order declares seats dead, to one replica, at the moment of one of its reports.
type Order struct {
	Dead      protocol.Seats
	Moment    protocol.Moment
	Signature []byte
}

// NewOrder answers a report.
func NewOrder(authority crypto.Signer, report *Report, dead protocol.Seats) (o Order, err error) {
	o = Order{Dead: dead, Moment: report.Moment}
	o.Signature, err = authority.Sign(rand.Reader, o.digest(report.Group, report.Seat), crypto.SHA256)
	return o, err
}

func (o *Order) signedBy(authority *ecdsa.PublicKey, group string, seat protocol.Seat) bool {
	return ecdsa.VerifyASN1(authority, o.digest(group, seat), o.Signature)
}

func (o *Order) digest(group string, seat protocol.Seat) []byte {
	at := &o.Moment
	sum := sha256.Sum256(fmt.Appendf(nil, "keelhaul go-on 1\n%q %d %d %d %x %d", group, seat, o.Dead, at.Incarnation, at.Head[:], at.Beat))
	return sum[:]
}
