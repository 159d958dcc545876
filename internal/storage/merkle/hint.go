package merkle

// Prefetch starts to bring memory into the processor's cache.
func Prefetch[T any](items []T) { prefetch(items) }
