package server

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

func TestLaterFormatIsLeftAloneAndCorruptionInItsPlaceIsHealed(t *testing.T) {
	group := startGroup(t, 3)
	written, m := group[0].put("k", "v"), group[2]
	stop(m)
	mark, err := os.ReadFile(m.Mark)
	must(t, err)
	// As every program to come must begin a frame.
	mark[2] = format.Disk + 1
	binary.LittleEndian.PutUint64(mark[48:], xxh3.HashSeed(mark[:48], xxh3.Hash(m.Secret[:])+uint64(mark[2])<<56))
	must(t, os.WriteFile(m.Mark, mark, 0o600))

	start(m)
	before := m.progress.Load()
	eventually(t, func(context.Context) error {
		if code, text := m.page("/readyz"); code != http.StatusServiceUnavailable || !strings.Contains(text, "install the later") || m.progress.Load() < before+15 {
			return errors.New(text)
		}
		return nil
	})
	if now, _ := os.ReadFile(m.Mark); !bytes.Equal(now, mark) {
		t.Fatal("the mark was changed")
	}

	mark[2]++
	must(t, os.WriteFile(m.Mark, mark, 0o600))
	agree(t, group...)
	m.reads("k", "v", written)
}

func TestALogOfLaterRulesIsLeftAlone(t *testing.T) {
	m := newGroup(t, 1)[0]
	files, mark := ReplicaConfig(m.Config), protocol.FirstMark(m.Secret[:], 1, 0)
	mark.Head.Rules = format.Current + 1
	m.Signer().SignEntry(&mark.Head)
	m.Signer().SignMark(&mark)
	log, _, err := wal.Open(files.Log, files.Marks, files.MarkName, files.Binding, wal.Options{Secret: files.Secret}, func(checksum.Hash, []byte) (uint64, bool) { return 0, false })
	must(t, err)
	must(t, errors.Join(log.Append(nil, protocol.Encode(nil, &mark)), log.Close()))
	want, _ := os.ReadFile(m.Mark)
	if err := claimFiles(m.Config); !errors.Is(err, errOutdated) {
		t.Error("a volume that comes late with such files gives", err)
	}
	start(m)
	eventually(t, func(context.Context) error {
		if _, text := m.page("/readyz"); !strings.Contains(text, "install the later") {
			return errors.New(text)
		}
		return nil
	})
	if now, _ := os.ReadFile(m.Mark); !bytes.Equal(now, want) {
		t.Fatal("the mark was changed")
	}
}

// rewriteAsEarlier turns a file's frames into those of a format that is too old to open, under a secret.
func rewriteAsEarlier(t *testing.T, path string, secret []byte) []byte {
	content, err := os.ReadFile(path)
	must(t, err)
	for offset := 0; offset+56 <= len(content); offset++ {
		if header := content[offset:]; bytes.HasPrefix(header, []byte{0xf7, 'K', format.Disk}) {
			header[2] = format.OldestDisk - 1
			binary.LittleEndian.PutUint64(header[48:], xxh3.HashSeed(header[:48], xxh3.Hash(secret)+uint64(offset)+uint64(header[2])<<56))
		}
	}
	must(t, os.WriteFile(path, content, 0o600))
	return content
}

func TestEarlierFormatIsLeftAlone(t *testing.T) {
	m := newGroup(t, 1)[0]
	log := filepath.Join(m.DataDir, LogDirectory, "log-0001")
	want := rewriteAsEarlier(t, log, m.Secret[:])
	start(m)
	eventually(t, func(context.Context) error {
		if _, text := m.page("/readyz"); !strings.Contains(text, "install the earlier") {
			return errors.New(text)
		}
		return nil
	})
	if now, _ := os.ReadFile(log); !bytes.Equal(now, want) {
		t.Fatal("the log was changed")
	}
}

