// Package replica puts the core together with its disk and its state machine.
//
// A replica is four actors, each the only owner of its state:
//
//	Core     the protocol                          package core
//	Scribe   the log and the mark                  package wal
//	Machine  the keys, in memory                   packages kv and store
//	Keeper   checkpoints, and their repair         package shelf
//
// An actor takes mail and returns mail, and has no clock or goroutine. The server
// gives each a goroutine, so that a slow disk delays no heartbeat; the simulator
// runs the same four in an order of its choosing. Mail may be dropped.
package replica

import (
	"fmt"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/shelf"
	"github.com/keelhaul/keelhaul/internal/store"
	"github.com/keelhaul/keelhaul/internal/wal"
)

// Config is what a replica is told at its start. It is beyond corruption.
type Config struct {
	Secret  []byte
	Binding [16]byte
	Seats   int
	Seat    core.Seat

	Log, Checkpoints, Marks disk.Dir
	MarkName                string
	// Superseded takes the records that a new epoch leaves behind, unless it is nil.
	Superseded disk.Dir

	Random      func() uint64
	GiveUpAfter time.Duration
	// Loading, if set, is called as long as the machine gets on with a checkpoint.
	Loading func()
	// Settings are what this replica votes for. The group's are in its state.
	Settings kv.Settings

	Core  core.Limits
	KV    kv.Limits
	Store store.Options
	WAL   wal.Options
	Shelf shelf.Options

	notary *core.Notary
}

// complete fills in what follows from the rest.
func (c *Config) complete() {
	c.KV.Seats, c.WAL.Secret, c.Shelf.Seat = c.Seats, c.Secret, int(c.Seat)
	c.notary = core.NewNotary(c.Secret, c.Seats, c.Seat)
	if c.Loading == nil {
		c.Loading = func() {}
	}
}

// Address is where mail goes: to an actor, or out of the replica.
type Address int

// The actors, and the two ways out.
const (
	Core Address = iota
	Scribe
	Machine
	Keeper
	// Network takes [core.Send] and [Pieces].
	Network
	// Front takes [core.Answer], [core.Failure], [core.Note] and [Trouble].
	Front

	// Actors is how many there are.
	Actors = Network
)

// Mail that is not the core's.
type (
	// Tick goes to every actor, each [core.TickInterval]. Elapsed is the time
	// since its last, by a monotonic clock.
	Tick struct {
		Clock   core.Time
		Elapsed time.Duration
	}

	// Pieces is a message from the keeper to another seat's.
	Pieces struct {
		To   core.Seat
		Data []byte
	}

	// PiecesReceived is one from another seat's keeper.
	PiecesReceived struct {
		From core.Seat
		Data []byte
	}

	// Trouble is an error of the disk, or damage that an actor mended by itself.
	Trouble struct{ Err error }
)

// AddressOf returns where a piece of mail goes.
func AddressOf(mail any) Address {
	switch mail.(type) {
	case core.Recover, core.Write, core.Supply, core.Check, unapplied:
		return Scribe
	case core.Load, core.Apply, core.Read, core.Save:
		return Machine
	case core.Shelve, core.Seek, PiecesReceived:
		return Keeper
	case core.Send, Pieces:
		return Network
	case core.Event:
		return Core
	}
	return Front
}

// Replica is the four actors. Different actors may run at the same time.
type Replica struct {
	core    *core.Replica
	scribe  scribe
	machine machine
	keeper  keeper
}

// New returns a replica that has not touched its disk yet.
func New(config *Config) *Replica {
	config.complete()
	return &Replica{
		core: core.New(core.Config{
			Notary: config.notary, Random: config.Random, GiveUpAfter: config.GiveUpAfter, Limits: config.Core,
		}),
		scribe:  scribe{config: config},
		machine: machine{config: config},
		keeper:  keeper{config: config},
	}
}

// Format writes the first mark of a seat in a new group.
func Format(config *Config) error {
	config.complete()
	s := scribe{config: config}
	defer s.close()
	if _, err := s.open(); err != nil {
		return err
	}
	mark := core.Found(config.Secret, config.Seats, config.Seat)
	return s.write(&core.Write{Records: []core.Record{{Entry: mark.Head}}, Mark: mark})
}

// Handle gives an actor its mail, and has it post what follows from each piece.
func (r *Replica) Handle(actor Address, mail []any, post func(any)) {
	switch actor {
	case Core:
		r.step(mail, post)
	case Scribe:
		r.scribe.handleAll(mail, post)
	case Machine:
		for _, piece := range mail {
			r.machine.handle(piece, &r.keeper, post)
		}
	case Keeper:
		for _, piece := range mail {
			r.keeper.handle(piece, post)
		}
	}
}

var outboxes = sync.Pool{New: func() any { return new([]core.Effect) }}

func (r *Replica) step(mail []any, post func(any)) {
	events := make([]core.Event, 0, 16)
	for _, piece := range mail {
		switch piece := piece.(type) {
		case Tick:
			events = append(events, core.Tick{Clock: piece.Clock})
		case core.Event:
			events = append(events, piece)
		}
	}
	effects := outboxes.Get().(*[]core.Effect)
	*effects = r.core.Step((*effects)[:0], events...)
	for _, effect := range *effects {
		post(effect)
	}
	clear(*effects)
	outboxes.Put(effects)
}

// Work is what came of a step of the keeper's. By this its owner can pace it.
type Work struct {
	// Written counts the bytes that were in no hurry, and Unsaved those that a
	// checkpoint still needs.
	Written, Unsaved int
	// Pressed is set if that checkpoint ties up too much memory to be dawdled over.
	Pressed bool
	More    bool
}

// Work has the keeper do a few milliseconds of saving or repair.
func (r *Replica) Work(post func(any)) Work { return r.keeper.work(post) }

// View belongs to the core, and may be called only where its mail is handled.
func (r *Replica) View() core.View { return r.core.View() }

// Settings spells out all that was configured. It belongs to the core too.
func (r *Replica) Settings() string {
	return fmt.Sprint(r.core.Settings(), r.scribe.config, r.machine.config == r.scribe.config, r.keeper.config == r.scribe.config)
}

// Close frees files and memory. No actor may be running.
func (r *Replica) Close() {
	r.scribe.close()
	r.keeper.close()
	if r.machine.store != nil {
		r.machine.store.Close()
	}
}
