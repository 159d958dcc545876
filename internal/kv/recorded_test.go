package kv

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// testdata has a recorded log for each of the rules, with what each step gave. recorder_test.go writes them.

// fingerprints never change, but for the last, which moves up when a line is added. The logs before Rules8 were recorded by b4ced4d7.
var fingerprints = map[format.Rules]string{
	format.Unsliced: "d13add85",
	format.Rules7:   "70107ea2",
	format.Rules8:   "e783c3ca",
	format.Current:  format.Fingerprint,
}

const newRulesAdvice = `
Replicas of two builds would diverge, and stored logs would replay differently. If the change is meant, add the next format.Rules,
make the change only for entries of those, and record their log:
    go test ./internal/kv -run TestRecordALog -record`

// recording is what a log's file holds.
type recording struct {
	// Defaults are the numbers that decide outcomes in a real group, and which the log replaces by smaller ones.
	Defaults []int64
	Steps    []step
}

// step is one call that changes the state. One of its first fields is set.
type step struct {
	Entry *Entry
	Reset *Reset
	Found uint64
	// Opens follows a ballot's first entry.
	Opens *ballot
	// Lose destroys the chunks that have any of these strings.
	Lose []string

	Result result
}

type ballot struct {
	Manifest uint16
	Seats    protocol.Seats
	Rules    format.Rules
}

type result struct {
	Root checksum.Hash
	Work int64
	// Outcome is a hash of the responses, the changes, and all else that the call returned.
	Outcome uint64
}

func defaults() []int64 {
	l := Limits{}.orDefaults()
	return []int64{
		l.QuotaBytes, l.HistoryBytes, l.Leases, l.Sessions, l.SessionBytes, l.ResponseBytes,
		l.Work, l.ShareWork, l.ShareBytes, l.SliceBytes, l.chunks, merkle.DefaultChunkSize,
	}
}

func newRecordingRig(t testing.TB) rig {
	return newRig(t, Limits{
		Members: protocol.Founding(3), QuotaBytes: 8 << 20, HistoryBytes: 200_000, Leases: 40, Sessions: 12, SessionBytes: 400_000,
		ResponseBytes: 100_000, Work: 400_000, ShareWork: 80_000, ShareBytes: 100_000, SliceBytes: 30_000,
	})
}

// take makes a step, as a replica would.
func (r *rig) take(s *step) (result, Outcome) {
	var o Outcome
	switch {
	case s.Entry != nil && r.tx.store.Incomplete():
		o = r.Replay(*s.Entry, 0)
	case s.Entry != nil:
		var claims [][]byte
		o, claims = r.ApplyTentatively(*s.Entry, 0)
		r.Credit(claims)
	case s.Reset != nil:
		o = r.Reset(*s.Reset)
	case s.Found != 0:
		o = r.Found(s.Found)
	case s.Opens != nil:
		if r.Follow(protocol.NewMembership(s.Opens.Manifest, s.Opens.Seats, 0)); s.Opens.Rules >= format.Rules7 {
			r.TakeFormat7()
		}
	default:
		*r = r.reloadWithout(func(chunk []byte) bool {
			return slices.ContainsFunc(s.Lose, func(part string) bool { return bytes.Contains(chunk, text(part)) })
		})
	}
	sum := xxh3.Hash(fmt.Append(nil, o.Responses, xxh3.Hash(o.Changes), o.Epoch, o.Index, o.NeedsReset, o.BackupEpoch))
	return result{Work: r.tx.store.Work(), Root: r.tx.store.Root(), Outcome: sum}, o
}

func (log *recording) fingerprint() string {
	sum := xxh3.New()
	fmt.Fprint(sum, log.Defaults)
	for _, s := range log.Steps {
		fmt.Fprint(sum, s.Result.Root[:], s.Result.Work, s.Result.Outcome)
	}
	return fmt.Sprintf("%08x", sum.Sum64()>>32)
}

func recordingPath(rules format.Rules) string { return fmt.Sprintf("testdata/apply-%d.log.zst", rules) }

func readRecording(t *testing.T, rules format.Rules) (log recording) {
	packed, err := os.ReadFile(recordingPath(rules))
	if err == nil {
		packed, err = zstd.DecodeTo(nil, packed)
	}
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(packed)).Decode(&log)
	}
	if err != nil {
		t.Fatal(err, newRulesAdvice)
	}
	return log
}

