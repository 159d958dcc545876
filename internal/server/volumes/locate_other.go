//go:build !linux

package volumes

func locate(string) mount { return mount{} }
