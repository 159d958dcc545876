package mirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"filippo.io/age"
	"google.golang.org/protobuf/proto"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

func story(t *testing.T, seed uint64, tell func(*testing.T, *site)) {
	synctest.Test(t, func(t *testing.T) { tell(t, newSite(t, seed)) })
}

func TestEveryCutIsTheGroupsStateThroughCrashesRollCallsAndCompactions(t *testing.T) {
	slow.Test(t)
	for seed := range uint64(2) {
		story(t, seed, func(t *testing.T, s *site) {
			s.Keep = 40 * time.Second // for a base in every ten
			s.run(2 * time.Second)
			began, written := time.Now(), map[string][]byte{}
			for time.Since(began) < 30*time.Second {
				s.run(time.Duration(s.random.IntN(3000)) * time.Millisecond)
				switch last := s.files()[len(s.files())-1]; s.random.IntN(4) {
				case 0:
					s.rollCall()
				case 1:
					s.do(&pb.Request{Op: &pb.Request_Compact{Compact: &pb.CompactRequest{Revision: int64(s.machine.Index())}}})
				case 2: // It had begun another frame.
					edit(last.path, func(data []byte) []byte { return append(data, data[len(title):][:1+s.random.IntN(60)]...) })
				}
				s.churn(s.random.IntN(300))
				for _, f := range s.files() {
					now := must(os.ReadFile(f.path))
					if !bytes.HasPrefix(now, written[f.path]) {
						t.Fatal(f.path, "was rewritten")
					}
					written[f.path] = now
				}
			}
			s.run(2 * time.Second)
			s.isCurrent(latest)
			for at := began; at.Before(time.Now()); at = at.Add(700 * time.Millisecond) {
				must(s.read(at))
			}
		})
	}
}

func TestARollCallNeedsNoBaseAndLeavesNoGap(t *testing.T) {
	story(t, 1, func(t *testing.T, s *site) {
		s.start()
		for _, pause := range []time.Duration{55 * time.Millisecond, 2 * time.Second, 0} {
			time.Sleep(pause)
			s.rollCall()
		}
		time.Sleep(2 * time.Second)
		if s.isCurrent(latest); s.figures.Bases.Load() != 1 || s.figures.Gaps.Load() != 0 {
			t.Error(s.figures.Bases.Load(), "bases")
		}
	})
}

func TestAnEpochThatLosesNothingLeavesAGapAndAsksNothing(t *testing.T) {
	story(t, 1, func(t *testing.T, s *site) {
		s.start()
		time.Sleep(2 * time.Second)
		s.open(kv.Reset{})
		time.Sleep(3 * time.Second)
		if s.isCurrent(latest); s.figures.Gaps.Load() != 1 || s.figures.Losses.Load() != 0 || len(must(Survey(s.Dir))) != 2 {
			t.Error(Survey(s.Dir))
		}
	})
}

func TestAFileThatIsMissingAfterAGapGivesNoOlderCut(t *testing.T) {
	story(t, 1, func(t *testing.T, s *site) {
		s.run(2 * time.Second)
		before := must(s.read(latest))
		s.open(kv.Reset{})
		s.run(2 * time.Second)
		s.run(time.Second)
		files := s.files()
		must(0, os.Remove(files[folder{files: files}.bases()[1].closes].path))
		if cut, err := s.read(latest); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), Time(before)) {
			t.Error(cut, err)
		}
		if spans := must(Survey(s.Dir)); spans[len(spans)-1].Damage == nil {
			t.Error(spans)
		}
		must(s.read(before))
		s.run(5 * time.Second)
		s.isCurrent(latest)
	})
}

