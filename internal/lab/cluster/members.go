package cluster

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
)

// Member runs "keelhaul member" on the group's directory unless it is given another, and returns what it printed. It is killed when ctx ends.
func (g *Group) Member(ctx context.Context, args ...string) (string, error) {
	if !slices.Contains(args, "--dir") {
		args = append(args, "--dir", g.dir)
	}
	output, err := exec.CommandContext(ctx, g.options.Binary, append([]string{"member"}, args...)...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("member %v: %w\n%s", args, err, output)
	}
	return string(output), err
}

// StartNewcomer starts a replica whose files "keelhaul member add" has written. Its seat must be the
// next, or one whose replica has been killed. No other method may run meanwhile.
func (g *Group) StartNewcomer(number int) error {
	s, err := g.makeSeat(number)
	if err != nil {
		return err
	}
	if g.options.Relays {
		if err := g.rerouteTo(s); err != nil {
			return err
		}
	}
	return g.startSeat(s)
}

// rerouteTo puts relays between a newcomer and the others. Their configurations need an entry for it.
func (g *Group) rerouteTo(newcomer *seat) error {
	for _, s := range g.seats {
		text, err := os.ReadFile(config.Path(g.dir, s.number))
		if err != nil {
			return err
		} else if bytes.Contains(text, []byte(newcomer.Tenure)) {
			continue
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		go relay(g.life, listener, newcomer.Listen.Peer, &g.valves[s.number][newcomer.number], &g.valves[newcomer.number][s.number])
		text = fmt.Appendf(text, "[[replicas]]\nname = %q\nclient = %q\npeer = %q\nhttp = %q\ntenure = %q\n",
			newcomer.Name, newcomer.Listen.Client, listener.Addr(), newcomer.Listen.HTTP, newcomer.Tenure)
		if err := os.WriteFile(s.path, text, 0o644); err != nil {
			return err
		}
	}
	time.Sleep(1500 * time.Millisecond) // a replica takes up an edit within a second
	return g.reroute(g.life, newcomer.number)
}
