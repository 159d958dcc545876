//go:build controllers

package controllers

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
)

// device follows the key k, whose value was 50 when it began, and keeps it in a file.
type device struct {
	*driver
	scene *scene
	file  string
}

func (s *scene) startDevice() *device {
	s.put("k", "50")
	d := &device{scene: s, file: filepath.Join(s.TempDir(), "file")}
	d.boot()
	d.hears("value 50")
	d.saves(" 1\n50")
	return d
}

func (d *device) boot() {
	d.driver = d.scene.connect("client", patience)
	d.want("follow k "+d.file, "ok")
}

func (d *device) saves(end string) {
	d.t.Helper()
	await(d.t, "the file to end with"+end, func() bool {
		content, _ := os.ReadFile(d.file)
		return strings.HasSuffix(string(content), end)
	})
}

func (d *device) knows(value string) {
	d.t.Helper()
	if got := d.ask("known"); !strings.HasPrefix(got, value+" ") {
		d.t.Fatalf("it knows %q, want %q", got, value)
	}
}

// applies waits for the next call of the follower's callback.
func (d *device) applies(value string) {
	d.t.Helper()
	if got := d.next("! value "); got != value {
		d.t.Fatalf("it applied %q, want %q", got, value)
	}
}

func TestALostValueStaysTheLastKnownUntilTheKeyIsWritten(t *testing.T) {
	play(t, func(s *scene, _ *driver) {
		s.keelhaul("backup", "empty")
		d := s.startDevice()
		d.applies("50")
		s.keelhaul("backup", "whole")
		s.keelhaul("restore", "empty", "--replace")
		d.saves(" 2\n50")
		d.knows("lost 50")
		if d.kill(); len(d.said("! value")) > 1 {
			s.Fatal("it applied", d.said("! value"))
		}

		s.ShutDown(0)()
		d.boot()
		d.want("get k", "missing")
		d.knows("lost 50")
		s.keelhaul("restore", "whole", "--replace")
		d.applies("50")
		d.saves(" 1\n50")
		d.knows("50")
		s.do(client.Delete("k"))
		d.applies("missing")
	})
}

func TestADeviceThatBootsAfterALossKeepsItsValue(t *testing.T) {
	play(t, func(s *scene, _ *driver) {
		s.keelhaul("backup", "empty")
		d := s.startDevice()
		d.kill()
		s.keelhaul("restore", "empty", "--replace")
		d.boot()
		d.saves(" 2\n50")
		d.knows("lost 50")
		s.network.cut() // so that no read finds the key
		s.put("k", "0")
		s.do(client.Delete("k"))
		s.network.mend()
		d.applies("missing")
		d.saves(" 0\n")
	})
}

func TestADeletionReachesADeviceThatWasOffDuringAnEpoch(t *testing.T) {
	play(t, func(s *scene, _ *driver) {
		d := s.startDevice()
		d.kill()
		s.do(client.Delete("k"))
		s.ShutDown(0)()
		s.value("k") // The operator's client learns of the epoch before it writes.
		s.put("other", "1")
		compact := &pb.CompactRequest{Revision: int64(s.operator.Stamp().Index)} // Only the epoch's record is left.
		_, err := s.operator.Ask(s.Context(), &pb.Request{Op: &pb.Request_Compact{Compact: compact}})
		check(s.T, err)
		d.boot()
		d.applies("missing")

		s.put("k", "60")
		s.keelhaul("backup", "whole")
		s.put("k", "70")
		d.saves(" 1\n70")
		d.kill()
		s.keelhaul("restore", "whole", "--replace")
		s.do(client.Delete("k"))
		s.ShutDown(0)()
		d.boot()
		d.applies("missing")
		d.knows("missing")
	})
}