func TestEachRecordedLogReplaysAsItFirstRan(t *testing.T) {
	for rules := range format.Current + 1 {
		if !rules.Known() {
			continue
		}
		t.Run(fmt.Sprint("rules=", rules), func(t *testing.T) {
			log := readRecording(t, rules)
			if got := log.fingerprint(); got != fingerprints[rules] {
				t.Errorf("the log's fingerprint is %s, and the source says %q", got, fingerprints[rules])
			}
			if !slices.Equal(defaults(), log.Defaults) {
				t.Errorf("the limits were %d, and are %d.%s", log.Defaults, defaults(), newRulesAdvice)
			}
			log.replay(t, len(log.Steps))
			log.replay(t, 37)
		})
	}
}

// replay takes the state through a checkpoint after every so many steps.
func (log *recording) replay(t *testing.T, reloadEvery int) {
	r := newRecordingRig(t)
	for i, s := range log.Steps {
		if got, _ := r.take(&s); got != s.Result {
			t.Fatalf("step %d gave %x, and now gives %x.%s", i, s.Result, got, newRulesAdvice)
		}
		if (i+1)%reloadEvery == 0 && !r.tx.store.Incomplete() {
			r = r.reload(func() bool { return false })
		}
	}
}

func unlabelled(wrapped []byte) *pb.Request {
	_, wrapped = SplitLabel(wrapped)
	r, _ := pb.UnwrapRequest(wrapped)
	return r
}

// kinds names the kinds of request and of claim in a batch.
func kinds(batch Batch, found map[string]bool) {
	data, _ := Unpack(nil, batch.Data)
	for author, wrapped := range Requests(data) {
		if author == ByOperator {
			found["vote for settings"] = true
		} else if author == ByClock {
			_, claim, tags := cutClock(wrapped)
			found[fmt.Sprint("claim with tags: ", tags)] = true
			found["claim of a spell"] = found["claim of a spell"] || tags > 1 && claim[0] == spellTag
		} else if r := unlabelled(wrapped); r != nil {
			message := r.ProtoReflect()
			found[string(message.WhichOneof(message.Descriptor().Oneofs().ByName("op")).Name())] = true
		}
	}
}

func TestTheRecordedLogHasEveryKindOfWriteAndClaim(t *testing.T) {
	found := map[string]bool{}
	for _, s := range readRecording(t, format.Current).Steps {
		for i := 0; s.Entry != nil && i < len(s.Entry.Batches); i++ {
			kinds(s.Entry.Batches[i], found)
		}
	}
	wanted := []string{
		"vote for settings", "claim with tags: 0", "claim with tags: 1", "claim with tags: 2", "claim of a spell",
		"txn", "revocations", "next_manifest", // which write only if they have some content
	}
	ops := new(pb.Request).ProtoReflect().Descriptor().Oneofs().ByName("op").Fields()
	for i := range ops.Len() {
		r := new(pb.Request)
		if r.ProtoReflect().Mutable(ops.Get(i)); !ReadOnly(r) {
			wanted = append(wanted, string(ops.Get(i).Name()))
		}
	}
	for _, kind := range wanted {
		if !found[kind] {
			t.Errorf("it has no %s. Add that to recorder_test.go.%s", kind, newRulesAdvice)
		}
	}
}

// A log catches only the changes that it reaches.
func TestTheRecordedLogReachesMostOfTheCodeThatApplies(t *testing.T) {
	slow.Test(t)
	const leastPercent = 80
	// These serve reads, or one replica's timers. Every other file counts, and so does a new one.
	notApplying := []string{"backup", "census", "claims", "count", "events", "lease_watch", "overtaken", "pace", "reads", "reread", "timers"}
	profile, only := filepath.Join(t.TempDir(), "profile"), fmt.Sprint("TestEachRecordedLogReplaysAsItFirstRan/rules=", format.Current)
	if output, err := exec.CommandContext(t.Context(), "go", "test", "-run", only, "-coverprofile", profile).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	blocks, _ := os.ReadFile(profile)
	var reached, all int
	for line := range strings.Lines(string(blocks)) {
		var place string
		var statements, runs int
		_, err := fmt.Sscan(line, &place, &statements, &runs)
		if err == nil && !slices.ContainsFunc(notApplying, func(name string) bool { return strings.HasPrefix(filepath.Base(place), name) }) {
			reached, all = reached+statements*min(runs, 1), all+statements
		}
	}
	if t.Logf("it reaches %d of %d statements", reached, all); all == 0 || 100*reached < leastPercent*all {
		t.Errorf("that is under %d%%. Add to recorder_test.go.%s", leastPercent, newRulesAdvice)
	}
}