func TestTheLastCutBeforeALossIsKeptAndARestoreAsksWhichSide(t *testing.T) {
	for name, loss := range map[string]kv.Reset{"a reset": {Lossy: true, Kept: 1 << 50}, "a roll call on old disks": {RollCall: true, Lossy: true, Kept: 100}} {
		for _, running := range []bool{true, false} {
			story(t, 1, func(t *testing.T, s *site) {
				s.Keep, s.writes = 10*time.Second, 2
				s.start()
				if time.Sleep(3250 * time.Millisecond); !running {
					s.stop()
				}
				before := must(s.read(latest))
				if s.open(loss); !running {
					s.start()
				}
				time.Sleep(20 * time.Second)
				if _, err := s.read(latest); err == nil || !strings.Contains(err.Error(), "--at "+Time(before)) || s.figures.Losses.Load() != 1 {
					t.Fatal(name, err)
				}
				s.isCurrent(time.Now())
				if cut := must(s.read(before)); !cut.Equal(before) {
					t.Error(name, cut, before)
				}
				must(0, os.RemoveAll(filepath.Dir(s.files()[0].path)))
				s.isCurrent(latest)
			})
		}
	}
}

var lastTime = regexp.MustCompile(`can be had is (\S+)`)

func TestDamageNeverGivesAWrongOrSilentlyOlderCut(t *testing.T) {
	slow.Test(t)
	story(t, 1, func(t *testing.T, s *site) {
		s.Keep = 20 * time.Second
		for range 6 {
			s.run(1600 * time.Millisecond)
		}
		files, last, refused, offered := s.files(), must(s.read(latest)), 0, 0
		for i := range 150 {
			hit := s.random.IntN(len(files))
			var undo func()
			switch path := files[hit].path; {
			case i%3 == 0 || hit == len(files)-1: // Nothing can tell that the very end is missing.
				undo = edit(path, func(data []byte) []byte {
					data[s.random.IntN([]int{len(data), 100}[i%2])] ^= 1 << s.random.IntN(8)
					return data
				})
			case i%3 == 1:
				undo = edit(path, func(data []byte) []byte { return data[:s.random.IntN(len(data))] })
			default:
				undo = edit(path, slices.Clone)
				must(0, os.Remove(path))
			}
			cut, err := s.read(latest)
			if err == nil && !cut.Equal(last) || err != nil && !errors.Is(err, ErrDamaged) {
				t.Fatal(i, files[hit].path, cut, err)
			}
			if err != nil {
				refused++
				if found := lastTime.FindStringSubmatch(err.Error()); found != nil {
					if at := must(time.Parse(time.RFC3339, found[1])); !must(s.read(at)).Equal(at) {
						t.Fatal(err)
					}
					offered++
				}
				if !slices.ContainsFunc(must(Survey(s.Dir)), func(span Span) bool { return span.Damage != nil }) {
					t.Fatal("a survey misses that", err)
				}
			}
			undo()
		}
		if refused < 30 || offered < 30 || refused == 150 {
			t.Error(refused, "were refused, and", offered, "named a time")
		}
	})
}

func TestAMirrorMendsItsFiles(t *testing.T) {
	flip := func(data []byte) []byte { data[len(data)/2] ^= 1; return data }
	for name, spoil := range map[string]func(s *site, files []file){
		"a bit of the base":   func(_ *site, files []file) { edit(files[0].path, flip) },
		"a bit of the end":    func(_ *site, files []file) { edit(files[len(files)-1].path, flip) },
		"the base is removed": func(_ *site, files []file) { os.Remove(files[0].path) },
		"the end is removed":  func(_ *site, files []file) { os.Remove(files[len(files)-1].path) },
		"all is removed":      func(_ *site, files []file) { os.RemoveAll(filepath.Dir(files[0].path)) },
	} {
		for _, running := range []bool{true, false} {
			t.Run(fmt.Sprint(name, running), func(t *testing.T) {
				story(t, 1, func(_ *testing.T, s *site) {
					s.writes = 4
					s.start()
					if time.Sleep(2250 * time.Millisecond); !running {
						s.stop()
					}
					if spoil(s, s.files()); !running {
						s.start()
					}
					time.Sleep(5 * time.Second)
					s.isCurrent(latest)
				})
			})
		}
	}
}

func TestACursorThatIsCorruptedInMemorySkipsNothing(t *testing.T) {
	story(t, 1, func(t *testing.T, s *site) {
		s.start()
		time.Sleep(2250 * time.Millisecond)
		s.locked(func() {
			s.churn(100)
			s.tamper = func(r *pb.MirrorRequest) {
				r.From.Revision, r.From.Index, s.tamper = r.From.Revision+20, r.From.Index+20, nil
			}
		})
		time.Sleep(time.Second)
		if _, err := s.read(latest); !errors.Is(err, ErrDamaged) {
			t.Fatal(err)
		}
		time.Sleep(4 * time.Second)
		s.isCurrent(latest)
	})
}

