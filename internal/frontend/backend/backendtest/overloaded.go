package backendtest

import "github.com/keelhaul/keelhaul/internal/frontend/backend"

// Overloaded is a backend with a test's own rule for overload.
type Overloaded struct {
	backend.Backend
	// Rule returns nil, or a refusal. If it is nil, all are admitted.
	Rule func(backend.Request) error
}

// Precheck implements [backend.Backend].
func (o Overloaded) Precheck(request backend.Request) error {
	if o.Rule == nil || request.Arrived.IsZero() {
		return nil
	}
	return o.Rule(request)
}

// Submit implements [backend.Backend].
func (o Overloaded) Submit(request backend.Request, done func(backend.Reply, error)) {
	if err := o.Precheck(request); err != nil {
		done(backend.Reply{}, err)
	} else {
		o.Backend.Submit(request, done)
	}
}

// OnlyRenewals is a rule that gives all other calls one refusal.
func OnlyRenewals(refusal error) func(backend.Request) error {
	return func(request backend.Request) error {
		if request.Renewal {
			return nil
		}
		return refusal
	}
}
