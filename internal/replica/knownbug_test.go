package replica

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// counted is a directory that counts the bytes that are read.
type counted struct {
	disk.Dir
	read *int
}

type countedFile struct {
	disk.File
	read *int
}

func (d counted) Open(name string) (disk.File, error) {
	file, err := d.Dir.Open(name)
	return countedFile{file, d.read}, err
}

func (f countedFile) ReadAt(p []byte, offset int64) (int, error) {
	*f.read += len(p)
	return f.File.ReadAt(p, offset)
}

// A disk of 40 MiB/s reads three fifths of a state of 2 GB in 30 s. So to serve in that time after a
// blackout, a replica must not need more of its state than that. It can borrow the rest only from
// peers on fast links.
func TestKnownBugAStartReadsTheWholeStateBeforeItServes(t *testing.T) {
	a := newAlone(t)
	a.run(100)
	for i := range 200 {
		put := &pb.PutRequest{Key: fmt.Append(nil, "k", i), Value: fmt.Appendf(nil, "%3000d", i)}
		a.post(protocol.Submit{Ticket: protocol.Nonce(i + 1), Data: kv.AppendRequest(nil, pb.WrapRequest(&pb.Request{Op: &pb.Request_Put{Put: put}}))})
		a.run(2)
	}
	size, read := int(a.View().Size), 0
	a.Close()
	a.config.Checkpoints = counted{a.config.Checkpoints, &read}
	a = &alone{Replica: New(a.config), config: a.config}
	defer a.Close()
	for tick := 0; a.View().State != consensus.StateServing; tick++ {
		if a.run(1); tick > 30*second {
			t.Fatalf("it is still %s", a.View().State)
		}
	}
	var wrong error
	if read > size*3/5 {
		wrong = fmt.Errorf("it read %d bytes before it served a state of %d", read, size)
	}
	knownbug.Shows(t, wrong)
}

// It cannot be told from a volume that is late, and that has the last copy of a write.
func TestKnownBugALinkThatLeadsNowhereNeedsAMajorityOrAnOperator(t *testing.T) {
	link := filepath.Join(t.TempDir(), "log")
	must(0, os.Symlink(link+".volume/log", link))
	var r rescuer
	log := disk.OS(link)
	for range 30 * second {
		_, err := log.List()
		r.note(err)
		r.tick(&Config{MarkName: "mark"}, func(any) {}, log)
	}
	_, err := log.List()
	knownbug.Shows(t, err)
}
