package checksum

import (
	"encoding/binary"

	"github.com/minio/highwayhash"
)

// Key is a secret under which bytes are hashed with HighwayHash. Without the key, a
// client can neither predict a hash nor construct two inputs that share a hash.
//
// Invariant: the key matches its checksum. Under a damaged key, all sound data would
// look corrupt and be discarded, and new data would be saved under wrong hashes.
// Restored: every use checks the key, and panics instead of returning such a hash.
// The owner is then rebuilt from the configuration, or the process restarts.
// The zero Key counts as damaged.
type Key struct {
	secret   [32]byte
	checksum uint64
}

// NewKey returns the key with this secret.
func NewKey(secret [32]byte) Key { return Key{secret, checksumOf(&secret)} }

// Of returns the hash of data under the key.
func (k *Key) Of(data []byte) Hash {
	hash := highwayhash.Sum128(data, k.secret[:])
	// The check comes second, so that it also sees a flip during the hashing.
	if k.checksum != checksumOf(&k.secret) {
		panic(damagedKey{})
	}
	return hash
}

// Salted returns the hash of data under a key that is used only once. The salt
// must be random, and unknown to whoever chose the data.
func Salted(salt uint64, data []byte) Hash {
	var secret [32]byte
	binary.LittleEndian.PutUint64(secret[:], salt)
	return highwayhash.Sum128(data, secret[:])
}

func checksumOf(secret *[32]byte) uint64 {
	le := binary.LittleEndian
	return OfNumbers(le.Uint64(secret[:]), le.Uint64(secret[8:]), le.Uint64(secret[16:]), le.Uint64(secret[24:]))
}

// damagedKey is a [runtime.Error], so the store and the checkpoint store recover from it as they
// do from a corrupt index: they report that their own memory is damaged, not the data.
type damagedKey struct{}

func (damagedKey) Error() string { return "the hash key is damaged or was never set" }
func (damagedKey) RuntimeError() {}
