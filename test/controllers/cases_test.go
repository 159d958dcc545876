//go:build controllers

package controllers

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
)

func TestKeys(t *testing.T) {
	playWithTLS(t, func(s *scene, c *driver) {
		c.want("get k", "missing")
		for _, value := range []string{"open", "", "%00", "a%FF", "%22%5C%0A%C3%A9", strings.Repeat("x", 1<<20)} {
			c.want(`put süd/"7"\ `+value, "ok")
			c.want(`get süd/"7"\`, value)
		}
		if got := len(s.value(`süd/"7"\`)); got != 1<<20 {
			s.Fatal("the group has a value of", got)
		}
		c.want("swap k one 0", "ok")
		c.want("swap k two 0", "no")
		c.want("swap k three "+c.ask("modified k"), "ok")
		c.want("get k", "three")
		c.want("delete k", "ok")
		c.want("delete k", "no")
	})
}

func TestCountersHave64Bits(t *testing.T) {
	play(t, func(_ *scene, c *driver) {
		c.want("add n -5", "-5")
		c.want("add n 9223372036854775807", "9223372036854775802")
		c.want("add n 6", "refused overflow")
		c.want("put n text", "ok")
		c.want("add n 1", "refused not_a_number")
	})
}

func TestAValueThatIsTooLargeIsRefused(t *testing.T) {
	play(t, func(_ *scene, c *driver) {
		c.want("put k "+strings.Repeat("x", 1600<<10), "refused too_large")
		c.want("put k "+strings.Repeat("x", 5<<20), "refused too_large")
		c.want("get k", "missing")
	})
}

// There are more keys than a page has, and more bytes than a line of a watch.
func TestManyKeysComeWhole(t *testing.T) {
	play(t, func(s *scene, c *driver) {
		var entries, keys string
		for batch := range 12 {
			var puts []client.Op
			for i := range 100 {
				key := fmt.Sprintf("k/%0300d", 100*batch+i)
				puts, entries, keys = append(puts, client.Put(key, []byte("v"))), entries+" "+key+"=v", keys+" "+key
			}
			s.do(client.Txn(puts...))
		}
		c.want("list k/", "entries"+entries)
		c.want("list none/", "entries")
		c.want("watch k/", "ok")
		c.hears("snapshot" + entries)
		s.do(client.DeleteAll(client.Prefix("k/")))
		c.hears("change" + keys)
	})
}

func TestASequenceAppliesOnceThroughARestart(t *testing.T) {
	play(t, func(s *scene, c *driver) {
		c.want("sequence", "0")
		c.want("add n 5 9007199254740993", "5")
		c.kill()
		c = s.connect("client", patience)
		c.want("sequence", "9007199254740993")
		c.want("add n 5 9007199254740993", "5 duplicate")
		c.want("add n 6 9007199254740993", "refused sequence_reused")
		c.want("add n 5 9007199254740992", "refused sequence_passed")
		c.want("swap k v 0 9007199254740994", "ok")
		c.want("swap k v 0 9007199254740994", "ok duplicate")
		c.want("get n", "5")
	})
}

func TestAProducerSkipsNothingThatARestoreTook(t *testing.T) {
	play(t, func(s *scene, c *driver) {
		c.want("add n 1 1", "1", "1 duplicate")
		s.keelhaul("backup", "file")
		c.want("add n 1 2", "2", "2 duplicate")
		s.keelhaul("restore", "file", "--replace")
		c.want("get n", "1")
		c.want("sequence", "1") // as a callback may, only to log it
		for range 2 {
			c.want("add n 1 3", "refused sequence_lost", "unknown")
		}
		c.want("sequence", "1")
		c.want("add n 1 2", "2", "2 duplicate")
	})
}

func TestAProducerThatHasNotWrittenYetSkipsNothingEither(t *testing.T) {
	play(t, func(s *scene, c *driver) {
		c.want("add n 1 1", "1", "1 duplicate")
		s.keelhaul("backup", "file")
		c.want("add n 1 2", "2", "2 duplicate")
		booted := s.connect("client", patience)
		booted.want("sequence", "2")
		s.keelhaul("restore", "file", "--replace")
		booted.want("sequence", "1")
		booted.want("add n 1 3", "refused sequence_lost", "unknown")
		booted.want("sequence", "1")
		booted.want("add n 1 2", "2", "2 duplicate")
	})
}

func TestAnAddWhoseReplyIsLostCountsOnce(t *testing.T) {
	play(t, func(s *scene, c *driver) {
		unanswered := func(command, sum string) string {
			c.ask("get n") // An HTTP library may send again by itself on a connection that it has used before.
			s.network.passOnly(func(p packet) bool { return !p.isReply })
			c.begin(command)
			await(s.T, "the add", func() bool { return s.value("n") == sum })
			s.network.mend()
			answer := c.next("= ")
			c.want("get n", sum)
			return answer
		}
		c.want("add n 1", "1")
		// Only Go has sessions, which give every write a number.
		if got := unanswered("add n 1", "2"); got != "unknown" && (got != "2" || s.language != "go") {
			s.Fatal("without a sequence:", got)
		}
		if got := unanswered("add n 1 1", "3"); strings.TrimSuffix(got, " duplicate") != "3" {
			s.Fatal("with a sequence:", got)
		}
	})
}

func TestABitThatFlipsOnTheWayChangesNothing(t *testing.T) {
	play(t, func(s *scene, c *driver) {
		s.flipping(false, "feeder", func() { c.want("put feeder closed", "ok") })
		s.flipping(true, "closed", func() { c.want("get feeder", "closed") })
		c.want("get geeder", "missing")
		c.want("watch feeder", "ok")
		c.hears("snapshot feeder=closed")
		s.flipping(true, "tripped", func() {
			s.put("feeder", "tripped")
			c.hears("change feeder=tripped")
		})
	})
}

func TestADamagedHeaderIsNotBelievedForGood(t *testing.T) {
	play(t, func(s *scene, _ *driver) {
		if s.language == "go" {
			s.Skip("gRPC has other headers")
		}
		s.put("k", "v")
		for _, spoilt := range []string{"Keelhaul-Group: !", "Keelhaul-Seal: !", "Keelhaul-Seal: =", "Keelhaul-Seal: \x01"} {
			header, damaged := spoilt[:len(spoilt)-1], false
			s.network.passOnly(func(p packet) bool {
				if _, value, _ := bytes.Cut(p.bytes, []byte(header)); len(value) > 0 && p.isReply && !damaged {
					value[0], damaged = spoilt[len(header)], true
				}
				return true
			})
			c := s.connect("client", patience)
			c.want("get k", "v")
			c.want("get k", "v")
			if s.network.passOnly(nil); !damaged {
				s.Fatalf("%q never passed", header)
			}
		}
	})
}

func TestCallsAndWatchesLeaveReplicasThatHang(t *testing.T) {
	playWithTLS(t, func(s *scene, c *driver) {
		c.want("watch n", "ok")
		c.hears("snapshot")
		for alive := range 3 {
			s.network.passOnly(func(p packet) bool { return p.endpoint == alive })
			c.want(fmt.Sprint("add n 1 ", alive+1), fmt.Sprint(alive+1), fmt.Sprint(alive+1, " duplicate"))
			c.hears(fmt.Sprint("change n=", alive+1))
		}
	})
}

func TestAnotherGroupsAnswerIsNotTaken(t *testing.T) {
	play(t, func(s *scene, _ *driver) {
		stranger := startNetwork(s.T, startGroup(s.T, 1, false).Endpoints()[0])
		stranger.cut()
		s.network.endpoints[2] = stranger.endpoints[0]
		c := s.connect("client", 5*time.Second)
		await(s.T, "an answer", func() bool { return c.ask("get k") == "missing" })
		stranger.mend()
		s.network.cut()
		c.want("get k", "unavailable")
	})
}

func TestRightsAreThoseOfTheLatestCertificate(t *testing.T) {
	playWithTLS(t, func(s *scene, _ *driver) {
		s.keelhaul("cert", "issue", "rtu", "--dir", ".", "--write", "mine/")
		c := s.connect("rtu", patience)
		c.want("put mine/k v", "ok")
		c.want("put theirs/k v", "refused denied")
		c.want("watch theirs/", "ok")
		c.hears("refused denied")
		s.keelhaul("cert", "renew", "rtu", "--dir", ".", "--write", "theirs/")
		s.network.mend()
		c.want("get theirs/k", "missing")
		s.keelhaul("cert", "revoke", "rtu", "--dir", ".")
		c.want("get theirs/k", "refused revoked")
	})
}

func TestRevokingARenewedCertificateFailsNoCall(t *testing.T) {
	playWithTLS(t, func(s *scene, _ *driver) {
		s.keelhaul("cert", "issue", "rtu", "--dir", ".", "--write", "mine/")
		c := s.connect("rtu", patience)
		for range 3 { // A replica closes the old connection within a second, which a slow machine may miss.
			c.want("get mine/k", "missing")
			s.keelhaul("cert", "renew", "rtu", "--dir", ".")
			s.keelhaul("cert", "revoke", "rtu", "--old", "--dir", ".")
		}
		c.want("get mine/k", "missing")
	})
}

func TestAWatchGoesOnWhereItStopped(t *testing.T) {
	play(t, func(s *scene, c *driver) {
		s.put("k/a", "1")
		c.want("watch k/", "ok")
		c.hears("snapshot k/a=1")
		s.network.cut()
		s.put("k/b", "2")
		s.put("other", "3")
		s.do(client.Delete("k/a"))
		s.network.mend()
		c.hears("change k/b=2")
		c.hears("change k/a")

		s.network.cut()
		s.put("k/b", "3")
		s.put("k/b", "4")
		s.put("k/c", "5")
		compact := &pb.CompactRequest{Revision: int64(s.operator.Stamp().Index)}
		_, err := s.operator.Ask(s.Context(), &pb.Request{Op: &pb.Request_Compact{Compact: compact}})
		check(s.T, err)
		s.network.mend()
		c.hears("snapshot k/b=4 k/c=5")
	})
}

func TestALeaseLastsUntilItIsReleased(t *testing.T) {
	play(t, func(_ *scene, c *driver) {
		c.want("lease 10", "ok")
		c.want("put online yes leased", "ok")
		time.Sleep(12 * time.Second)
		c.want("get online", "yes")
		if left := c.number(c.ask("remaining")); left == 0 || left > 9500 {
			c.t.Fatal("the milliseconds that remain:", left)
		}
		c.want("release", "ok")
		c.want("get online", "missing")
	})
}

func TestALeaseThatIsRevokedIsLost(t *testing.T) {
	play(t, func(s *scene, c *driver) {
		c.want("lease 10", "ok")
		c.want("put online yes leased", "ok")
		s.do(client.RevokeLease(s.do(client.Get("online")).Entry().Lease))
		c.hears("lost")
		c.want("remaining", "0")
		c.want("put online yes leased", "refused lease_ended")
	})
}

func TestABusyWatchLeavesRoomForOtherWork(t *testing.T) {
	play(t, func(s *scene, c *driver) {
		if !strings.HasPrefix(s.language, "c") {
			s.Skip("each watch has its own thread")
		}
		c.want("watch k", "ok")
		c.hears("snapshot")
		// Each call that the callback makes brings two more changes.
		s.network.passOnly(func(p packet) bool {
			if !p.isReply && bytes.Contains(p.bytes, []byte("a callback may use the client")) {
				s.put("k", "1")
				s.put("k", "2")
			}
			return true
		})
		defer s.network.passOnly(nil)
		s.put("k", "0")
		await(s.T, "a backlog", func() bool { return len(c.said("! change")) > 5 })
		c.want("get other", "missing")
	})
}

func TestASlowWatchReadsLittleAhead(t *testing.T) {
	play(t, func(s *scene, c *driver) {
		if !strings.HasPrefix(s.language, "c") {
			s.Skip("only in C does a callback's call read for the watch")
		}
		const changes, size = 1000, 40_000
		c.want("watch k", "ok")
		c.hears("snapshot")
		var passed atomic.Int64
		s.network.passOnly(func(p packet) bool { // The callback waits for its call.
			passed.Add(int64(len(p.bytes)))
			return !bytes.Contains(p.bytes, []byte("a callback may use the client"))
		})
		for range changes {
			s.put("k", strings.Repeat("x", size))
		}
		for before := int64(0); passed.Load() > before+size; time.Sleep(time.Second) {
			before = passed.Load()
		}
		if s.Log(passed.Load(), "bytes have passed"); passed.Load() > changes*size/2 { // The sockets hold some megabytes.
			s.Errorf("it has read %d bytes ahead", passed.Load())
		}
		s.network.passOnly(nil)
		for range changes {
			c.next("! change")
		}
	})
}

func (s *scene) awaitQueue(length int64) {
	s.Helper()
	await(s.T, "the lock's queue", func() bool { return s.do(client.Count(client.Prefix("switch/"))).Count == length })
}

func TestALockHasOneHolder(t *testing.T) {
	play(t, func(s *scene, c *driver) {
		first, rival := c.number(c.ask("lock switch 600 try")), s.connect("client", patience)
		rival.want("lock switch 600 try", "refused locked")
		s.awaitQueue(1)
		rival.begin("lock switch 10 wait")
		s.awaitQueue(2)
		c.want("put k first fenced", "ok")
		c.want("release", "ok")
		if second := c.number(rival.next("= ")); second <= first {
			s.Fatalf("token %d follows %d", second, first)
		}
		s.do(client.DeleteAll(client.Prefix("switch/"))) // which spares the lease
		rival.want("put k second fenced", "refused fenced")
		rival.hears("lost")
		c.want("get k", "first")
	})
}

func TestAHolderThatIsCutOffOrPausedKnowsItsLockIsGone(t *testing.T) {
	play(t, func(s *scene, c *driver) {
		lock := func() { // On a slow machine, so short a lease may lapse in the queue.
			await(s.T, "the lock", func() bool { return strings.ContainsAny(c.ask("lock switch 2 wait"), "123456789") })
		}
		lock()
		s.network.cut()
		s.awaitQueue(0)
		c.want("remaining", "0")
		c.hears("lost")

		s.network.mend()
		lock()
		c.Process.Signal(syscall.SIGSTOP)
		s.awaitQueue(0)
		s.network.cut()
		c.Process.Signal(syscall.SIGCONT)
		c.want("remaining", "0")
		c.hears("lost")
	})
}

func TestALostLockFailsItsFenceThoughARestoreBringsItsKeyBack(t *testing.T) {
	play(t, func(s *scene, c *driver) {
		if s.language == "go" {
			s.Skip("package client has this test")
		}
		c.number(c.ask("lock switch 20 wait"))
		s.keelhaul("backup", "file")
		s.do(client.DeleteAll(client.Prefix("switch/")))
		c.hears("lost")
		s.keelhaul("restore", "file", "--replace")
		c.want("put k v fenced", "refused fenced")
	})
}

func TestARestoreIsAnnounced(t *testing.T) {
	play(t, func(s *scene, c *driver) {
		early := s.connect("client", patience)
		early.want("put k kept", "ok")
		s.keelhaul("backup", "file")
		c.want("put k lost", "ok")
		c.want("watch k", "ok")
		c.hears("snapshot k=lost")
		s.keelhaul("restore", "file", "--replace")
		c.want("get k", "kept")
		c.hears("epoch lost", "snapshot k=kept")
		if token := c.number(early.ask("lock switch 5 wait")); token < 1<<32 {
			s.Fatal("a token of the new epoch is", token)
		}
	})
}

func TestAWatchGoesOnThroughABlackout(t *testing.T) {
	play(t, func(s *scene, c *driver) {
		c.want("put k 1", "ok")
		c.want("watch k", "ok")
		c.hears("snapshot k=1")
		s.ShutDown(0)()
		c.want("get k", "1")
		c.hears("epoch kept")
		s.put("k", "2")
		c.hears("change k=2")
	})
}

// Nothing on the replica's machine shows that it has gone back. Only the client can know.
func TestAGroupThatGoesBackIsFoundOut(t *testing.T) {
	play(t, func(s *scene, c *driver) {
		stopped := func(script string) {
			defer s.Kill(0)()
			for _, path := range []string{s.Replica(0).DataDir, s.Replica(0).Mark, s.Replica(0).RunDir} {
				check(s.T, exec.Command("sh", "-c", script, path).Run())
			}
		}
		c.want("put k old", "ok")
		stopped(`cp -a "$0" "$0.old"`)
		c.want("put k new 1", "ok", "ok duplicate")
		c.want("get k", "new")
		before := strings.Fields(c.ask("stamp"))
		stopped(`rm -r "$0" && mv "$0.old" "$0"`)
		c.want("get k", "old")
		if after := strings.Fields(c.ask("stamp")); c.number(after[0]) <= c.number(before[0]) {
			s.Fatalf("the stamp went from %v to %v", before, after)
		}
		c.hears("epoch lost")
	})
}

func TestAFollowerSkipsWhatIsOutOfDate(t *testing.T) {
	play(t, func(s *scene, c *driver) {
		c.want("follow k file", "ok")
		c.hears("value missing")
		s.put("k", "1")
		c.hears("value 1")
		s.network.cut()
		s.put("k", "2")
		s.put("k", "3")
		s.network.mend()
		c.hears("value 3")
		s.do(client.Delete("k"))
		c.hears("value missing")
	})
}

func TestTheLastKnownValueAgesAndIsNeverCurrent(t *testing.T) {
	play(t, func(s *scene, c *driver) {
		file, began := filepath.Join(s.TempDir(), "file"), time.Now()
		s.put("k", "5\n\xff")
		c.want("follow k "+file, "ok")
		c.hears("value 5%0A%FF")
		s.network.cut()
		cut := time.Now()
		wantAged := func() {
			time.Sleep(300 * time.Millisecond)
			least := time.Since(cut).Milliseconds() - 1
			value, age, _ := strings.Cut(c.ask("known"), " ")
			if most := time.Since(began).Milliseconds() + 1001; value != "5%0A%FF" || c.number(age) < least || c.number(age) > most {
				s.Fatalf("it knows %s with an age of %s ms, want from %d to %d", value, age, least, most)
			}
		}
		restart := func(key string) {
			c.kill()
			c = s.connect("client", 200*time.Millisecond)
			c.want("follow "+key+" "+file, "ok")
		}
		wantAged()
		var saved []byte
		await(s.T, "the file", func() bool { saved, _ = os.ReadFile(file); return saved != nil })

		restart("k")
		wantAged()
		c.want("get k", "unavailable")
		if told := c.said("! "); told != nil {
			s.Fatal("it was told", told)
		}

		restart("another")
		c.want("known", "nothing")
		ahead := fmt.Sprintf("1 2 %d 1\n7", time.Now().AddDate(20, 0, 0).Unix())
		for content, known := range map[string]string{
			"":                           "nothing",
			string(saved[:len(saved)-1]): "nothing",
			fmt.Sprintf("%08x %s", crc32.ChecksumIEEE([]byte("k"+ahead)), ahead): "7 undated",
		} {
			check(s.T, os.WriteFile(file, []byte(content), 0o600))
			restart("k")
			c.want("known", known)
		}
	})
}

func TestALargeNumberedWriteLeavesASilentReplica(t *testing.T) {
	play(t, func(s *scene, _ *driver) {
		silent, moved := -1, false
		s.network.passOnly(func(p packet) bool {
			if silent < 0 {
				silent = p.endpoint
			}
			moved = moved || p.endpoint != silent
			return p.endpoint != silent
		})
		// At the slowest rate that a client allows for, this write would take longer than the call has.
		s.connect("client", 15*time.Second).want("put k "+strings.Repeat("x", 1_000_000)+" 1", "ok", "ok duplicate", "unknown")
		if s.network.mend(); !moved {
			s.Error("it tried only the silent replica")
		}
	})
}

func TestTheRepeatOfASavedWriteSkipsNothingThatARestoreTook(t *testing.T) {
	play(t, func(s *scene, c *driver) {
		c.want("add n 1 1", "1", "1 duplicate")
		s.keelhaul("backup", "file")
		c.want("add n 1 2", "2", "2 duplicate")
		c.want("add n 1 3", "3", "3 duplicate")
		s.keelhaul("restore", "file", "--replace")
		c.want("sequence", "1")
		c.want("add n 1 3", "refused sequence_lost", "unknown")
		c.want("sequence", "1")
	})
}
