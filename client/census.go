package client

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// latecomers is by how much an endpoint may be slower than the first, and still count. If those that have
// answered disagree, it may take umpires longer, since only it can spare the calls a refusal.
const latecomers, umpires = 500 * time.Millisecond, 3 * time.Second

// parseGroup returns an id as replicas write it, or "" for none.
func parseGroup(text string) (string, error) {
	if text = strings.TrimSpace(text); text == "" {
		return "", nil
	}
	id, err := strconv.ParseUint(text, 16, 64)
	if err != nil || len(text) > 16 {
		return "", fmt.Errorf("keelhaul: group %q is not an id of up to 16 hexadecimal digits", text)
	}
	return strconv.FormatUint(id, 16), nil
}

// A census finds the group that most endpoints belong to. A replica speaks for its fellows, so the first is
// usually enough, and no other connection is made.
type census struct {
	endpoints []string
	answers   []answer
}

type answer struct {
	// group is empty if the endpoint has failed.
	address, group string
	// members are URLs, if the replica serves.
	members []string
}

// winner returns the group that has a majority, or "".
func (s *census) winner() string {
	for _, one := range s.answers {
		votes := 0
		for _, address := range s.endpoints {
			own := slices.IndexFunc(s.answers, func(a answer) bool { return a.address == address })
			listed := slices.ContainsFunc(one.members, func(url string) bool { return strings.HasSuffix(url, "//"+address) })
			if own >= 0 && s.answers[own].group == one.group || own < 0 && listed {
				votes++
			}
		}
		if votes > len(s.endpoints)/2 {
			return one.group
		}
	}
	return ""
}

// verdict is for when no more answers will come. Without a majority, those that came must agree.
func (s *census) verdict() (string, error) {
	if group := s.winner(); group != "" {
		return group, nil
	}
	first := s.answers[0]
	for _, other := range s.answers {
		if other.group != first.group {
			return "", fmt.Errorf("%w: %s is of group %s, and %s of group %s", ErrOtherGroup, first.address, first.group, other.address, other.group)
		}
	}
	return first.group, nil
}

// findGroup settles which group the client belongs to, unless it knows. It is given a first answer, and how long that took.
func (c *Client) findGroup(ctx context.Context, first answer, took time.Duration) error {
	select {
	case c.counting <- struct{}{}:
		defer func() { <-c.counting }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	c.mutex.Lock()
	known, patience := c.witness.group != "", took+umpires
	if call := c.calls.oldest; call != nil {
		patience = min(patience, time.Until(call.end())/2)
	}
	if c.unlock(); known {
		return nil
	}
	s := census{c.config.Endpoints, []answer{first}}
	if s.winner() == "" {
		c.askOthers(&s, took+latecomers, patience)
	}
	group, err := s.verdict()
	c.mutex.Lock()
	defer c.unlock()
	if c.witness.group = group; err != nil {
		c.replicas.refuseAll(err)
		for c.calls.oldest != nil {
			c.finish(c.calls.oldest, nil, err) // None has been sent.
		}
	}
	return err
}

func (c *Client) askOthers(s *census, inAgreement, patience time.Duration) {
	ctx, cancel := context.WithTimeout(c.life, patience)
	defer cancel()
	answers := make(chan answer, len(s.endpoints))
	for _, address := range s.endpoints {
		if address != s.answers[0].address {
			c.goroutines.Go(func() { answers <- c.askForGroup(ctx, address) })
		}
	}
	cutOff := time.After(inAgreement)
	for left := len(s.endpoints) - 1; left > 0 && s.winner() == ""; {
		select {
		case one := <-answers:
			if left--; one.group != "" {
				s.answers = append(s.answers, one)
			}
		case <-cutOff:
			if _, err := s.verdict(); err == nil {
				return
			}
		}
	}
}

func (c *Client) askForGroup(ctx context.Context, address string) (one answer) {
	line, leave := c.dials.join(address)
	defer leave()
	select {
	case line.turns <- struct{}{}:
		defer func() { <-line.turns }()
	case <-ctx.Done():
		return one
	}
	conn, err := grpc.NewClient("passthrough:///"+address, c.dialOptions(&connection{replica: new(replica)})...)
	if err != nil {
		return one
	}
	defer conn.Close()
	response, err := pb.NewKeelhaulClient(conn).Members(ctx, new(pb.MembersRequest))
	if err != nil {
		return one
	}
	one.address, one.group = address, strconv.FormatUint(response.GroupId, 16)
	if response.Leader >= 0 {
		one.members = convert(response.Members, func(member **pb.Member) string { return (*member).GetClientUrl() })
	}
	return one
}
