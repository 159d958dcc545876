package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// Router spreads keys over independent groups, such as one for each region: a
// key belongs to the group with its longest prefix. Groups share nothing, so a
// request must stay within one, and their stamps and leases mean nothing to one
// another. For leases, locks and epochs, use the client that [Router.For] gives.
type Router struct {
	shortcuts
	routes map[string]*Client
	// prefixes are in descending order, which puts each before its own prefixes.
	prefixes []string
}

// NewRouter routes by prefix. The prefix "" takes the keys that no other does.
// Several prefixes may share a client.
func NewRouter(routes map[string]*Client) (*Router, error) {
	if len(routes) == 0 || slices.Contains(slices.Collect(maps.Values(routes)), nil) {
		return nil, errors.New("keelhaul: a router needs routes, each with a client")
	}
	r := &Router{routes: maps.Clone(routes), prefixes: slices.Sorted(maps.Keys(routes))}
	slices.Reverse(r.prefixes)
	r.shortcuts = shortcuts{r}
	return r, nil
}

// For returns the client of a key's group, or [ErrNoRoute].
func (r *Router) For(key string) (*Client, error) {
	for _, prefix := range r.prefixes {
		if strings.HasPrefix(key, prefix) {
			return r.routes[prefix], nil
		}
	}
	return nil, fmt.Errorf("%w: no prefix matches %q", ErrNoRoute, key)
}

// Do is [Client.Do] on the group that holds all the operation's keys. It fails
// with [ErrSpansGroups] or [ErrNoRoute] if there is no such group.
func (r *Router) Do(ctx context.Context, op Op) (Result, error) {
	c, err := r.route(&op)
	if err != nil {
		return Result{}, err
	}
	return c.Do(ctx, op)
}

// Go is [Client.Go], routed as Do is.
func (r *Router) Go(ctx context.Context, op Op, done func(Result, error)) {
	c, err := r.route(&op)
	if err != nil {
		done(Result{}, err)
		return
	}
	c.Go(ctx, op, done)
}

// Watch is [Client.Watch], routed as Do is.
func (r *Router) Watch(ctx context.Context, span Span, after Stamp) iter.Seq2[Change, error] {
	c, err := r.route(new(List(span)))
	if err != nil {
		return func(yield func(Change, error) bool) { yield(Change{}, err) }
	}
	return c.Watch(ctx, span, after)
}

// Close closes all the clients.
func (r *Router) Close() error {
	var errs []error
	for _, c := range r.routes {
		errs = append(errs, c.Close())
	}
	return errors.Join(errs...)
}

func (r *Router) route(op *Op) (*Client, error) {
	route := route{router: r}
	route.addOp(op)
	if route.err == nil && route.client == nil {
		return nil, fmt.Errorf("%w: it names no key, so choose a group with Router.For", ErrNoRoute)
	}
	return route.client, route.err
}

// route gathers the keys of a request, and notices when they part ways.
type route struct {
	router *Router
	client *Client
	first  string
	err    error
}

func (r *route) addOp(op *Op) {
	if op.fence != nil {
		r.addCondition(*op.fence)
	}
	switch op.kind {
	case opRead, opPut, opDelete, opAdd:
		r.addSpan(op.span)
	case opTxn:
		for _, condition := range op.txn.conditions {
			r.addCondition(condition)
		}
		for _, branch := range [...][]Op{op.txn.then, op.txn.otherwise} {
			for i := range branch {
				r.addOp(&branch[i])
			}
		}
	}
}

func (r *route) addCondition(condition Condition) {
	if r.addSpan(condition.span); condition.also != nil {
		r.addSpan(condition.also.first.span)
	}
}

// addSpan relies on the group changing only where a prefix begins or ends.
func (r *route) addSpan(span Span) {
	r.addKey(span.start)
	if span.end == "" {
		return
	}
	for _, prefix := range r.router.prefixes {
		for _, border := range [...]string{prefix, pb.PrefixEnd(prefix)} {
			if span.Contains(border) {
				r.addKey(border)
			}
		}
	}
}

func (r *route) addKey(key string) {
	switch c, err := r.router.For(key); {
	case r.err != nil:
	case err != nil:
		r.err = err
	case r.client == nil:
		r.client, r.first = c, key
	case r.client != c:
		r.err = fmt.Errorf("%w: %q and %q are in different ones", ErrSpansGroups, r.first, key)
	}
}
