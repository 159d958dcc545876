package server

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/version"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

func TestStatusDoesNotSayServingBesideADamagedDigest(t *testing.T) {
	c := newGroup(t, 1)[0].Config
	s := newServer(c)
	defer s.replica.Close()
	seal := protocol.Seal{AppliedState: protocol.AppliedState{Epoch: 1, Index: 7}}
	protocol.NewSigner(c.Secret[:], 1, 0).Confirm(&seal)
	view := &consensus.View{State: consensus.StateServing, Confirmed: seal.AppliedState, ConfirmedBy: seal.Signatures}
	s.view.Store(view)
	if status := s.status(false); status.State != "serving" || status.Index != 7 {
		t.Errorf("with a good seal: %+v", status)
	}
	view.Confirmed.Root[0] ^= 1
	if status := s.status(false); status.State == "serving" {
		t.Errorf("with a flipped bit: %+v", status)
	}
}

func TestStatusHasTheVersionAndTheFreeSpace(t *testing.T) {
	m := startGroup(t, 1)[0]
	agree(t, m)
	_, text := m.page("/status")
	var fields map[string]any
	must(t, json.Unmarshal([]byte(text), &fields))
	if free, _ := fields["disk_free_bytes"].(float64); fields["version"] != version.String() || free <= 0 {
		t.Errorf("status: %s", text)
	}
}

func TestFreeSpaceIsKnownWhileTheDataDirectoryIsMissing(t *testing.T) {
	if diskFreeBytes(filepath.Join(t.TempDir(), "deleted", "data")) == 0 {
		t.Error("no free space is reported")
	}
}

func TestStatusSaysThatTheDiskIsFullForAsLongAsItIs(t *testing.T) {
	c := newGroup(t, 1)[0].Config
	synctest.Test(t, func(t *testing.T) {
		s := newServer(c)
		defer s.replica.Close()
		s.trouble(fmt.Errorf("checkpoints: %w", disk.ErrFull))
		if got := s.status(false).DiskTrouble; got != "full" {
			t.Errorf("after a write that found no room: %q", got)
		}
		time.Sleep(time.Minute)
		if got := s.status(false).DiskTrouble; got != "" {
			t.Errorf("a minute later: %q", got)
		}
	})
}

func TestReplicaIsNotReadyWhileALongEntryHoldsUpEveryRequest(t *testing.T) {
	s := newServer(newGroup(t, 3)[0].Config)
	defer s.replica.Close()
	s.events = newEventLogDriver().eventLog
	now := time.Now()
	view := consensus.View{State: consensus.StateServing, Accepting: true, Willing: 0b111, Leader: protocol.Ballot{Round: 1}}
	expect := func(when string, after time.Duration, ready bool) {
		now = now.Add(after)
		if s.publish(view, now); (s.ready() == nil) != ready || s.batcher.Ready() != nil {
			t.Errorf("%s it says %v, and tells its streams %v", when, s.ready(), s.batcher.Ready())
		}
	}
	expect("at first", 0, true)
	expect("when idle", time.Minute, true)
	view.Committed++
	expect("early in an entry", time.Second, true)
	expect("late in it", time.Second, false)
	view.Committed++
	view.Confirmed.Position++
	expect("after it", time.Second, true)
	view.Ahead = 0b110
	expect("while it forwards", time.Minute, true)
}

func TestReplicaIsNotReadyWhileWritesWaitForACheckpoint(t *testing.T) {
	s := newServer(newGroup(t, 3)[0].Config)
	defer s.replica.Close()
	s.events = newEventLogDriver().eventLog
	now := time.Now()
	view := consensus.View{State: consensus.StateServing, Accepting: true, Willing: 0b111, Leader: protocol.Ballot{Round: 1}}
	expect := func(when string, ready bool) {
		now = now.Add(time.Second)
		if s.publish(view, now); (s.ready() == nil) != ready || s.batcher.Ready() != nil {
			t.Errorf("%s it says %v, and tells its streams %v", when, s.ready(), s.batcher.Ready())
		}
	}
	expect("at first", true)
	view.LogFull = true
	expect("early in the wait", true)
	expect("late in it", false)
	view.Ordered++
	expect("if the leader orders writes all the same", true)
	view.LogFull = false
	expect("after it", true)
	expect("when idle", true)
}
