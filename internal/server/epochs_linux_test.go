package server

import (
	"syscall"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/slow"
)

func TestALandmarkIsReadFromAReadOnlyFileSystem(t *testing.T) {
	if slow.Test(t); !mayMount(t) {
		return
	}
	longRevisionsOutliveAWipe(t, func(kept string) {
		must(t, syscall.Mount(kept, kept, "", syscall.MS_BIND, ""))
		t.Cleanup(func() { must(t, syscall.Unmount(kept, syscall.MNT_DETACH)) })
		if err := syscall.Mount("", kept, "", syscall.MS_BIND|syscall.MS_REMOUNT|syscall.MS_RDONLY, ""); err != nil {
			t.Skipf("this file system cannot be made read-only: %v", err)
		}
	})
}
