package replica

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// strayPrefix and a root are the name of an empty file in Config.Superseded.
const strayPrefix = "stray-"

// stray is a whole checkpoint that the replica found after it had lost its log and its mark. Only the
// state itself says which epoch it is of, and to find that row can take as long as a load. So a file keeps
// the checkpoint while the replica catches up and serves. Then the file becomes a history, or is deleted.
//
// Invariant: root is the one that the file names, unless the file could not be made.
// Restored: it is read from the directory with each order.
type stray struct {
	root checksum.Hash
	// unfiled is set until the file has been made. A disk that takes no file must not keep the replica out.
	unfiled bool
	search  *merkle.Search
}

func (s *stray) fileName() string { return strayPrefix + hex.EncodeToString(s.root[:]) }

// look finds the file among the names in the directory.
func (s *stray) look(names []string) {
	var filed stray
	for _, name := range names {
		if text, ok := strings.CutPrefix(name, strayPrefix); ok {
			var found stray
			root, _ := hex.DecodeString(text) // a name that does not parse fails the comparison below
			if copy(found.root[:], root); found.fileName() == name {
				filed = found
			}
		}
	}
	if filed.root != s.root && (!s.unfiled || filed.root != checksum.Hash{}) {
		*s = filed
	}
}

// adoptStray keeps a checkpoint that nothing names. One from an earlier start goes first, since the replica has not caught up since.
func (k *checkpointer) adoptStray(root checksum.Hash, post func(any)) {
	if k.stray.root == (checksum.Hash{}) && !slices.Contains(k.superseded, root) {
		k.stray = stray{root: root, unfiled: true}
		k.fileStray(post)
	}
}

func (k *checkpointer) fileStray(post func(any)) {
	file, err := k.config.Superseded.Create(k.stray.fileName())
	if err == nil {
		err = file.Close()
	}
	if k.stray.unfiled = err != nil; err != nil {
		post(Trouble{fmt.Errorf("keeping a checkpoint that has no log: %w", err)})
	}
}

// judgeStray sets the stray checkpoint aside if a lossy epoch has superseded it, and else lets it go. What fails is tried again.
func (k *checkpointer) judgeStray(post func(any)) {
	s, order := &k.stray, &k.order
	if s.root == (checksum.Hash{}) || order.Epoch == 0 {
		return
	}
	if order.LastLossy != 0 && !slices.Contains(order.Keep, s.root) && !slices.Contains(k.superseded, s.root) {
		if s.search == nil {
			s.search = merkle.NewSearch(s.root, kv.EpochKey())
		}
		row, done := k.checkpoints.Search(s.search)
		if !done {
			return
		}
		s.search = nil
		// A majority that has lost every counter opens a lower epoch if its clocks are behind.
		if epoch := kv.EpochIn(row); epoch < order.LastLossy || epoch > order.Epoch {
			k.setStrayAside(History{Epoch: epoch, root: s.root}.fileName(), post)
			return
		}
	}
	if s.unfiled || k.config.Superseded.Remove(s.fileName()) == nil {
		*s = stray{}
	}
}

func (k *checkpointer) setStrayAside(name string, post func(any)) {
	if k.stray.unfiled {
		k.fileStray(post)
	}
	if k.config.Superseded.Rename(k.stray.fileName(), name) == nil {
		k.superseded, k.stray = append(k.superseded, k.stray.root), stray{}
		post(protocol.Notice{Kind: NoticeSetAside, Detail: name})
	}
}