func TestAnEarlierGroupsFilesAreSetAside(t *testing.T) {
	m := newGroup(t, 1)[0]
	must(t, os.Remove(filepath.Join(m.DataDir, config.SpareFile)))
	must(t, claimFiles(m.Config)) // its own log stays
	want := rewriteAsEarlier(t, filepath.Join(m.DataDir, LogDirectory, "log-0001"), []byte("another secret"))
	must(t, claimFiles(m.Config))
	kept, _ := filepath.Glob(filepath.Join(m.DataDir, foreignPrefix+"*", LogDirectory, "log-0001"))
	if len(kept) != 1 {
		t.Fatalf("%d logs were set aside", len(kept))
	}
	if now, _ := os.ReadFile(kept[0]); !bytes.Equal(now, want) {
		t.Fatal("the log was changed")
	}
}

func TestALateVolumeIsCheckedBeforeItIsUsed(t *testing.T) {
	for name, foreign := range map[string]bool{"this group": false, "another group": true} {
		t.Run(name, func(t *testing.T) {
			m := newGroup(t, 1)[0]
			secret, log := m.Secret[:], filepath.Join(LogDirectory, "log-0001")
			if foreign {
				secret = []byte("another secret")
				must(t, os.Remove(filepath.Join(m.DataDir, config.SpareFile)))
			}
			want := rewriteAsEarlier(t, filepath.Join(m.DataDir, log), secret)
			must(t, os.Rename(m.DataDir, m.DataDir+".away"))
			must(t, os.Symlink(m.DataDir+".volume", m.DataDir))
			says := func(words string) {
				eventually(t, func(context.Context) error {
					if _, text := m.page("/readyz"); !strings.Contains(text, words) {
						return errors.New(text)
					}
					return nil
				})
			}
			start(m)
			says("waits for its volume")
			must(t, os.Rename(m.DataDir+".away", m.DataDir+".volume"))
			if foreign {
				log = filepath.Join(foreignPrefix+"*", log)
			} else {
				says("install the earlier")
			}
			eventually(t, func(context.Context) error {
				kept, _ := filepath.Glob(filepath.Join(m.DataDir, log))
				if len(kept) != 1 {
					return errors.New("the log is not there")
				}
				if now, _ := os.ReadFile(kept[0]); !bytes.Equal(now, want) {
					return errors.New("the log was changed")
				}
				return nil
			})
		})
	}
}

// The test may run as root, which can read anything. So the error is that of a link whose volume is late.
func TestFilesThatCouldNotBeReadAtTheStartAreCheckedLater(t *testing.T) {
	for name, foreign := range map[string]bool{"another format": false, "another group": true} {
		t.Run(name, func(t *testing.T) {
			m := newGroup(t, 1)[0]
			secret, log := m.Secret[:], filepath.Join(m.DataDir, LogDirectory)
			if foreign {
				secret = []byte("another secret")
			}
			must(t, os.Remove(filepath.Join(m.DataDir, config.SpareFile)))
			want := rewriteAsEarlier(t, filepath.Join(log, "log-0001"), secret)
			checkpoint := filepath.Join(CheckpointDirectory, "pieces-00000001")
			must(t, os.Mkdir(filepath.Join(m.DataDir, CheckpointDirectory), 0o700))
			must(t, os.WriteFile(filepath.Join(m.DataDir, checkpoint), want, 0o600))
			must(t, os.Rename(log, m.DataDir+".away"))
			must(t, os.Symlink(m.DataDir+".volume", log))
			says := func(words string) {
				eventually(t, func(context.Context) error {
					if _, text := m.page("/readyz"); !strings.Contains(text, words) {
						return errors.New(text)
					}
					return nil
				})
			}
			start(m)
			says("waits for its volume")
			must(t, os.Rename(m.DataDir+".away", m.DataDir+".volume"))
			if foreign {
				checkpoint = filepath.Join(foreignPrefix+"*", checkpoint)
			} else {
				says("install the earlier")
			}
			eventually(t, func(context.Context) error {
				kept, _ := filepath.Glob(filepath.Join(m.DataDir, checkpoint))
				for _, path := range []string{strings.Join(kept, ""), m.DataDir + ".volume/log-0001"} {
					if now, _ := os.ReadFile(path); !bytes.Equal(now, want) {
						return errors.New("a file was changed, or is not there: " + path)
					}
				}
				return nil
			})
		})
	}
}

