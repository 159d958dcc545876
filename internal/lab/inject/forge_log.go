package inject

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/server"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// logFiles is what the names of the log's files have in common.
const logFiles = "log-"

// openLog is a stopped replica's log, opened with the replica's own keys.
type openLog struct {
	*wal.Log
	wal.Recovered
	names []checksum.Hash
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
		// The copy of the mark in the run directory is forged too, or it would undo the forgery.
		options := wal.Options{Secret: j.Secret[:]}
		if _, err := os.Stat(server.RunFile(j.Config)); err == nil {
			options.Run, options.Boot = server.RunDirectory(j.RunDir)
		}
		var log openLog
		var err error
		log.Log, log.Recovered, err = wal.Open(disk.OS(filepath.Dir(files[0].path)), disk.OS(filepath.Dir(j.Mark)), filepath.Base(j.Mark),
			j.Binding(), options, func(name checksum.Hash, _ []byte) (uint64, bool) {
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
			// A frame's header has the record's name 24 bytes after its magic number.
			for at := 0; ; at++ {
				skip := bytes.Index(content[at:], record.Name[:])
				if at += skip; skip < 0 {
					break
				}
				if bytes.HasPrefix(content[max(at-24, 0):], []byte("\xf7K")) {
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
