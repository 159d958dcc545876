// Package cluster runs a group of real processes on this machine for tests. [Start] starts the
// group, and methods of [Group] kill, pause, partition and starve its replicas. It needs Linux, and
// root only to cap disks.
package cluster

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Options describe a group.
type Options struct {
	// Binary is the keelhaul program. If it is empty, Start builds one,
	// with the race detector if this program has it.
	Binary   string
	Replicas int
	// GiveUpAfter is passed to serve, unless it is zero.
	GiveUpAfter time.Duration
	// Settings are lines to add to every configuration, such as "old_disks = 4". They replace those that init wrote.
	Settings string
	// Relays sends the peers' traffic through this process, so that Cut and Throttle work.
	Relays bool
	// Caps take effect at ImposeCaps.
	Caps Caps
	// TLS makes clients show certificates.
	TLS bool
	// Authority is the directory of a group whose authority this one keeps.
	Authority string
	// ReserveFor is that of a group which this one is to succeed.
	ReserveFor string
	// Parent is where the group's directory is made, and Logs where each replica's output goes.
	Parent, Logs string
	// Hosts are the replicas' addresses, if they are not to be on loopback.
	Hosts []string
	// DiskGiB, if set, gives each replica a disk of its own of that size, as caps on disks do. It needs root.
	DiskGiB int
	// Command, if set, turns the command line that would start a replica into the one that does.
	Command func(seat int, replica Replica, serve []string) []string
	// GatewayHosts and GatewayCommand are the same for the gateways, in the order in which they are started.
	GatewayHosts   []string
	GatewayCommand func(number int, gateway []string) []string
}

// Group is a running group. Each fault returns the function that undoes it, and
// faults may overlap.
type Group struct {
	// ID is what its answers bear.
	ID uint64

	otherSites []string

	options  Options
	noRunDir bool // the server is too old to know --run-dir
	dir      string
	claim    net.Listener // on the group's ports
	base     int
	seats    []*seat
	gateways []*Gateway
	valves   [protocol.MaxSeats][protocol.MaxSeats]valve // by sender, then receiver
	life     context.Context
	stop     context.CancelFunc
	managers sync.WaitGroup
	// giveUpAfter begins as that of the options.
	giveUpAfter atomic.Int64
}

// Start makes a new group and starts it. It does not wait for it to serve.
func Start(options Options) (_ *Group, err error) {
	if len(processes()) == 0 {
		return nil, errors.New("running a group takes Linux's /proc")
	}
	ctx, stop := context.WithCancel(context.Background())
	g := &Group{options: options, life: ctx, stop: stop}
	g.GiveUpAfter(options.GiveUpAfter)
	defer func() {
		if err != nil {
			g.Close()
		}
	}()
	if g.dir, err = os.MkdirTemp(options.Parent, "keelhaul-group-"); err != nil {
		return nil, err
	}
	if options.Binary == "" {
		if g.options.Binary, err = Build(g.dir); err != nil {
			return nil, err
		}
	}
	if g.base, g.claim, err = ClaimPorts(); err != nil {
		return nil, err
	}
	args := []string{"init", "--dir", g.dir, "--replicas", strconv.Itoa(options.Replicas), "--base-port", strconv.Itoa(g.base)}
	if options.TLS {
		args = append(args, "--secure-clients")
	} else if options.Hosts != nil {
		args = append(args, "--insecure-clients")
	}
	if options.Hosts != nil {
		args = append(args, "--hosts", strings.Join(options.Hosts, ","))
	}
	if options.ReserveFor != "" {
		args = append(args, "--reserve-for", options.ReserveFor)
	}
	if options.Authority != "" {
		args = append(args, "--authority", options.Authority)
	}
	if err := command(g.options.Binary, args...); err != nil {
		return nil, err
	}
	if err := g.makeSeats(ctx); err != nil {
		return nil, err
	}
	g.ID = binary.BigEndian.Uint64(g.seats[0].Group[:])
	if !g.seats[0].HasKeys() {
		help, _ := exec.Command(g.options.Binary, "serve", "--help").Output()
		g.noRunDir = !bytes.Contains(help, []byte("--run-dir"))
	}
	for _, s := range g.seats {
		if err := g.startSeat(s); err != nil {
			return nil, err
		}
	}
	return g, nil
}

// GiveUpAfter sets that flag for each replica's next start. A new group that has it from the
// first gives up on a replica that starts slowly, and so begins with a reset.
func (g *Group) GiveUpAfter(wait time.Duration) { g.giveUpAfter.Store(int64(wait)) }

