package config

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/userfile"
)

// An order to retire is the authority's signature on a group's whole id, which its successors do not share.
// So no damage can make one, and any one copy of it will do.

// RetiredFile is the name of the order among a replica's credentials.
const RetiredFile = "retired"

// ErrNotItsOrder refuses an order to retire.
var ErrNotItsOrder = errors.New("the order is for another site, or is not this authority's")

func (c *Config) retirement() []byte {
	digest := sha256.Sum256(append([]byte("keelhaul retired\n"), c.Group[:]...))
	return digest[:]
}

// Retire signs the order for the authority's own group, and puts it among each member's credentials.
func (a *Authority) Retire() (order []byte, err error) {
	signature, err := ecdsa.SignASN1(rand.Reader, a.self.key, a.Group.retirement())
	if err != nil {
		return nil, err
	}
	order = fmt.Appendf(nil, "%x\n", signature)
	var w writer
	for _, member := range a.Group.Members() {
		w.write(filepath.Join(a.Keys(member.Seat.String()), RetiredFile), order, 0o644)
	}
	return order, w.sync()
}

func (c *Config) isRetirement(order []byte) bool {
	signature, err := hex.DecodeString(string(bytes.TrimSpace(userfile.Text(order))))
	return err == nil && len(signature) > 0 && c.AuthorityKey != nil && ecdsa.VerifyASN1(c.AuthorityKey, c.retirement(), signature)
}

func (c *Config) keptRetirements() []string {
	return []string{c.kept(RetiredFile), c.Mark + "." + RetiredFile, filepath.Join(c.DataDir, RetiredFile)}
}

// Retirements returns the files that hold an order for this replica's group to retire.
func (c *Config) Retirements() []string {
	return slices.DeleteFunc(append(c.keptRetirements(), filepath.Join(c.Dir, RetiredFile)), func(path string) bool {
		order, _ := readFile(path)
		return !c.isRetirement(order)
	})
}

// KeepRetirement checks an order, and returns nil once some copy of it is on disk.
func (c *Config) KeepRetirement(order []byte) error {
	if !c.isRetirement(order) {
		return ErrNotItsOrder
	}
	_ = os.Mkdir(c.Dir+KeptSuffix, 0o700) // If it cannot be made, the other copies are left.
	if keepCopies(c.keptRetirements(), order); len(c.Retirements()) == 0 {
		return errors.New("no copy of the order could be written")
	}
	return nil
}
