package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// A target is one IP address of an endpoint. A name may list the replicas of two sites.
type target struct {
	// address is host:port. ip is not valid if the host could not be looked up.
	address string
	ip      netip.AddrPort
	// sole says that the name has no other IP address of that family, and so stands for one machine.
	sole bool
	// unrouted says that this machine has no route to any address of that family, in a name for several hosts.
	unrouted bool
}

func (t target) String() string {
	if t.sole {
		return t.address
	}
	return fmt.Sprintf("%s at %v", t.address, t.ip.Addr())
}

// mayBe reports whether two targets are taken for one replica.
func (t target) mayBe(other target) bool {
	return t.ip.IsValid() && t.ip == other.ip || t.address == other.address && t.sole && other.sole
}

func (t target) dial(ctx context.Context, _ string) (net.Conn, error) {
	if t.ip.IsValid() {
		return new(net.Dialer).DialContext(ctx, "tcp", t.ip.String())
	}
	return new(net.Dialer).DialContext(ctx, "tcp", t.address)
}

// lookUpWait leaves time to ask the others if the name of a dead machine hangs.
const lookUpWait = 6 * time.Second

func targetsOf(ctx context.Context, endpoints []string) []target {
	ctx, cancel := context.WithTimeout(ctx, lookUpWait)
	defer cancel()
	each := make([][]target, len(endpoints))
	var looking sync.WaitGroup
	for i, endpoint := range endpoints {
		looking.Go(func() { each[i] = lookUp(ctx, addressOf(endpoint)) })
	}
	looking.Wait()
	return slices.Concat(each...)
}

func lookUp(ctx context.Context, address string) (targets []target) {
	host, service, _ := net.SplitHostPort(address)
	port, unknown := net.LookupPort("tcp", service)
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil || unknown != nil {
		return []target{{address: address, sole: true}}
	}
	for _, ip := range ips {
		ip = ip.Unmap()
		shared := slices.ContainsFunc(ips, func(other netip.Addr) bool { return other.Unmap() != ip && other.Unmap().Is4() == ip.Is4() })
		targets = append(targets, target{address: address, ip: netip.AddrPortFrom(ip, uint16(port)), sole: !shared})
	}
	if slices.ContainsFunc(targets, func(t target) bool { return !t.sole }) {
		markUnrouted(targets)
	}
	return targets
}

// markUnrouted goes by whole families, since a route to only some hosts may be missing because their site is lost.
func markUnrouted(targets []target) {
	routed := map[bool]bool{}
	for _, one := range targets {
		four := one.ip.Addr().Is4()
		routed[four] = routed[four] || hasRoute(one.ip)
	}
	for i, one := range targets {
		targets[i].unrouted = !routed[one.ip.Addr().Is4()]
	}
}

// hasRoute sends nothing.
func hasRoute(to netip.AddrPort) bool {
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(to))
	if err == nil {
		conn.Close()
	}
	return !errors.Is(err, syscall.ENETUNREACH) && !errors.Is(err, syscall.EADDRNOTAVAIL) && !errors.Is(err, syscall.EAFNOSUPPORT)
}

// membersIn leaves out a member whose name stands for several machines, since only one of those is that member.
func membersIn(ctx context.Context, answer *pb.MembersResponse) []target {
	var urls []string
	for _, member := range answer.GetMembers() {
		urls = append(urls, member.ClientUrl)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	return slices.DeleteFunc(targetsOf(ctx, urls), func(t target) bool { return !t.sole })
}
