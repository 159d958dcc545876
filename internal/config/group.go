package config

import (
	"encoding/binary"
	"fmt"
)

// GroupID is the half of the group's id that clients and backups have.
func (c *Config) GroupID() uint64 { return binary.BigEndian.Uint64(c.Group[:]) }

// GroupName is GroupID as it is shown to people.
func (c *Config) GroupName() string { return fmt.Sprintf("%016x", c.GroupID()) }