func TestFilesOfUnknownOriginAreSetAside(t *testing.T) {
	for name, harm := range map[string]func(m *member, log, spare string){
		"a log that was given up unread": func(_ *member, log, _ string) { must(t, os.Rename(log, log+".junk")) },
		"another group's log, and a spare that cannot be read": func(m *member, _, spare string) {
			m.Secret[0]++
			must(t, syscall.Mkfifo(spare, 0o600))
		},
	} {
		m := newGroup(t, 1)[0]
		spare := filepath.Join(m.DataDir, config.SpareFile)
		must(t, os.Remove(spare))
		must(t, os.Mkdir(filepath.Join(m.DataDir, CheckpointDirectory), 0o700))
		harm(m, filepath.Join(m.DataDir, LogDirectory, "log-0001"), spare)
		must(t, claimFiles(m.Config))
		if kept, _ := filepath.Glob(filepath.Join(m.DataDir, foreignPrefix+"*", CheckpointDirectory)); len(kept) != 1 {
			t.Errorf("%s: the checkpoints were not set aside", name)
		}
	}
}

func (m *member) saveCheckpoint(key checksum.Key) {
	store, err := checkpoint.Open(ReplicaConfig(m.Config).Checkpoints, checkpoint.Options{Key: key})
	must(m.t, err)
	state := merkle.New(merkle.Options{Key: key})
	state.Put([]byte("k"), []byte("v"))
	for store.Save(state.Snapshot()); !slices.Contains(store.Report().Held, state.Root()); store.Step() {
		must(m.t, errors.Join(store.Err(), store.Report().WriteErr))
		store.Tick(0)
	}
	store.Close()
}

func TestCheckpointsBesideALogThatWasGivenUpShowWhoseTheyAre(t *testing.T) {
	for name, own := range map[string]bool{"this group's": true, "another group's": false} {
		m := newGroup(t, 1)[0]
		key := m.HashKey
		if !own {
			key = checksum.NewKey([32]byte{1})
		}
		m.saveCheckpoint(key)
		log := filepath.Join(m.DataDir, LogDirectory)
		must(t, errors.Join(os.Remove(filepath.Join(m.DataDir, config.SpareFile)), os.Rename(log, log+".junk")))
		must(t, claimFiles(m.Config))
		if _, err := os.Stat(filepath.Join(m.DataDir, CheckpointDirectory)); (err == nil) != own {
			t.Errorf("%s checkpoints: %v", name, err)
		}
	}
}

func TestALogThatWasGivenUpBeforeTheFirstCheckpointMakesNoForeignData(t *testing.T) {
	m := newGroup(t, 1)[0]
	log := filepath.Join(m.DataDir, LogDirectory)
	must(t, errors.Join(os.Remove(filepath.Join(m.DataDir, config.SpareFile)), os.Rename(log, log+".junk")))
	must(t, claimFiles(m.Config))
	if aside, _ := filepath.Glob(filepath.Join(m.DataDir, foreignPrefix+"*")); len(aside) > 0 {
		t.Errorf("it made %q", aside)
	}
}

func TestALogOfAnotherFormatIsNeverOpened(t *testing.T) {
	m := newGroup(t, 1)[0]
	rewriteAsEarlier(t, filepath.Join(m.DataDir, LogDirectory, "log-0001"), m.Secret[:])
	files := ReplicaConfig(m.Config)
	_, _, err := wal.Open(files.Log, files.Marks, files.MarkName, files.Binding, wal.Options{Secret: files.Secret},
		func(checksum.Hash, []byte) (uint64, bool) { return 0, true })
	if !errors.Is(err, wal.ErrFormat) {
		t.Errorf("it opens with %v", err)
	}
}
