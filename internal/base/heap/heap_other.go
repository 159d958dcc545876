//go:build !linux

package heap

// UseHugePages does nothing here.
func UseHugePages(int) {}

// ExtendHugePages does nothing either.
func ExtendHugePages(int) {}
