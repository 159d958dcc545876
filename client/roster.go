package client

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"
)

// saveAgain is the pause after the file of members could not be written.
const saveAgain = time.Minute

// A roster is the latest list of members that the client has been told.
type roster struct {
	members []string
	// direct is set once the client has been given or has used a member's own address. Otherwise it may be behind a proxy.
	direct bool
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
	record := fmt.Sprintf("%s %t %s", c.witness.group, r.direct, strings.Join(r.members, ","))
	if c.witness.succession > 0 {
		record += fmt.Sprintf(" site=%d", c.witness.succession)
	}
	if text := c.membersText(record + "\n"); text != r.wanted {
		r.wanted = text
		c.goroutines.Go(func() { c.saveMembers(text) })
	}
}

// preferMembers ranks last the endpoints whose machines have left.
func (c *Client) preferMembers(order []*replica) {
	if c.roster.direct {
		rank := func(one *replica) int { return min(slices.Index(c.roster.members, one.address), 0) }
		slices.SortStableFunc(order, func(a, b *replica) int { return rank(b) - rank(a) })
	}
}

// membersText makes the file, which is "CRC GROUP DIRECT ADDRESS,ADDRESS[ site=SUCCESSION]\n" in every language's client.
// The checksum covers the Config too, so that a client which is pointed elsewhere does not go back.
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
	var group, members, site string
	var direct bool
	if err == nil {
		_, record, _ := strings.Cut(string(content), " ")
		_, _ = fmt.Sscan(record, &group, &direct, &members, &site) // The checksum decides.
		if string(content) != c.membersText(record) {
			err = fmt.Errorf("%s is damaged, or is for other endpoints", c.config.MembersFile)
		}
	}
	if err != nil {
		slog.Warn("keelhaul: loading the members", "error", err)
		return
	}
	c.witness.group = group
	_, _ = fmt.Sscanf(site, "site=%d", &c.witness.succession) // A group's first site has none.
	c.roster = roster{c.replicas.addURLs(strings.Split(members, ",")), direct, string(content)}
	c.preferMembers(c.replicas.order)
	c.replicas.homing.favourite = c.replicas.order[0]
}