func TestAPieceThatWasAlteredBeforeItWasStoredIsRefused(t *testing.T) {
	for name, alter := range map[string]func(*pb.Piece, []byte) []byte{
		"a bit": func(_ *pb.Piece, wrapped []byte) []byte { wrapped[len(wrapped)/2] ^= 1; return wrapped },
		"a lease": func(p *pb.Piece, _ []byte) []byte {
			p.Cut.Leases[0].Ttl++
			return kvapi.WrapPiece(p)
		},
		"a counter's producer": func(p *pb.Piece, _ []byte) []byte {
			p.Cut.Producers[0].Sequence--
			return kvapi.WrapPiece(p)
		},
		"a deletion that its label hides": func(p *pb.Piece, _ []byte) []byte {
			p.Endings = []*pb.Ending{{Revision: p.To.Revision, Key: []byte("k"), RangeEnd: []byte("l")}}
			return kvapi.WrapPiece(p)
		},
		"a shorter value": func(p *pb.Piece, _ []byte) []byte {
			p.Cut.Summary.DataBytes++
			return kvapi.WrapPiece(p)
		},
	} {
		story(t, 1, func(t *testing.T, s *site) {
			s.writes = 0
			s.run(time.Second)
			s.run(100 * time.Millisecond) // which stores one cut, with whole lists
			last := s.files()[len(s.files())-1]
			for f := range last.frames() {
				piece := must(f.open(nil))
				_, encoded, _ := newFrame(f.Label, alter(piece, kvapi.WrapPiece(piece)), nil, nil)
				edit(last.path, func([]byte) []byte { return append([]byte(title), encoded...) })
				break
			}
			if _, err := s.read(latest); !errors.Is(err, ErrDamaged) {
				t.Error(name, err)
			}
		})
	}
}

func TestOldFilesGoByAgeAndBySize(t *testing.T) {
	slow.Test(t)
	story(t, 1, func(t *testing.T, s *site) {
		s.Keep = 12 * time.Second
		s.run(40 * time.Second)
		must(s.read(time.Now().Add(-s.Keep)))
		if _, err := s.read(time.Now().Add(-2 * s.Keep)); err == nil || !strings.Contains(err.Error(), "the first time that can be had") {
			t.Error(err)
		}
		s.Keep, s.MaxBytes = time.Hour, sizeOf(s.files())
		s.run(40 * time.Second)
		if s.isCurrent(latest); sizeOf(s.files()) > s.MaxBytes*3/2 {
			t.Error(sizeOf(s.files()), "bytes, for a limit of", s.MaxBytes)
		}
	})
}

func TestAnEncryptedMirrorGoesOnWithoutThePrivateKey(t *testing.T) {
	story(t, 1, func(t *testing.T, s *site) {
		first, second := must(age.GenerateHybridIdentity()), must(age.GenerateHybridIdentity())
		s.Recipients = []age.Recipient{first.Recipient()}
		secret := []byte("a rare text, which no compression shortens")
		s.do(&pb.Request{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: secret, Value: secret}}})
		s.run(2 * time.Second)
		s.run(2 * time.Second)
		for _, f := range s.files() {
			if bytes.Contains(must(os.ReadFile(f.path)), secret[:11]) {
				t.Error(f.path, "shows a key")
			}
		}
		for _, s.identities = range [][]age.Identity{nil, {second}} {
			if _, err := s.read(latest); !errors.Is(err, backup.ErrEncrypted) {
				t.Error(err)
			}
		}
		s.identities = []age.Identity{first}
		if s.isCurrent(latest); s.figures.Bases.Load() != 0 {
			t.Error("it took another base")
		}
		s.Recipients, s.identities = []age.Recipient{second.Recipient()}, []age.Identity{second}
		s.run(2 * time.Second)
		s.isCurrent(latest)
	})
}

