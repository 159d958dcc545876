package client

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/timeline"
)

// saveAgain is the pause after the file of members could not be written.
const saveAgain = time.Minute

// epochsInADay is by how much a group's epoch may have fallen while the client was off, as with wrong clocks.
// The client has no seal then with which to raise it again. A site that was succeeded is 30 days behind.
const epochsInADay = 24 * 3600 * timeline.PerEra

// A roster is the latest list of members that the client has been told.
type roster struct {
	members []string
	// direct is set once the client has been given or has used a member's own address. Otherwise it may be behind a proxy.
	direct bool
	// epoch is the newest that the file has had.
	epoch uint64
	// wanted is what the file should hold.
	wanted string
}

// noteMembers takes addresses that are among the endpoints already.
func (c *Client) noteMembers(members []string, from *replica) {
	if members == nil {
		return
	}
	r := &c.roster
	named := func(address string) bool {
		return slices.Contains(members, address) || slices.Contains(r.members, address)
	}
	r.direct = r.direct || named(from.address) || slices.ContainsFunc(c.config.Endpoints, named)
	r.members = members
	c.preferMembers(c.replicas.order[1:])
	c.keepRoster()
}

// keepRoster brings the file up to date.
func (c *Client) keepRoster() {
	r := &c.roster
	if c.config.MembersFile == "" || r.members == nil || c.closed {
		return
	}
	r.epoch = cmp.Or(c.witness.newest.Epoch, r.epoch)
	if text := c.membersText(fmt.Sprintf("%s %t %s %d\n", c.witness.group, r.direct, strings.Join(r.members, ","), r.epoch)); text != r.wanted {
		r.wanted = text
		c.goroutines.Go(func() { c.saveMembers(text) })
	}
}

// floor returns the lowest stamp that an answer may have.
func (c *Client) floor() Stamp {
	if c.witness.newest.Epoch == 0 && c.roster.epoch > epochsInADay {
		return Stamp{Epoch: c.roster.epoch - epochsInADay}
	}
	return c.witness.newest
}

// preferMembers ranks last the endpoints whose machines have left.
func (c *Client) preferMembers(order []*replica) {
	if c.roster.direct {
		rank := func(one *replica) int { return min(slices.Index(c.roster.members, one.address), 0) }
		slices.SortStableFunc(order, func(a, b *replica) int { return rank(b) - rank(a) })
	}
}

// membersText makes the file, which is "CRC GROUP DIRECT ADDRESS,ADDRESS EPOCH\n" in every language's client. The
// checksum covers the Config too, so that a client which is pointed elsewhere does not go back.
func (c *Client) membersText(record string) string {
	given, _ := parseGroup(c.config.Group)
	sum := crc32.ChecksumIEEE([]byte(given + " " + record))
	for _, address := range c.config.Endpoints {
		sum ^= crc32.ChecksumIEEE([]byte(address))
	}
	return fmt.Sprintf("%08x %s", sum, record)
}

func (c *Client) saveMembers(text string) {
	save := func() error {
		c.saving.Lock()
		defer c.saving.Unlock()
		c.mutex.Lock()
		outdated := text != c.roster.wanted
		if c.unlock(); outdated {
			return nil
		}
		return replaceFile(c.config.MembersFile, []byte(text))
	}
	for err := save(); err != nil; err = save() {
		if slog.Warn("keelhaul: saving the members", "error", err); sleep(c.life, saveAgain) != nil {
			return
		}
	}
}

func (c *Client) loadMembers() {
	if c.config.MembersFile == "" || c.config.OnlyEndpoints {
		return
	}
	content, err := os.ReadFile(c.config.MembersFile)
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	var group, members string
	var direct bool
	var epoch uint64
	if err == nil {
		_, record, _ := strings.Cut(string(content), " ")
		_, _ = fmt.Sscan(record, &group, &direct, &members, &epoch) // The checksum decides.
		if string(content) != c.membersText(record) {
			err = fmt.Errorf("%s is damaged, or is for other endpoints", c.config.MembersFile)
		}
	}
	if err != nil {
		slog.Warn("keelhaul: loading the members", "error", err)
		return
	}
	c.witness.group = group
	c.roster = roster{c.replicas.addURLs(strings.Split(members, ",")), direct, epoch, string(content)}
	c.preferMembers(c.replicas.order)
	c.replicas.homing.favourite = c.replicas.order[0]
}
