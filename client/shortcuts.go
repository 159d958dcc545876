package client

import "context"

// shortcuts gives a Client and a Router the same everyday methods.
type shortcuts struct {
	doer interface {
		Do(context.Context, Op) (Result, error)
	}
}

// Get is Do with a [Get].
func (s shortcuts) Get(ctx context.Context, key string) (Result, error) {
	return s.doer.Do(ctx, Get(key))
}

// List is Do with a [List].
func (s shortcuts) List(ctx context.Context, span Span) (Result, error) {
	return s.doer.Do(ctx, List(span))
}

// Put is Do with a [Put].
func (s shortcuts) Put(ctx context.Context, key string, value []byte) (Result, error) {
	return s.doer.Do(ctx, Put(key, value))
}

// Delete is Do with a [Delete].
func (s shortcuts) Delete(ctx context.Context, key string) (Result, error) {
	return s.doer.Do(ctx, Delete(key))
}

// Add is Do with an [Add].
func (s shortcuts) Add(ctx context.Context, key string, delta int64) (Result, error) {
	return s.doer.Do(ctx, Add(key, delta))
}

// CompareAndSwap is Do with a [CompareAndSwap].
func (s shortcuts) CompareAndSwap(ctx context.Context, key string, modified uint64, value []byte) (Result, error) {
	return s.doer.Do(ctx, CompareAndSwap(key, modified, value))
}
