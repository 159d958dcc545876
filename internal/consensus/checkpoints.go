package consensus

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// checkpoints is what the node knows of the checkpoints on disk.
//
// Invariant: a checkpoint counts as held only while the checkpointer has been told to keep
// it. A report that is older than the last order may name a checkpoint that has been deleted.
// Restored: the order and the report are both sent again at each tick.
type checkpoints struct {
	CheckpointReport
	// reported is set once the checkpointer has said whether it holds the mark's anchor.
	reported bool
	// order identifies the last [RetainCheckpoints] (not the leader's order to save a checkpoint), and
	// listed has the roots in that instruction.
	order  Nonce
	listed []checksum.Hash
	// repairing is how long the log's anchor has been damaged.
	repairing ticks
	// fruitless is how long a save has made no progress.
	fruitless ticks
	target    fetchTarget
}

// holds reports whether a checkpoint is whole on disk. The empty state always is.
func (c *checkpoints) holds(checkpoint Checkpoint) bool {
	return checkpoint.Root == checksum.Hash{} || slices.Contains(c.Held, checkpoint.Root)
}

// holdsPartOf reports whether anything of a checkpoint can be found on disk.
func (c *checkpoints) holdsPartOf(checkpoint Checkpoint) bool {
	return c.holds(checkpoint) || slices.Contains(c.Remains, checkpoint.Root)
}

// stuck reports whether a checkpoint lacks blobs that some peers have said they lack too.
func (c *checkpoints) stuck(checkpoint Checkpoint) bool { return c.remains(checkpoint) != Stuck{} }

// remains returns the checkpointer's report on a checkpoint that is stuck.
func (c *checkpoints) remains(checkpoint Checkpoint) Stuck {
	if i := slices.IndexFunc(c.Stuck, func(stuck Stuck) bool { return stuck.Root == checkpoint.Root }); i >= 0 {
		return c.Stuck[i]
	}
	return Stuck{}
}

func (c *checkpoints) holdOnly(roots []checksum.Hash) {
	c.Held = slices.DeleteFunc(slices.Clone(c.Held), func(root checksum.Hash) bool { return !slices.Contains(roots, root) })
}

// onRecovered forgets the reports from before the disk was read.
func (c *checkpoints) onRecovered() { *c = checkpoints{target: c.target} }

// onReport takes the checkpointer's report, and reports whether the held or the stuck checkpoints have changed.
func (c *checkpoints) onReport(report CheckpointReport) (changed bool) {
	before := c.Held
	sameStuck := slices.EqualFunc(c.Stuck, report.Stuck, func(a, b Stuck) bool { return a.Root == b.Root })
	if !c.Busy || report.Progress != c.Progress {
		c.fruitless = 0
	}
	c.CheckpointReport = report
	if c.order != 0 {
		c.holdOnly(c.listed)
		if report.Order != c.order {
			c.holdOnly(before)
		}
	}
	return !slices.Equal(c.Held, before) || !sameStuck
}

func (c *checkpoints) tick() { c.fruitless.up() }

// saveStalled reports whether a save is not merely slow: the disk is full, fails or hangs.
func (c *checkpoints) saveStalled() bool { return c.Busy && c.fruitless > saveTimeout }

// learnOfAnchor reports whether the last report says if the mark's anchor is on disk. If it does not,
// the checkpointer is asked to search, since by itself it looks only at the newest checkpoints.
// If there are strays, the checkpointer first takes them into its care.
func (c *checkpoints) learnOfAnchor(env *environment, mark *Mark, strays []checksum.Hash) bool {
	find := FindCheckpoint{Root: mark.Anchor.Root, Strays: strays}
	if find.Root == (checksum.Hash{}) && len(strays) > 0 {
		find.Root = strays[0]
	}
	c.reported = c.holds(mark.Anchor) && len(strays) == 0 || c.Sought == find.Root
	if !c.reported {
		env.emit(find)
	}
	return c.reported
}

// tickRepair times the repair of the log's anchor, and reports whether the anchor needs one.
func (c *checkpoints) tickRepair(env *environment, anchor Checkpoint) (damaged bool) {
	if c.holds(anchor) {
		c.repairing = 0
		return false
	}
	c.repairing.up()
	if c.repairing == 1 {
		env.notify(NoticeAnchorDamaged, "the checkpoint at position %d", anchor.Position)
	}
	return true
}

// retain tells the checkpointer which checkpoints to keep, which to fetch, and which to salvage.
// keep begins with the log's anchor. current is the log's tip if this replica has caught up, or else nil.
func (c *checkpoints) retain(env *environment, working Seats, keep, want []Checkpoint, salvage checksum.Hash, current *Entry, sealed sealedLoad) {
	order := RetainCheckpoints{Keep: roots(keep), Want: roots(want), Present: working.Without(env.self()), Salvage: salvage}
	order.LoadID, order.Sealed = sealed.load, sealed.through
	if current != nil {
		order.Epoch, order.LastLossy = current.Epoch, max(current.Lineage.Epoch, current.Lineage.Short)
		order.Anchor, order.Base = keep[0].Root, current.Base.Root
	}
	if listed := slices.Concat(order.Keep, order.Want); !slices.Equal(listed, c.listed) || c.order == 0 {
		c.order, c.listed = env.nonce(), listed
		c.holdOnly(listed)
	}
	order.Order = c.order
	env.emit(order)
}

func roots(list []Checkpoint) (roots []checksum.Hash) {
	for _, checkpoint := range list {
		roots = append(roots, checkpoint.Root)
	}
	return roots
}

// fetchTarget is the checkpoint that a replica is fetching while newer checkpoints keep appearing.
// On a link that is slower than the state changes, the replica would start on each and finish
// none. So it settles on one checkpoint, which its peers keep for as long as it asks, and
// meanwhile collects the log that follows.
//
// Invariant: none is needed. The newest checkpoint is wanted as well, and is
// fetched whenever the chosen checkpoint needs nothing that can be had.
// Restored: the choice is given up when peers refuse its blobs or its log, none sends its blobs, or it is too old.
type fetchTarget struct {
	chosen, newest Checkpoint
	// passed is how many checkpoints have been the newest.
	passed uint8
}

const (
	// A replica on a fast link is done before it has seen passedToSettle checkpoints. Until
	// then it follows the newest, which leaves less to replay.
	passedToSettle = 3
	// Each passed checkpoint stands for a twentieth of the state in log, which the disk must hold.
	passedToGiveUp = 32
)

// chooseTargets returns the checkpoints to fetch, in order, given those that the log wants.
func (c *checkpoints) chooseTargets(wants []Checkpoint, logRefused bool) []Checkpoint {
	t := &c.target
	if len(wants) == 0 {
		*t = fetchTarget{}
		return nil
	}
	if t.newest != wants[0] {
		t.newest, t.passed = wants[0], t.passed%passedToGiveUp+1
	}
	unusable := logRefused || c.stuck(t.chosen) || slices.Contains(c.Ignored, t.chosen.Root) || t.chosen == Checkpoint{}
	if t.passed < passedToSettle || unusable {
		t.chosen = t.newest
	}
	if t.chosen == t.newest {
		return wants
	}
	return append([]Checkpoint{t.chosen}, wants...)
}

// firstNeeded returns the first position that is needed of the log that ends in an entry.
func (t *fetchTarget) firstNeeded(e *Entry) uint64 {
	if t.passed >= passedToSettle-1 {
		return min(t.chosen.Position, e.Base.Position) + 1
	}
	return e.Base.Position + 1
}
