package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/shelf"
	"github.com/keelhaul/keelhaul/internal/store"
	"github.com/keelhaul/keelhaul/internal/sum"
)

// keeper keeps the checkpoints. A store and its snapshots cannot be sent by mail
// that may be dropped, so the machine takes its lock to load.
type keeper struct {
	// unsaved is where the machine leaves a snapshot. Every replica makes one at the
	// same position, so if it waited for the lock then all requests would.
	unsaved handover

	mu     sync.Mutex
	config *Config
	shelf  *shelf.Shelf
	order  core.Shelve
	// salvaged is what came of salvaging the root that order names, and since
	// counts the ticks from then.
	salvaged sum.Hash
	since    uint8
	// loaded is set once the machine has asked for a state.
	loaded bool
}

type handover struct {
	mu       sync.Mutex
	snapshot *store.Snapshot
}

func (h *handover) swap(next *store.Snapshot) (old *store.Snapshot) {
	h.mu.Lock()
	defer h.mu.Unlock()
	old, h.snapshot = h.snapshot, next
	return old
}

func (k *keeper) handle(mail any, post func(any)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.shelf != nil && k.shelf.Err() != nil {
		post(Trouble{k.shelf.Err()})
		k.close()
	}
	if k.shelf == nil {
		options := k.config.Shelf
		options.Nonce = k.config.Random()
		if !k.loaded {
			options.Stash = new(k.config.Store)
		}
		var err error
		if k.shelf, err = shelf.Open(k.config.Checkpoints, options); err != nil {
			post(Trouble{fmt.Errorf("checkpoints: %w", err)})
			return
		}
	}
	k.shelf.Save(k.unsaved.swap(nil))
	switch mail := mail.(type) {
	case Tick:
		k.shelf.Tick(uint16(k.order.Present))
		k.salvage()
		k.report(sum.Hash{}, post)
	case core.Shelve:
		if mail.Salvage != k.order.Salvage {
			k.salvaged = sum.Hash{}
		}
		changed := mail.Order != k.order.Order
		k.order = mail
		// What is only wanted is kept too, or the shelf would forget it between the two calls.
		k.shelf.Keep(roots(slices.Concat(mail.Keep, mail.Want)))
		k.shelf.Want(roots(mail.Want))
		if changed {
			k.report(sum.Hash{}, post)
		}
	case core.Seek:
		k.shelf.Seek(mail.Root)
		k.report(mail.Root, post)
	case PiecesReceived:
		k.shelf.Receive(int(mail.From), mail.Data)
	}
	k.send(post)
}

// roots leaves out the empty state, which the core names by zero.
func roots(hashes []sum.Hash) []sum.Hash {
	return slices.DeleteFunc(slices.Clone(hashes), func(h sum.Hash) bool { return h == sum.Hash{} })
}

func (k *keeper) salvage() {
	if k.order.Salvage == (sum.Hash{}) {
		return
	}
	// The count wraps, so an attempt that came to nothing is made again.
	if k.since++; k.salvaged == (sum.Hash{}) || k.since == 0 {
		k.salvaged, _ = k.shelf.Salvage(k.order.Salvage) // on failure there is more to fetch first
	}
}

func (k *keeper) report(sought sum.Hash, post func(any)) {
	report := k.shelf.Report()
	if k.shelf.Err() != nil {
		return // its word that nothing is held would pass for the loss of every checkpoint
	}
	shelved := core.Shelved{Order: k.order.Order, Held: slices.Clone(report.Held), Busy: report.Saving != sum.Hash{}, LastSave: uint64(report.LastSave), Sought: sought}
	for _, lack := range report.Lacking {
		if lack.Stuck {
			stuck := core.Stuck{Root: lack.Root, Refused: core.Seats(lack.Refused), Partial: lack.Surviving > 0}
			if lack.Root == k.order.Salvage {
				stuck.Salvaged = k.salvaged
			}
			shelved.Stuck = append(shelved.Stuck, stuck)
		}
	}
	post(shelved)
	if report.WriteErr != nil {
		post(Trouble{fmt.Errorf("checkpoints: %w", report.WriteErr)})
	}
}

func (k *keeper) send(post func(any)) {
	for _, message := range k.shelf.Messages() {
		post(Pieces{core.Seat(message.To), message.Data})
	}
}

func (k *keeper) work(post func(any)) (w Work) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.shelf == nil {
		return w
	}
	w.Written, w.More = k.shelf.Step()
	w.Unsaved, w.Pressed = k.shelf.Unsaved()
	k.send(post)
	if len(k.order.Want) > 0 || k.order.Salvage != (sum.Hash{}) {
		w.Written = 0 // a repair is not to be paced
	}
	return w
}

// offer leaves a snapshot to be saved, or nil, in place of any that is still waiting.
func (k *keeper) offer(snapshot *store.Snapshot) {
	if old := k.unsaved.swap(snapshot); old != nil {
		old.Close()
	}
}

func (k *keeper) abandon() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.shelf == nil {
		return
	}
	if _, costly := k.shelf.Unsaved(); costly {
		k.shelf.AbandonSave()
	}
}

// forget returns once nothing is reading the machine's store.
func (k *keeper) forget() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.offer(nil); k.shelf != nil {
		k.shelf.AbandonSave()
	}
}

var errNoShelf = errors.New("the checkpoints cannot be read")

// load consumes the old store. What it returns on failure is good only as the
// old store of the next try.
func (k *keeper) load(root sum.Hash, old *store.Store) (*store.Store, error) {
	k.mu.Lock()
	opened := k.shelf
	k.loaded = true
	k.offer(nil)
	k.mu.Unlock()
	if opened == nil {
		return old, errNoShelf
	}
	return opened.Load(cmp.Or(root, store.EmptyRoot()), old, k.config.Store, &k.mu, k.config.Loading)
}

func (k *keeper) close() {
	if k.shelf != nil {
		k.shelf.Close()
		k.shelf = nil
	}
}
