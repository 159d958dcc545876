package inject

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// forgeBlob changes chunks or packs of patches in one of the checkpoint store's files, and the checksums in
// their frames. It spoils the file's table, so the frames are what is believed.
func forgeBlob(j *job) error {
	j.In = Checkpoints
	files := j.files()
	for _, i := range j.random.Perm(len(files)) {
		content, err := os.ReadFile(files[i].path)
		frames := chunkFrames(&j.HashKey, content)
		if err != nil || len(frames) == 0 {
			continue
		}
		for _, i := range j.some(len(frames)) {
			checksum, chunk := frames[i][8:frameHeader], frames[i][frameHeader:]
			was := j.HashKey.Of(chunk)
			chunk[len(chunk)-1] ^= 1 << j.random.IntN(8)
			now := j.HashKey.Of(chunk)
			copy(checksum, now[:])
			j.say("chunk %v: changed its last record, and it is now %v", was, now)
		}
		content[len(content)-1] ^= 1
		return overwrite(file{files[i].path, int64(len(content))}, bytes.NewReader(content))
	}
	return fmt.Errorf("%w: there is no checkpoint", ErrNoTarget)
}

// A blob's frame is its size, a guard, and half of its hash.
const frameHeader = 16

func chunkFrames(key *checksum.Key, content []byte) (frames [][]byte) {
	for len(content) > frameHeader {
		size := int(binary.LittleEndian.Uint32(content) & (1<<26 - 1))
		if size == 0 || frameHeader+size > len(content) {
			break
		}
		frame := content[:frameHeader+size]
		if hash := key.Of(frame[frameHeader:]); size != merkle.NodeSize && slices.Equal(hash[:8], frame[8:frameHeader]) {
			frames = append(frames, frame)
		}
		content = content[min((len(frame)+7)&^7, len(content)):]
	}
	return frames
}