func TestAnEncryptedMirrorDoesNotGoOnInTheClear(t *testing.T) {
	story(t, 1, func(t *testing.T, s *site) {
		s.Recipients = []age.Recipient{must(age.GenerateHybridIdentity()).Recipient()}
		s.run(time.Second)
		s.Recipients = nil
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		before := sizeOf(s.files())
		if err := Follow(ctx, s.Options, new(Figures)); !errors.Is(err, backup.ErrEncrypted) || sizeOf(s.files()) != before {
			t.Error(err, sizeOf(s.files())-before, "bytes were written")
		}
	})
}

func TestTheFilesHaveTheTrailAndTheLatestRevocations(t *testing.T) {
	story(t, 1, func(t *testing.T, s *site) {
		var version []byte
		for _, list := range []string{"first", "second"} {
			version = s.do(&pb.Request{Op: &pb.Request_Revocations{Revocations: &pb.RevocationsRequest{Seen: version, Replacement: []byte(list)}}}).GetRevocations().GetVersion()
			s.Keep = 10 * time.Second
			s.run(8 * time.Second)
			if got := must(Revocations(s.Dir, nil)); len(got) != 1 || string(got[0]) != list {
				t.Errorf("%q, want %s", got, list)
			}
		}
		s.writes = 0
		s.run(time.Second)
		for _, request := range []*pb.AuditRequest{{Key: []byte("k1"), RangeEnd: []byte("k2")}, {Key: []byte("k150"), SinceMillis: time.Now().UnixMilli() - 16000}} {
			got := must(must(Find(s.Dir, latest)).Audit(request, nil))
			var want []*pb.AuditRecord
			for more := true; more; more = request.Cursor != 0 {
				page := s.do(&pb.Request{Op: &pb.Request_Audit{Audit: request}}).GetAudit()
				want, request.Cursor = append(want, page.GetRecords()...), page.GetCursor()
			}
			if len(want) == 0 || !slices.EqualFunc(got, want, func(a, b *pb.AuditRecord) bool { return proto.Equal(a, b) }) {
				t.Error(len(got), "records, want", len(want))
			}
		}
		if _, err := must(Find(s.Dir, latest)).Audit(&pb.AuditRequest{Key: []byte("k2")}, nil); !errors.Is(err, pb.Error_ERROR_NOT_AUDITED) {
			t.Error(err)
		}
	})
}

func TestADirectoryTakesOneMirrorOfOneGroup(t *testing.T) {
	story(t, 1, func(t *testing.T, s *site) {
		s.start()
		time.Sleep(time.Second)
		other := s.Options
		other.Group, other.Log = func() uint64 { return 8 }, slog.New(slog.DiscardHandler)
		if err := Follow(t.Context(), other, new(Figures)); err == nil || !strings.Contains(err.Error(), "another mirror") {
			t.Error(err)
		}
		s.stop()
		if err := Follow(t.Context(), other, new(Figures)); !errors.Is(err, errOtherGroup) {
			t.Error(err)
		}
	})
}

// The files in testdata were written by the first program that had a mirror.
func TestFilesOfFormatOneCanBeRead(t *testing.T) {
	moment := must(Find("testdata/format-1", latest))
	if verified := must(moment.Verify(nil)); verified.Keys == 0 || verified.Leases == 0 || verified.Producers == 0 || len(verified.Audited) != 1 {
		t.Error(verified.Summary)
	}
}

func FuzzFrames(f *testing.F) {
	for _, path := range must(fs.Glob(os.DirFS("testdata"), "format-1/*/*")) {
		f.Add(must(os.ReadFile("testdata/" + path)))
	}
	f.Fuzz(func(_ *testing.T, data []byte) {
		var state replay
		for next, err := range readFrames(bytes.NewReader(data), "") {
			if err == nil {
				piece, err := next.open(nil)
				_, _ = state.add(opened{next, piece, err}, next.sum)
			}
		}
		if piece := new(pb.Piece); piece.UnmarshalVT(data) == nil {
			_, _ = state.add(opened{frame: &frame{Label: new(pb.Label)}, piece: piece}, nil)
		}
	})
}
