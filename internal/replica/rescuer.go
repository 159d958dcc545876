package replica

import (
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// NoticeUnreadable reports that something which could not be read has been moved aside.
const NoticeUnreadable protocol.NoticeKind = "unreadable"

const (
	// patience is how long a file that cannot be read is waited for.
	patience = 10 * time.Second
	// LinkPatience is the same for a link, whose volume may only be late.
	LinkPatience = 20 * time.Second
	// rescuePause is the time between two looks at such a file, in ticks.
	rescuePause = uint8(time.Second / protocol.TickInterval)
)

// rescuer decides when an actor gives up a file that it cannot read. Until then the actor reports
// nothing of that file and keeps trying it, so the file is neither overwritten nor counted as lost:
// the error may pass, and may have struck every replica at once.
//
//	what cannot be read   while a majority serves without this replica   otherwise
//	some blocks           is given up at once                            after the patience
//	a whole file          after the patience                             after Config.GiveUpAfter, if set
//	what a link leads to  after the LinkPatience                         never
//
// Only peers with all their data and no such errors count towards that majority. The
// checkpointer needs no majority: after the patience it goes on without the file, keeps trying it, and fetches
// what it lacks. It gives the file up once all its checkpoints are whole without it. The log writer needs a
// majority, but not one that serves, if the mark shows that they have stored as much as this replica. It also gives
// up its log if a majority is blank: the reset will not wait for the log, and can then at least keep the checkpoint.
//
// A directory that only takes no new file needs no majority either, since nothing in it is given up.
//
// Even then the file is only renamed. No value here can do harm, since [disk.Rescue] reads the
// file again, and leaves it alone if it can.
type rescuer struct {
	name   []byte // of the file, if there is one
	waited time.Duration
	pause  uint8
	recent uint8 // ticks for which the last error counts as going on
	// waiting tells the node's goroutine that such errors are going on, and spared is its answer: whether
	// a majority serves without this replica.
	waiting, spared atomic.Bool
	// failing is set until suspect has run out, a patience after the last error or move. By then the node
	// knows what it lacks, and tells its peers so itself.
	failing atomic.Bool
	suspect time.Duration
	// replaced is set while nothing in the file is needed: all of it is in other files, or on a majority of disks, or a reset goes on without it.
	replaced atomic.Bool
}

// note takes an error of the actor's disk.
func (r *rescuer) note(err error) {
	if name, ok := disk.Unreadable(err); ok {
		r.name, r.recent = []byte(name), rescuePause
	}
}

// tick reports whether a file was moved aside, after which the actor must read its directory again.
func (r *rescuer) tick(config *Config, post func(any), directories ...disk.Dir) (moved bool) {
	r.recent = max(min(r.recent, rescuePause), 1) - 1
	r.waiting.Store(r.recent > 0)
	r.suspect = max(min(r.suspect, patience), protocol.TickInterval) - protocol.TickInterval
	if len(r.name) > 0 {
		r.waited, r.suspect = max(r.waited, 0)+protocol.TickInterval, patience
	}
	r.failing.Store(r.suspect > 0)
	if r.pause = min(r.pause, rescuePause); r.pause > 0 {
		r.pause--
		return false
	}
	if len(r.name) == 0 {
		r.waited = 0
		return false
	}
	scope, patient := disk.Blocks, r.waited < patience
	if !patient && (r.spared.Load() || r.replaced.Load() || config.GiveUpAfter > 0 && r.waited > config.GiveUpAfter) {
		scope = disk.Directories
	}
	if r.pause = rescuePause; patient && !r.spared.Load() {
		return false
	}
	isMark := string(r.name) == config.MarkName
	if isMark {
		directories, scope = []disk.Dir{config.Marks}, min(scope, disk.Files) // its directory is not the replica's own
	}
	for _, directory := range directories {
		aside, err := disk.Rescue(directory, string(r.name), scope)
		if aside == "" && !patient && !isMark {
			if old := disk.Relocate(directory, scope); old != "" {
				aside, err = old, nil
			}
		}
		if err != nil && r.waited >= LinkPatience && r.spared.Load() {
			if link, _ := disk.RescueLink(directory, string(r.name), !isMark); link != "" {
				aside, err = link, nil
			}
		}
		if err != nil {
			return moved
		}
		if aside != "" {
			post(protocol.Notice{Kind: NoticeUnreadable, Detail: aside})
			moved, r.pause = true, 2 // the next such file need not wait
		}
	}
	r.name = nil
	return moved
}

// resetWait follows the wait of a blank majority for a replica that cannot read its log. That wait begins when
// they appear, however long the errors have gone on, and goes on if the replica is cut off from them for a moment.
type resetWait struct {
	// lasted is the time since they appeared, and left is for how long they are remembered.
	lasted, left time.Duration
}

// tick reports whether they are present, and about to go on without the log. It takes [consensus.View.ResetWaits].
func (w *resetWait) tick(waits time.Duration) bool {
	const toStart = 5 * time.Second // without the log
	present := waits > 0
	if w.left = max(min(w.left, patience), protocol.TickInterval) - protocol.TickInterval; present {
		w.left = patience
	}
	if w.lasted = max(w.lasted, 0) + protocol.TickInterval; w.left == 0 {
		w.lasted = 0
	}
	return present && w.lasted >= waits-toStart
}
