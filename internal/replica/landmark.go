package replica

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/base/corrupt"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// The landmark's file has two copies, each a length and an encoding in a block of its own. One is
// synced before the other is touched, so neither a power cut nor a flipped bit costs both.
const landmarkCopies, landmarkBlock = 2, disk.Block

// readLandmarks returns the copies that can be decoded. The node verifies them, and can do without.
func readLandmarks(c *Config) (found []protocol.Landmark) {
	file, err := disk.ReadOnly(c.Keys).Open(c.LandmarkName)
	if err != nil {
		return nil
	}
	defer file.Close()
	for i := range landmarkCopies {
		var landmark protocol.Landmark
		block := readLandmarkBlock(file, i)
		if end := 2 + int(binary.LittleEndian.Uint16(block)); end <= len(block) && protocol.Decode(block[2:end], &landmark) == nil {
			found = append(found, landmark)
		}
	}
	return found
}

func readLandmarkBlock(file disk.File, i int) []byte {
	block := make([]byte, landmarkBlock)
	_, _ = file.ReadAt(block, int64(i*landmarkBlock)) // what cannot be read is as good as damaged
	return block
}

// Keep handles the mail for [Keeper]. It has no state, and may run beside the actors.
func (r *Replica) Keep(mail protocol.Keep, post func(any)) {
	if err := writeLandmark(r.logWriter.config, &mail.Landmark); err != nil {
		post(Trouble{fmt.Errorf("the last epoch cannot be kept beside the keys: %w", err)})
	}
	post(protocol.Kept{Ceiling: mail.Landmark.Ceiling()})
}

func writeLandmark(c *Config, landmark *protocol.Landmark) error {
	block := make([]byte, landmarkBlock)
	binary.LittleEndian.PutUint16(block, uint16(copy(block[2:], protocol.Encode(nil, landmark))))
	if !landmark.Sound(c.Signer()) {
		return corrupt.MemoryError("it rotted on its way to the disk")
	}
	file, err := c.Keys.Open(c.LandmarkName)
	if err != nil {
		if file, err = c.Keys.Create(c.LandmarkName); err != nil {
			return err
		}
	}
	defer file.Close()
	for i := range landmarkCopies {
		if bytes.Equal(readLandmarkBlock(file, i), block) {
			continue
		}
		if _, err := file.WriteAt(block, int64(i*landmarkBlock)); err != nil {
			return err
		}
		if err := file.Sync(); err != nil {
			return err
		}
	}
	return nil
}
