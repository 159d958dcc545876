package sim

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"errors"
	"fmt"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/config/manifest"
	"github.com/keelhaul/keelhaul/internal/config/manifest/change"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// operator runs the code of `keelhaul member` on a group, as its [change.Group]. This file also stands in for the
// server's part: each machine keeps a manifest apart from its disks, passes it on, and runs a replica only while that lists it.
type operator struct {
	group     *Group
	authority manifest.Authority
	// signed has every manifest, by its number.
	signed []*manifest.Manifest
	// kept is the last that a command has saved, and forgotten one whose record a story has lost.
	kept, forgotten *manifest.Manifest
	// deadline is when the command that is running is interrupted.
	deadline time.Duration
	// onStep, if set, is called before each thing that a command does.
	onStep  func()
	tenures int
	// reply is the answer to the request with this ticket.
	ticket protocol.Nonce
	reply  []byte
}

var errInterrupted = errors.New("the command is interrupted")

// operate gives a group an operator, if it has none. That restarts the replicas.
func (g *Group) operate() *operator {
	if g.operator != nil {
		return g.operator
	}
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), bytes.Repeat([]byte{1}, 32))
	if err != nil {
		panic(err)
	}
	g.reconfigure(func(n *node) { n.config.OldDisks = protocol.DefaultOldDisks(protocol.MaxSeats) }) // as the server does
	founding := &manifest.Manifest{Founders: len(g.nodes)}
	for _, n := range g.nodes {
		founding.Members, n.manifest = append(founding.Members, manifest.Member{Seat: n.seat}), founding
	}
	g.operator = &operator{group: g, authority: manifest.Authority{Key: key}, signed: []*manifest.Manifest{founding}}
	return g.operator
}

func (o *operator) latest() *manifest.Manifest { return o.signed[len(o.signed)-1] }

// membersOf returns the membership of a ballot's manifest.
func (g *Group) membersOf(b protocol.Ballot) protocol.Membership {
	if o := g.operator; o != nil {
		return o.signed[min(int(b.Manifest), len(o.signed)-1)].Membership()
	}
	return protocol.Founding(len(g.nodes))
}

// members returns the membership of the latest manifest that has been signed.
func (g *Group) members() protocol.Membership {
	return g.membersOf(protocol.Ballot{Manifest: protocol.MaxManifests})
}

// newcomer installs a machine for a seat, which is free or the next. It keeps any disks that the last holder has left.
func (o *operator) newcomer(seat protocol.Seat) *manifest.Member {
	g := o.group
	if int(seat) == len(g.nodes) {
		g.nodes = append(g.nodes, newNode(g, seat, o.signed[0].Founders))
		g.nodes[seat].config.OldDisks = g.nodes[0].config.OldDisks
	}
	n := g.nodes[seat]
	n.kill()
	o.tenures++
	n.tenure, g.checker.away = manifest.Tenure(fmt.Sprint(o.tenures)), g.checker.away.Without(seat)
	n.install(o.latest())
	return &manifest.Member{Seat: seat, Tenure: n.tenure}
}

// run is one run of a command, from a copy of the authority that has one of the manifests.
func (o *operator) run(goal change.Goal, from *manifest.Manifest, limit time.Duration) error {
	o.deadline, o.kept = o.group.now+limit, from
	command := change.Change{Group: o, Authority: o.authority, Latest: from}
	if err := command.Survey(); err != nil {
		return err
	}
	return command.Reach(goal)
}

// pass lets a call take its time, and reports whether the command is still running.
func (o *operator) pass(d time.Duration) bool {
	if o.onStep != nil {
		o.onStep()
	}
	o.group.Run(d)
	return o.group.failure == nil && o.group.now < o.deadline
}

// Tell implements [change.Group].
func (o *operator) Tell(m *manifest.Manifest, to []manifest.Member) [protocol.MaxSeats]*change.Report {
	o.onSigned(m)
	return o.tellEach(to, m, nil)
}

// Pledge implements [change.Group].
func (o *operator) Pledge(proposal []byte, to []manifest.Member) [protocol.MaxSeats]*change.Report {
	return o.tellEach(to, o.signed[0], proposal)
}

