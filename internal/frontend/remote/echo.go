package remote

import (
	"errors"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/batcher"
)

// Over a direct connection a write's last byte shows that its client still waits, since a hang-up would be right behind it.
// A gateway has taken that byte long before a slow write has crossed, and a cut may have kept any hang-up from it since.
// So a write that was prolonged gets its permits only within freshEcho of an echo from its client.
const freshEcho = 250 * time.Millisecond

// An echo is what a write that was prolonged knows of its client.
//
// Invariant: the client still waited at heard.
// Restored: a time in the future is not fresh, and the call ends when it is due.
type echo struct {
	world world
	line  backend.Line
	heard time.Time
	// answer is nil unless the client is being asked, and err is why it has not answered.
	answer <-chan answer
	err    error
}

type answer struct {
	at  time.Time
	err error
}

// presence asks the client again if it has to. If that cannot be done, the write has as long as one that was not prolonged.
func (e *echo) presence(now time.Time) backend.Presence {
	select {
	case a := <-e.answer:
		if e.answer, e.err = nil, a.err; a.err == nil {
			e.heard = a.at
		}
	default:
	}
	switch age := now.Sub(e.heard).Abs(); {
	case age < freshEcho, age < batcher.ReplyTimeout && errors.Is(e.err, errors.ErrUnsupported):
		return backend.Waiting
	case e.err != nil:
		return backend.Gone
	case e.answer == nil:
		e.answer = e.world.ask(e.line)
	}
	return backend.Unheard
}

func (h host) ask(line backend.Line) <-chan answer {
	answered := make(chan answer, 1)
	h.running.Go(func() {
		err := errors.ErrUnsupported
		if line != nil {
			err = line.Echo(h.ctx)
		}
		answered <- answer{time.Now(), err}
		h.Wake()
	})
	return answered
}
