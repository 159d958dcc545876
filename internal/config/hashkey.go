package config

import "crypto/sha256"

const hashKeyFile = "hash.key"

// groupOf derives a group's id from its hash key. A replica with the wrong key would
// take all its checkpoints for corrupt and discard them, so the id vouches for the key.
func groupOf(hashKey []byte) [16]byte {
	digest := sha256.Sum256(append([]byte("keelhaul group\n"), hashKey...))
	return [16]byte(digest[:])
}
