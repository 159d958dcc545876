//go:build !linux

package volumes

func locate(paths []string) ([]mount, error) { return make([]mount, len(paths)), nil }