func (g *Group) startSeat(s *seat) (err error) {
	if s.log, err = os.Create(filepath.Join(g.options.Logs, s.Name+".log")); err != nil {
		return err
	}
	if err := g.launch(s); err != nil {
		return err
	}
	g.managers.Go(func() { g.keep(g.life, s) })
	return nil
}

func (g *Group) makeSeat(number int) (_ *seat, err error) {
	s, path := &seat{number: number}, config.Path(g.dir, number)
	g.seats = slices.Replace(g.seats, number, min(number+1, len(g.seats)), s)
	if g.options.Caps.onDisks() || g.options.DiskGiB > 0 {
		if path, err = g.moveToDisk(s, Name(number)); err != nil {
			return nil, err
		}
	}
	if s.Replica, err = Find(path); err != nil {
		// Another version of the server may keep its keys in another form.
		if s.Config, err = config.LoadPublic(path); err != nil {
			return nil, err
		}
	}
	s.RunDir = filepath.Join(g.dir, s.Name+".run")
	if g.options.Caps.onLinks() {
		s.link, g.options.Relays = newLink(), true
	}
	return s, s.prependSettings(g.options.Settings)
}

// makeSeats prepares the replicas that init has made, and the relays between them.
func (g *Group) makeSeats(ctx context.Context) (err error) {
	for i := range g.options.Replicas {
		if _, err := g.makeSeat(i); err != nil {
			return err
		}
	}
	for from, sender := range g.seats {
		for to, receiver := range g.seats {
			g.valves[from][to].sender, g.valves[from][to].receiver = sender.link, receiver.link
		}
	}
	for i := 0; i < len(g.seats) && g.options.Relays && err == nil; i++ {
		err = g.reroute(ctx, i)
	}
	return err
}

// Build makes the keelhaul program in a directory, with the race detector if this program has it.
func Build(dir string) (binary string, err error) {
	binary = filepath.Join(dir, "keelhaul")
	own, _ := debug.ReadBuildInfo()
	return binary, command("go", "build", fmt.Sprint("-race=", raced(own)), "-o", binary, "github.com/keelhaul/keelhaul/cmd/keelhaul")
}

func command(name string, args ...string) error {
	if output, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w\n%s", name, args[0], err, output)
	}
	return nil
}

// ClaimPorts finds enough free ports for a group of any size, below those that the kernel hands out.
// One that no seat uses stays bound until claim is closed: otherwise a second group could
// take the rest while the replicas are down, and answer their clients.
func ClaimPorts() (base int, claim net.Listener, err error) {
	const ports, unused = 200, 99
	listen := func(port int) (net.Listener, error) { return net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)) }
next:
	for range 100 {
		base = 10000 + ports*rand.IntN(22000/ports)
		if claim, err = listen(base + unused); err != nil {
			continue
		}
		for port := base; port < base+ports; port++ {
			if port == base+unused {
				continue
			}
			listener, err := listen(port)
			if err != nil {
				claim.Close()
				continue next
			}
			listener.Close()
		}
		return base, claim, nil
	}
	return 0, nil, fmt.Errorf("found no %d free ports in a row", ports)
}

// Close kills the group and deletes its files.
func (g *Group) Close() {
	g.stop()
	g.managers.Wait()
	for i, s := range g.seats {
		if s.log != nil {
			g.Kill(i)
			s.log.Close()
		}
	}
	for _, gateway := range g.gateways {
		if gateway.seat.log != nil {
			gateway.Kill()
			gateway.seat.log.Close()
		}
	}
	g.removeDisks()
	if g.claim != nil {
		g.claim.Close()
	}
	os.RemoveAll(g.dir)
}

// Dir returns the group's directory.
func (g *Group) Dir() string { return g.dir }

// Replica returns the replica in a seat.
func (g *Group) Replica(seat int) Replica { return g.seats[seat].Replica }

// Endpoints returns each replica's client address.
func (g *Group) Endpoints() (endpoints []string) {
	for _, s := range g.seats {
		endpoints = append(endpoints, s.Listen.Client)
	}
	return endpoints
}

// Exits returns how often a replica ended altogether without being killed.
func (g *Group) Exits() (total int) {
	for _, s := range g.seats {
		s.mutex.Lock()
		total += s.exits
		s.mutex.Unlock()
	}
	return total
}

// Usage returns what a replica takes of its machine.
func (g *Group) Usage(seat int) Usage {
	s := g.seats[seat]
	usage := s.processUsage()
	if usage.Disk = s.diskUsage(); s.disk != nil {
		usage.Written, usage.Writes = s.disk.written()
	}
	return usage
}
