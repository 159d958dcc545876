package client

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/metadata"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// A group and its reserves share an id, and each site has a succession: how many came before it.
// A client that one has answered uses no earlier one again. Stamps cannot decide that, since they follow the sites' clocks.

var errSucceeded = errors.New("a reserve has taken its site's place")

// checkSite checks the succession in a stream's headers. A group's first site names none.
func (c *Client) checkSite(from *connection, group string, headers metadata.MD) error {
	text, check := strings.Join(headers["keelhaul-succession"], ""), strings.Join(headers["keelhaul-site-check"], "")
	number, _ := strconv.ParseUint(text, 10, 32) // The check decides.
	succession := uint32(number)
	if text+check != "" && check != pb.SiteCheck(group, succession) {
		return errors.New("the site's number was damaged on its way")
	}
	c.mutex.Lock()
	defer c.unlock()
	if succession < c.witness.succession {
		return errSucceeded
	}
	if !from.sited {
		from.succession, from.sited = succession, true
	}
	return nil
}

// joinSite is for a connection that has brought a stamp, which a reserve that waits for its restore never does.
func (c *Client) joinSite(from *connection, now time.Time) {
	if from.succession <= c.witness.succession {
		return
	}
	c.witness.succession = from.succession
	c.keepRoster()
	var earlier []*connection
	for _, one := range c.replicas.all() {
		if n := one.connection; n != nil && n.sited && n.succession < from.succession {
			earlier = append(earlier, n)
		}
	}
	for _, n := range earlier {
		c.fail(n, errSucceeded, now)
	}
}

// joinWatchedSite is joinSite for a watch that has had a response in its own epoch.
func (c *Client) joinWatchedSite(from *connection) {
	c.mutex.Lock()
	defer c.unlock()
	c.joinSite(from, time.Now())
}
