package inject

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/store"
	"github.com/keelhaul/keelhaul/internal/sum"
	"github.com/keelhaul/keelhaul/internal/wal"
)

// logFiles is what the names of the log's files have in common.
const logFiles = "log-"

// openLog is a stopped replica's log, opened with the replica's own keys.
type openLog struct {
	*wal.Log
	wal.Recovered
	names []sum.Hash
}

func inLog(fault func(*job, openLog) error) func(*job) error {
	return func(j *job) error {
		if supervisor, _ := j.Processes(); supervisor != 0 {
			return errors.New("stop the replica first: its log can have only one writer")
		}
		j.In = logFiles
		files := j.files()
		if len(files) == 0 {
			return fmt.Errorf("%w: there is no log", ErrNoTarget)
		}
		var log openLog
		var err error
		log.Log, log.Recovered, err = wal.Open(disk.OS(filepath.Dir(files[0].path)), disk.OS(filepath.Dir(j.Mark)), filepath.Base(j.Mark),
			j.Binding(), wal.Options{Secret: j.Secret[:]}, func(name sum.Hash, _ []byte) (uint64, bool) {
				log.names = append(log.names, name)
				return 0, true
			})
		if err != nil {
			return err
		}
		return errors.Join(fault(j, log), log.Close())
	}
}

// forgeRecord rewrites records under their own names, and spoils the originals
// so that the forgeries are all that the replica can find.
func forgeRecord(j *job, log openLog) error {
	var forged []wal.Record
	for _, i := range j.some(len(log.names)) {
		data, err := log.Read(log.names[i])
		if err != nil || len(data) == 0 {
			continue
		}
		// A record's requests come last.
		at := len(data) - 1 - j.random.IntN(min(len(data), 64))
		data[at] ^= 1 << j.random.IntN(8)
		forged = append(forged, wal.Record{Name: log.names[i], Data: data})
		j.say("record %v: changed byte %d of %d", log.names[i], at, len(data))
	}
	if len(forged) == 0 {
		return fmt.Errorf("%w: the log is empty", ErrNoTarget)
	}
	for _, f := range j.files() {
		content, err := os.ReadFile(f.path)
		if err != nil {
			return err
		}
		for _, record := range forged {
			log.Drop(record.Name)
			// A frame's header has its name, then 16 bytes of checksums, then the data.
			for at := 0; ; at++ {
				skip := bytes.Index(content[at:], record.Name[:])
				if at += skip; skip < 0 {
					break
				}
				if body := content[min(at+32, len(content)):]; isForgedFrom(record.Data, body) {
					content[at] ^= 1
				}
			}
		}
		if err := overwrite(f, bytes.NewReader(content)); err != nil {
			return err
		}
	}
	return log.Append(forged, nil)
}

// isForgedFrom reports whether original begins with all but one byte of forged.
func isForgedFrom(forged, original []byte) bool {
	differences := 0
	for i := 0; i < len(forged) && i < len(original) && differences < 2; i++ {
		if forged[i] != original[i] {
			differences++
		}
	}
	return differences == 1
}

// forgePiece changes chunks in one of the shelf's files, and the checksums in
// their frames. It spoils the file's table, so the frames are what is believed.
func forgePiece(j *job) error {
	j.In = Checkpoints
	files := j.files()
	for _, i := range j.random.Perm(len(files)) {
		content, err := os.ReadFile(files[i].path)
		frames := chunkFrames(content)
		if err != nil || len(frames) == 0 {
			continue
		}
		for _, i := range j.some(len(frames)) {
			checksum, chunk := frames[i][8:frameHeader], frames[i][frameHeader:]
			was := sum.Of(chunk)
			chunk[len(chunk)-1] ^= 1 << j.random.IntN(8)
			now := sum.Of(chunk)
			copy(checksum, now[:])
			j.say("chunk %v: changed its last record, and it is now %v", was, now)
		}
		content[len(content)-1] ^= 1
		return overwrite(file{files[i].path, int64(len(content))}, bytes.NewReader(content))
	}
	return fmt.Errorf("%w: there is no checkpoint", ErrNoTarget)
}

// A piece's frame is its size, a guard, and half of its hash.
const frameHeader = 16

func chunkFrames(content []byte) (frames [][]byte) {
	for len(content) > frameHeader {
		size := int(binary.LittleEndian.Uint32(content) & (1<<26 - 1))
		if size == 0 || frameHeader+size > len(content) {
			break
		}
		frame := content[:frameHeader+size]
		if hash := sum.Of(frame[frameHeader:]); size != store.NodeSize && slices.Equal(hash[:8], frame[8:frameHeader]) {
			frames = append(frames, frame)
		}
		content = content[min((len(frame)+7)&^7, len(content)):]
	}
	return frames
}
