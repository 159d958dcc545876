package volumes

import (
	"fmt"
	"os"
	"testing"
)

func TestADirectoryThatIsMountedOnItselfIsNoVolume(t *testing.T) {
	const point = `/var/lib/keel\040haul`
	at := func(id int, device, root, point string) string {
		return fmt.Sprintln(id, max(id-1, 1), device, root, point, `rw - 9p C:\ rw,path=C:\Program Files`)
	}
	root := at(1, "8:1", "/", "/")
	for want, text := range map[mount]string{
		{Point: "/", Depth: 4, Root: "/"}:                         root + at(2, "8:1", point, point),
		{Point: "/var/lib/keel haul", Depth: 1, Root: "/"}:        root + at(2, "8:2", "/", point) + at(3, "8:2", "/", point),
		{Point: "/var/lib/keel haul", Depth: 4, Root: "/srv/a/b"}: root + at(2, "8:1", "/srv/a/b", point) + at(3, "8:1", "/srv/a/b", point),

		{Point: "/var/lib/keel haul", Depth: 1, Root: "/", Covers: 1}: root + at(2, "8:2", "/", point) + at(3, "8:2", "/", point) + at(4, "8:3", "/", point) + at(5, "8:3", "/", point),
	} {
		table := must(parseTable(text))
		if got := mountIn(table, len(table), "/var/lib/keel haul/r1"); got != want {
			t.Errorf("got %v, want %v", got, want)
		}
	}
	if _, err := parseTable(root + "2 1 8:2 /"); err == nil {
		t.Error("a table that is cut short passes")
	}
}

func TestLinksAreFollowedToWhereFilesWouldBeMade(t *testing.T) {
	home := resolve(t.TempDir(), 40)
	for target, want := range map[string]string{"volume/r1": home + "/volume/r1/log", "/dev/null": home + "/r1/log", "r1": home + "/r1/log"} {
		must(0, os.Symlink(target, home+"/r1"))
		if got := resolve(home+"/r1/log", 40); got != want {
			t.Errorf("a link to %s leads to %s", target, got)
		}
		must(0, os.Remove(home+"/r1"))
	}
}
