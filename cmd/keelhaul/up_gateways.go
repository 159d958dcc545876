package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/rights"
)

const (
	// Gateway G serves clients on the base port + gatewayPorts + 10(G-1), and HTTP two above.
	gatewayPorts = 200
	maxGateways  = 64
)

// A localGateway is one that "keelhaul up" runs.
type localGateway struct {
	name, client, http string
	arguments          []string
}

// planGateways makes the keys that are missing, if the group needs any.
func planGateways(dir string, group *config.Config, count int) ([]localGateway, error) {
	first := group.Members()[0]
	host, text, _ := net.SplitHostPort(first.Client) // the configuration has been checked
	port, _ := strconv.Atoi(text)
	if port += gatewayPorts - 10*int(first.Seat); count > maxGateways || count > 0 && port+10*count > 1<<16 {
		return nil, fmt.Errorf("--gateways can be at most %d, and needs ten ports for each from %d on", maxGateways, port)
	}
	var endpoints, all []string
	for _, member := range group.Members() {
		endpoints = append(endpoints, member.Client)
	}
	for i := range count {
		all = append(all, net.JoinHostPort(host, strconv.Itoa(port+10*i)))
	}
	gateways := make([]localGateway, count)
	for i := range gateways {
		g := localGateway{name: fmt.Sprint("gw", i+1), client: all[i], http: net.JoinHostPort(host, strconv.Itoa(port+10*i+2))}
		g.arguments = []string{"gateway", "--listen", g.client, "--endpoints", strings.Join(endpoints, ",")}
		if count > 1 {
			g.arguments = append(g.arguments, "--advertise", strings.Join(slices.Concat(all[i:], all[:i]), ","))
		}
		if group.ClientsNeedTLS() {
			keys, err := gatewayKeys(dir, g.name, host)
			if err != nil {
				return nil, err
			}
			g.arguments = append(g.arguments, "--keys", keys)
		} else if !config.IsLoopback(g.client) {
			g.arguments = append(g.arguments, "--insecure-clients")
		}
		gateways[i] = g
	}
	return gateways, nil
}

// gatewayKeys returns a gateway's directory. A new one may speak for everybody.
func gatewayKeys(dir, name, host string) (string, error) {
	authority, err := config.OpenAuthority(dir)
	if err != nil {
		return "", err
	}
	unlock, err := authority.Lock()
	if err != nil {
		return "", err
	}
	defer unlock()
	if _, err = authority.Issued(name); errors.Is(err, config.ErrUnknownClient) {
		_, err = authority.Issue(rights.Identity{Name: name, All: true, For: []string{""}}, host, "localhost")
	}
	return authority.Keys(name), err
}

func gatewaysServe(ctx context.Context, gateways []localGateway) bool {
	return !slices.ContainsFunc(gateways, func(g localGateway) bool {
		var v view
		return v.fetch(ctx, g.http) != nil || v.State != "serving"
	})
}
