package sim

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// keep stores the latest landmark once the disk has had its time, as the server's goroutine does.
func (n *node) keep(mail protocol.Keep) {
	p := n.process
	waiting := p.unkept != nil
	if p.unkept = &mail; waiting {
		return
	}
	n.group.after(n.diskDelay+n.keysDelay, func() {
		latest := p.unkept
		if p.unkept = nil; latest == nil || n.process != p {
			return
		}
		p.replica.Keep(*latest, func(mail any) {
			if !n.keys.PowerIsOff() {
				n.post(mail)
			}
		})
		if n.keys.PowerIsOff() {
			n.group.tell(n, "loses power as it keeps a landmark")
			n.cutPower()
			n.group.after(n.group.between(0, time.Second), n.restart)
		}
	})
}

// forgeLandmark restarts a replica with a landmark that lies ahead of its own, and that everybody has signed.
func (s *storm) forgeLandmark(n *node, by shift) {
	if !n.up() || n.scrambled {
		return
	}
	e := find[protocol.Mark](n.replica).Head
	e.Certificate.Ballot.Era += by.era
	e.Epoch = e.Certificate.Ballot.Epoch()
	e.Lineage = protocol.Lineage{Epoch: e.Epoch, Ballot: e.Certificate.Ballot, Position: e.Position / 2, Empty: s.chance(0.5)}
	s.certify(&e)
	seal := protocol.Seal{AppliedState: protocol.AppliedState{Point: e.Point(), Epoch: e.Epoch, Index: by.position}}
	s.seal(&seal)
	n.replica.Keep(protocol.Keep{Landmark: new(protocol.Landmark).Next(&e, &seal)}, func(any) {})
	n.kill()
	s.later(n.restart)
}

// keysFaults are what can happen to the directory beside the keys. Like mishaps, they may hit any number of replicas.
var keysFaults = []func(*storm, *node){
	func(_ *storm, n *node) { n.keys.Restore(disk.NewMemory(0)) },
	func(s *storm, n *node) { s.corruptFile(n.keys) },
	func(s *storm, n *node) { n.keys.Restore(s.anyNode().keys.Clone()) },
	func(s *storm, n *node) { n.keys.CutPowerAt(1 + s.random.IntN(4)) },
	func(s *storm, n *node) {
		old := n.keys.Clone()
		s.later(func() { n.keys.Restore(old) })
	},
	func(s *storm, n *node) {
		n.keys.Restore(disk.NewMemory(0))
		n.keys.SetCapacity(1)
		s.later(func() { n.keys.SetCapacity(0) })
	},
	func(s *storm, n *node) {
		n.keysDelay = s.between(0, 3*time.Second)
		s.later(func() { n.keysDelay = 0 })
	},
}
