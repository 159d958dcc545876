package backend

import (
	"errors"
	"sync/atomic"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// ErrUnknown means that a write may or may not take effect. Any other error of Submit is a refusal.
var ErrUnknown = errors.New("outcome unknown")

// ErrRefused matches every refusal in errors.Is: the request was not executed, and never will be. Return one of the reasons below.
const ErrRefused = pb.Refusal_REFUSAL_OTHER

// The reasons for a refusal, which refusal.proto describes. They are constants, so to return one costs nothing.
const (
	ErrOverloaded    = pb.Refusal_REFUSAL_OVERLOADED
	ErrQueueFull     = pb.Refusal_REFUSAL_QUEUE_FULL
	ErrNoRoom        = pb.Refusal_REFUSAL_NO_ROOM
	ErrCold          = pb.Refusal_REFUSAL_COLD
	ErrWarming       = pb.Refusal_REFUSAL_WARMING
	ErrLinksFull     = pb.Refusal_REFUSAL_LINKS_FULL
	ErrInFlight      = pb.Refusal_REFUSAL_IN_FLIGHT
	ErrLargeRequests = pb.Refusal_REFUSAL_LARGE_REQUESTS
	ErrOverBudget    = pb.Refusal_REFUSAL_OVER_BUDGET
	ErrGivenUp       = pb.Refusal_REFUSAL_GIVEN_UP
	ErrTimedOut      = pb.Refusal_REFUSAL_TIMED_OUT
	ErrNotServing    = pb.Refusal_REFUSAL_NOT_SERVING
	ErrStarting      = pb.Refusal_REFUSAL_STARTING
	ErrStopping      = pb.Refusal_REFUSAL_STOPPING
	ErrOutOfTouch    = pb.Refusal_REFUSAL_OUT_OF_TOUCH
	ErrReserve       = pb.Refusal_REFUSAL_RESERVE
	ErrDamaged       = pb.Refusal_REFUSAL_DAMAGED
	ErrCertificate   = pb.Refusal_REFUSAL_CERTIFICATE
)

// ErrNoMembers refuses a call that would list the members.
var ErrNoMembers = Refuse(ErrDamaged, errors.New("its list of the members is damaged"))

// ReasonOf returns the reason of a refusal, and whether err is one. It does not allocate.
func ReasonOf(err error) (_ pb.Refusal, refused bool) {
	for ; err != nil; err = errors.Unwrap(err) {
		switch err := err.(type) {
		case pb.Refusal:
			return err.Known(), true
		case *explained:
			return err.reason.Known(), true
		case interface{ Unwrap() []error }:
			for _, part := range err.Unwrap() {
				if reason, refused := ReasonOf(part); refused {
					return reason, true
				}
			}
		}
	}
	return ErrRefused, false
}

// Lasts reports whether err is a refusal that prompt repeats would prolong.
func Lasts(err error) bool {
	reason, _ := ReasonOf(err)
	return reason.Retry() == pb.RetryLater
}

// Fit reports whether a backend is as good as any other. If not, its clients should go elsewhere, whatever it has refused them for.
func Fit(b Backend) bool { return b.Ready() == nil && !Lags(b) }

// explained is a refusal in other words than its reason's.
type explained struct {
	reason pb.Refusal
	why    error
	text   string
}

func (e *explained) Error() string        { return e.text }
func (e *explained) Unwrap() error        { return e.why }
func (e *explained) Is(target error) bool { return target == e.reason || target == ErrRefused }

// Refuse returns a refusal that says why, and matches both that and the reason in errors.Is. If why is
// a refusal already, it is returned as it is. Refuse allocates, so keep the result where refusals may be many.
func Refuse(reason pb.Refusal, why error) error {
	if why == nil {
		return reason
	} else if _, refused := ReasonOf(why); refused {
		return why
	}
	return &explained{reason, why, ErrRefused.Error() + ": " + why.Error()}
}

// Relayed returns a refusal that another process has worded. An empty text stands for the reason's own.
func Relayed(reason pb.Refusal, text string) error {
	if text == "" {
		return reason.Known()
	}
	return &explained{reason: reason.Known(), text: text}
}

// An Outage words the refusals of a backend that cannot serve, once for each of its views. The zero Outage is ready.
type Outage[View any] struct {
	last atomic.Pointer[wordedView[View]]
}

type wordedView[View any] struct {
	view *View
	err  error
}

// Refusal returns ErrNotServing, in the words that why gave for this view.
func (o *Outage[View]) Refusal(view *View, why func() error) error {
	last := o.last.Load()
	if last == nil || last.view != view {
		last = &wordedView[View]{view, Refuse(ErrNotServing, why())}
		o.last.Store(last)
	}
	return last.err
}
