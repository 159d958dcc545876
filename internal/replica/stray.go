package replica

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/slotmap"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// strayPrefix and up to maxStrays roots are the name of a file in Config.Superseded. It is empty, or holds the label of a savepoint among them.
const strayPrefix, maxStrays = "stray-", 3

// stray is the checkpoints, whole or not, that the replica found after it had lost some of its log or its mark. Only the
// state itself says which epoch it is of, and to find that row can take as long as a load. So a file keeps
// them while the replica catches up and serves. Then each becomes a history, or the file is deleted.
//
// Invariant: roots are those that the file names, unless the file could not be made.
// Restored: it is read from the directory with each order.
type stray struct {
	roots []checksum.Hash // newest first
	// label is that of the one that was a savepoint, if any.
	label []byte
	// unfiled is set until the file has been made. A disk that takes no file must not keep the replica out.
	unfiled bool
	// search is of the oldest root but for so many that are searched, and have lost the row.
	search   *merkle.Search
	searched uint8
}

func (s *stray) fileName() string {
	name := strayPrefix
	for _, root := range s.roots {
		name += hex.EncodeToString(root[:])
	}
	return name
}

// look finds the file among the names in the directory.
func (s *stray) look(directory disk.Dir, names []string) {
	var filed stray
	for _, name := range names {
		if text, ok := strings.CutPrefix(name, strayPrefix); ok {
			var found stray
			rest, _ := hex.DecodeString(text) // a name that does not parse fails the comparison below
			for size := len(checksum.Hash{}); len(rest) >= size && len(found.roots) < maxStrays; rest = rest[size:] {
				found.roots = append(found.roots, checksum.Hash(rest))
			}
			if len(found.roots) > 0 && found.fileName() == name {
				filed = found
			}
		}
	}
	if !slices.Equal(filed.roots, s.roots) && (!s.unfiled || len(filed.roots) > 0) {
		*s = filed
		s.readLabel(directory)
	}
}

func (s *stray) readLabel(directory disk.Dir) {
	if file, err := directory.Open(s.fileName()); err == nil {
		defer file.Close()
		s.label, _ = io.ReadAll(io.NewSectionReader(file, 0, disk.Block)) // it has a checksum
	}
}

// stranded returns the state of the stray that was a savepoint, or zero.
func (s *stray) stranded() (state protocol.AppliedState) {
	for _, root := range s.roots {
		state = cmp.Or(state, stateOf(slotmap.Summary{Root: root, Label: s.label}))
	}
	return state
}

func (k *checkpointer) isSetAside(root checksum.Hash) bool {
	return slices.Contains(k.superseded, root)
}

// adoptStray keeps checkpoints that nothing names. Those from an earlier start go first, since the replica has not caught up since.
func (k *checkpointer) adoptStray(roots []checksum.Hash, post func(any)) {
	if len(k.stray.roots) == 0 && len(roots) > 0 {
		k.stray = stray{roots: slices.Clone(roots[:min(len(roots), maxStrays)]), unfiled: true}
		if slices.Contains(k.stray.roots, k.savepoint().Root) {
			k.promoteSavepoint()
		}
		k.stray.unfiled = !k.makeFile(k.stray.fileName(), k.stray.label, post)
	}
}

// promoteSavepoint makes a checkpoint of it. If that is whole, it takes the place of the one from which it came.
func (k *checkpointer) promoteSavepoint() {
	s, promoted := &k.stray, k.checkpoints.Promote(k.config.Checkpoints)
	if s.label = promoted.Label; promoted.Base != promoted.Root && k.holds(promoted.Root) {
		s.roots = slices.DeleteFunc(s.roots, func(root checksum.Hash) bool { return root == promoted.Base })
	}
}

// isCoveredSavepoint reports whether a stray was a savepoint to which the log of a history leads, from a checkpoint that is no worse.
func (k *checkpointer) isCoveredSavepoint(root checksum.Hash) bool {
	state := k.stray.stranded()
	if root != state.Root {
		return false
	}
	histories, _ := historiesLeadingTo(k.config, state) // after an error it is set aside
	return k.holdsAny(histories) || len(histories) > 0 && !k.holds(root)
}

func (k *checkpointer) makeFile(name string, content []byte, post func(any)) (made bool) {
	file, err := k.config.Superseded.Create(name)
	if err == nil {
		if len(content) > 0 {
			_, err = file.WriteAt(content, 0)
			err = errors.Join(err, file.Sync())
		}
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		post(Trouble{fmt.Errorf("keeping a checkpoint that has no log: %w", err)})
	}
	return err == nil
}

// judgeStray sets the stray checkpoints aside if a lossy epoch has superseded them, and else lets them go. What fails is tried again.
func (k *checkpointer) judgeStray(post func(any)) {
	s, order := &k.stray, &k.order
	if len(s.roots) == 0 || order.Epoch == 0 {
		return
	}
	keptAnyway := func(root checksum.Hash) bool { return root == order.Anchor || root == order.Base || k.isSetAside(root) }
	if atRisk := slices.DeleteFunc(slices.Clone(s.roots), keptAnyway); order.LastLossy != 0 && len(atRisk) > 0 {
		epoch, known := k.strayEpoch()
		if !known {
			return
		}
		atRisk = slices.DeleteFunc(atRisk, k.isCoveredSavepoint)
		// A majority that has lost every counter opens a lower epoch if its clocks are behind.
		if superseded := epoch < order.LastLossy || epoch > order.Epoch; superseded && !k.setStrayAside(atRisk, epoch, post) {
			return
		}
	}
	if s.unfiled || k.config.Superseded.Remove(s.fileName()) == nil {
		*s = stray{}
	}
}

// strayEpoch does a tick's share of the search for the epoch of the oldest stray that still names one.
// If none does, they count as of the first epoch, which any loss supersedes.
func (k *checkpointer) strayEpoch() (epoch uint64, known bool) {
	s := &k.stray
	next := max(len(s.roots)-1-int(s.searched), 0)
	if s.search == nil {
		s.search = merkle.NewSearch(s.roots[next], kv.EpochKey())
	}
	row, done := k.checkpoints.Search(s.search)
	if !done {
		return 0, false
	}
	if s.search = nil; row == nil && next > 0 {
		s.searched++
		return 0, false
	}
	s.searched = 0
	return kv.EpochIn(row), true
}

func (k *checkpointer) setStrayAside(roots []checksum.Hash, epoch uint64, post func(any)) (done bool) {
	for _, root := range roots {
		name := History{Epoch: epoch, root: root}.fileName()
		if !k.makeFile(name, nil, post) {
			return false
		}
		k.superseded = append(k.superseded, root)
		post(protocol.Notice{Kind: NoticeSetAside, Detail: name})
	}
	return true
}
