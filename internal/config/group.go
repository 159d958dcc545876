package config

import (
	"encoding/binary"
	"fmt"
)

// GroupID is the half of the group's id that clients and backups have. A reserve shares it with the group that it succeeds.
func (c *Config) GroupID() uint64 { return binary.BigEndian.Uint64(c.Group[:]) }

// SiteID is the other half, which no reserve shares.
func (c *Config) SiteID() uint64 { return binary.BigEndian.Uint64(c.Group[successionByte:]) }

// GroupName is GroupID as it is shown to people.
func (c *Config) GroupName() string { return fmt.Sprintf("%016x", c.GroupID()) }

// SiteName tells this group from every other, even from its reserves. The authority's orders and manifests name it.
func (c *Config) SiteName() string {
	if c.Succession == 0 {
		return c.GroupName()
	}
	return fmt.Sprintf("%x", c.Group)
}

// successionByte is where a reserve's id has its succession. The authority signs the id, so no edit or damage can change that.
const successionByte = 8

// reserveID returns the id of a reserve for a group. Its end is that of the id which its hash key would give.
func reserveID(old [16]byte, succession uint8, own [16]byte) [16]byte {
	copy(own[:successionByte], old[:])
	own[successionByte] = succession
	return own
}

// successionOf returns the succession that an id has, and whether that is the id of a hash key.
func successionOf(group [16]byte, hashKey []byte) (succession uint8, ok bool) {
	own, succession := groupOf(hashKey), group[successionByte]
	if group == own {
		return 0, true
	}
	if succession == 0 || group != reserveID(group, succession, own) {
		return 0, false
	}
	return succession, true
}

// ReserveGeneration is the lowest that a certificate of a reserve's replica has.
const ReserveGeneration = 1 << 56

// firstGeneration is that of a seat's first certificates. Revocations name replicas by seat, and gateways and mirrors carry
// the old site's to its reserve. So a reserve's lie some thousands of eras beyond any that the old site will withdraw.
func firstGeneration(id identity, shared keyFiles) uint64 {
	hashKey, _ := shared.secret(hashKeyFile)
	succession, _ := successionOf(id.group, hashKey[:])
	return uint64(succession) * ReserveGeneration
}

// FirstGeneration is the lowest that a certificate of this site's replicas has.
func (c *Config) FirstGeneration() uint64 { return uint64(c.Succession) * ReserveGeneration }

// SuccessionIn returns the succession of a reserve, given its SiteID.
func SuccessionIn(site uint64) uint8 { return uint8(site >> 56) }

// ReserveFor returns GroupID if this group is a reserve, and otherwise zero.
func (c *Config) ReserveFor() uint64 {
	if c.Succession == 0 {
		return 0
	}
	return c.GroupID()
}

// Succeeds reports whether this group was made to take another's place, or that of a successor of it.
func (c *Config) Succeeds(old *Config) bool {
	return c.GroupID() == old.GroupID() && c.Succession > old.Succession
}