func (o *operator) tellEach(to []manifest.Member, m *manifest.Manifest, proposal []byte) (reports [protocol.MaxSeats]*change.Report) {
	g := o.group
	for _, member := range to {
		if n := g.nodes[member.Seat]; o.pass(g.network.latency) && n.running() && n.tenure == member.Tenure && !g.checker.away.Has(n.seat) {
			n.adopt(m)
			n.pledge = n.manifest.FirstProposal(&o.authority.Key.PublicKey, n.pledge, proposal)
			view := n.view()
			admitted := view.State == consensus.StateServing || view.State == consensus.StateStandby
			reports[n.seat] = &change.Report{
				Manifest: n.manifest.Public(), Lasting: true, Ready: admitted && view.Members == n.manifest.Membership(), Pledge: n.pledge,
			}
		}
	}
	return reports
}

// Record implements [change.Group].
func (o *operator) Record(through manifest.Member, version, proposal []byte) (change.Record, error) {
	g := o.group
	if !o.pass(g.network.latency) {
		return change.Record{}, errInterrupted
	}
	request := pb.WrapRequest(&pb.Request{Op: &pb.Request_NextManifest{NextManifest: &pb.NextManifestRequest{Seen: version, Replacement: proposal}}})
	o.ticket, o.reply = protocol.Nonce(g.random.Uint64()|1), nil
	g.nodes[through.Seat].deliver(replica.Consensus, protocol.Submit{Ticket: o.ticket, ReadOnly: proposal == nil, Data: kvapi.AppendRequest(nil, request)})
	g.RunUntil(500*time.Millisecond, func() bool { return o.reply != nil })
	response, err := pb.UnwrapResponse(o.reply, request)
	if err == nil {
		err = response.Err()
	}
	return change.RecordIn(response), err
}

func (o *operator) onAnswer(answer *protocol.Answer) {
	if o != nil && answer.Ticket == o.ticket && len(answer.Replies) == 1 {
		o.reply = bytes.Clone(answer.Replies[0])
	}
}

// Keep implements [change.Group].
func (o *operator) Keep(m *manifest.Manifest) error {
	o.kept = m
	return nil
}

// onSigned checks a manifest that is about to leave the authority.
func (o *operator) onSigned(m *manifest.Manifest) {
	switch {
	case m.Follows(o.latest()):
		o.group.tell("run", "the authority signs manifest %v", m.Membership())
		o.signed = append(o.signed, m)
	case m.Number() < len(o.signed) && m.Compare(o.signed[m.Number()]) == 0:
	case o.forgotten == nil || m.Compare(o.forgotten) != 0:
		o.group.fail("the authority signs a second manifest %v", m.Membership())
	}
}

// Wait implements [change.Group].
func (o *operator) Wait(reason string) error {
	if !o.pass(100 * time.Millisecond) {
		return fmt.Errorf("%w as it waits for %s", errInterrupted, reason)
	}
	return nil
}

func (n *node) listed() bool { return n.manifest == nil || n.manifest.Lists(n.seat, n.tenure) }

// install gives a machine a manifest, whatever it had, and no pledge.
func (n *node) install(m *manifest.Manifest) {
	n.manifest, n.signer, n.pledge = m, m.Signer(secret, n.seat), nil
}

func (n *node) adopt(m *manifest.Manifest) {
	if m.Compare(n.manifest) <= 0 {
		return
	}
	wasListed := n.listed()
	if n.install(m); !n.listed() {
		n.kill()
	} else if !wasListed {
		n.restart()
	}
}

// passManifestOn offers a replica's manifest to one other machine, if their link works both ways.
func (n *node) passManifestOn() {
	if g := n.group; g.operator != nil && n.running() {
		to := g.anyNode()
		cut := g.network.cut[n.seat].Has(to.seat) || g.network.cut[to.seat].Has(n.seat)
		if standsAside := !to.listed() && !g.checker.away.Has(to.seat); !cut && (to.running() || standsAside) {
			to.adopt(n.manifest)
		}
	}
}

// dismiss turns off the machines that are no members.
func (o *operator) dismiss() {
	for _, n := range o.group.nodes {
		if !o.latest().Lists(n.seat, n.tenure) {
			o.group.checker.away = o.group.checker.away.With(n.seat)
			n.adopt(o.latest())
		}
	}
}
