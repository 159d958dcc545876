package rig

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/lab/wire"
)

func (r *run) gatewayHosts() (hosts []string) {
	for number := range r.Gateways {
		if r.wired() {
			hosts = append(hosts, wire.Gateway(number).Host())
		} else {
			hosts = append(hosts, fmt.Sprint("127.0.1.", number+1))
		}
	}
	return hosts
}

// serveGateway puts a gateway on its host and its cores.
func (r *run) serveGateway(number int, gateway []string) (args []string) {
	if r.wired() {
		args = wire.Gateway(number).Enter()
	}
	if args = append(args, r.onCores(r.Cores.Gateways[number])...); r.GatewayCores == 0 {
		args = append(args, "GOMAXPROCS=1")
	}
	return append(args, gateway...)
}

func (r *run) startGateways() (err error) {
	if r.Gateways > 0 && r.Side.Etcd != "" {
		return errors.New("etcd has no gateways")
	}
	for number := 0; number < r.Gateways && r.wired(); number++ {
		if err := wire.Gateway(number).Make(); err != nil {
			return err
		}
	}
	r.gateways, err = r.group.StartGateways(r.Gateways)
	return err
}

func (r *run) awaitGateways() error {
	for _, gateway := range r.gateways {
		if err := gateway.AwaitServing(time.Minute); err != nil {
			return err
		}
	}
	return nil
}

// entrances are the addresses that controllers are given. The load assumes nothing else of them than a client port.
func (r *run) entrances() (addresses []string) {
	if len(r.gateways) == 0 {
		return r.group.Endpoints()
	}
	for _, gateway := range r.gateways {
		addresses = append(addresses, gateway.Endpoint)
	}
	return addresses
}

// mostGatewaysFirst makes a fault hit the replicas that gateways use.
func (r *run) mostGatewaysFirst(seats []int) {
	used := map[int]int{}
	for _, gateway := range r.gateways {
		var status struct{ Replica string }
		cluster.ReadDetail(gateway.Endpoint, &status)
		used[r.seatOf(status.Replica)]++
	}
	slices.SortStableFunc(seats, func(a, b int) int { return used[b] - used[a] })
}

// gatewayDies ends at once, as [die] does.
func gatewayDies(_ context.Context, r *run, _ []int) ([]int, error) {
	r.revive = r.gateways[0].Kill()
	return nil, nil
}

// blackout is a power cut that takes the gateways too. They count as seats after the replicas'.
func blackout(ctx context.Context, r *run, _ []int) ([]int, error) {
	machines, failures := plan{Replicas: r.Replicas + r.Gateways}.seats(), make([]error, r.Gateways)
	_, err := hold(ctx, cmp.Or(r.Hold, offTime), machines, func(machine int) func() {
		number := machine - r.Replicas
		if number < 0 {
			return r.switchOff(machine)
		}
		failures[number] = wire.Gateway(number).Connect(false)
		restart := r.gateways[number].Kill()
		return func() {
			failures[number] = errors.Join(failures[number], wire.Gateway(number).Connect(true))
			restart()
		}
	})
	return r.seats(), cmp.Or(err, errors.Join(failures...))
}
