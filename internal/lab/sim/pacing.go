package sim

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/replica/pace"
)

// pacing is what the server keeps for package pace. It is part of the process, and is scrambled with it.
type pacing struct {
	pacer   pace.Pacer
	overdue pace.Overdue
	reading pace.Reading
	latency time.Duration
}

// turn is one turn of the consensus actor, and its [pace.Host]. The mailbox stands in
// for the batcher's queues: requests stay there until the pacer takes them.
type turn struct {
	node    *node
	process *process
	post    func(any)
	view    consensus.View
}

func is[T any](mail any) bool {
	_, ok := mail.(T)
	return ok
}

// paceNode runs the consensus actor as the server does.
func (n *node) paceNode(mail []any, post func(any)) {
	p, g := n.process, n.group
	mail = slices.DeleteFunc(mail, func(item any) bool {
		if is[protocol.Submit](item) {
			p.mailboxes[replica.Consensus] = append(p.mailboxes[replica.Consensus], item)
		}
		return is[protocol.Submit](item)
	})
	t := &turn{node: n, process: p, post: post, view: p.replica.View()}
	if alarm := p.pacer.Turn(t, mail, g.now); alarm > 0 && g.now+alarm != n.alarm {
		n.alarm = g.now + alarm
		g.schedule(alarm, n.ring)
	}
}

// onAlarm gives the consensus actor a turn, unless the alarm has been set anew.
func (n *node) onAlarm() {
	if n.alarm == n.group.now && n.up() {
		n.wake(replica.Consensus)
	}
}

func (t *turn) Latest() *consensus.View { return &t.view }
func (t *turn) Latency() time.Duration  { return t.process.latency }

func (t *turn) Cut(mail []any) (_ []any, more bool) {
	box := &t.process.mailboxes[replica.Consensus]
	*box = slices.DeleteFunc(*box, func(item any) bool {
		if is[protocol.Submit](item) {
			mail = append(mail, item)
		}
		return is[protocol.Submit](item)
	})
	return mail, false
}

func (t *turn) Step(mail []any) (spoke bool) {
	g, p := t.node.group, t.process
	p.replica.Handle(replica.Consensus, mail, func(mail any) {
		send, sends := mail.(protocol.Send)
		asks := is[*protocol.Fetch](send.Message) || is[*protocol.FetchPart](send.Message)
		if !asks || p.overdue.WorthAsking(send.Message, g.network.arriving, &t.view, g.now) {
			spoke = spoke || sends
			t.post(mail)
		}
	})
	t.view = p.replica.View()
	return spoke
}

// paceMachine runs the state machine as the server does. On a machine that is slowed, each
// read seems to use up the reads' turn, so that entries overtake those behind it.
func (n *node) paceMachine(mail []any, post func(any)) {
	p, uptime := n.process, n.group.now
	machine := pace.Machine{
		Handle: func(mail []any) { p.replica.Handle(replica.StateMachine, mail, post) },
		Uptime: func() time.Duration {
			if n.group.now < n.toil.slowed {
				uptime += protocol.TickInterval
			}
			return uptime
		},
	}
	if more := p.reading.Handle(mail, machine); more {
		n.wake(replica.StateMachine)
	}
}
