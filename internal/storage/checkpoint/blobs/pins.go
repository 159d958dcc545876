package blobs

// Pins has a bit for each checkpoint that uses a blob. They are not counts, since a
// wrong count stays wrong, while a pin comes back with the next walk of its checkpoint.
type Pins uint32

// twice holds pins in two copies, since the cleaner may come before that walk. A pin counts if either has it.
type twice [2]Pins

func (t *twice) get() Pins        { return t[0] | t[1] }
func (t *twice) add(pins Pins)    { t[0], t[1] = t[0]|pins, t[1]|pins }
func (t *twice) remove(pins Pins) { t[0], t[1] = t[0]&^pins, t[1]&^pins }

// users returns the pins of the checkpoints that use the blob, or a patch on it.
func (e *entry) users() Pins { return e.pins.get() | e.under.get() }

func (e *entry) needed() bool { return e.users() != 0 }

func (e *entry) unpin(pins Pins) {
	e.pins.remove(pins)
	e.under.remove(pins)
}
