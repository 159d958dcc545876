package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

const replicas = 3

// side is a running group. All its clients use one follower.
type side struct {
	stock *clientv3.Client
	ways  []namedWay
	// restore returns once the group has been asked to serve a backup's keys.
	backup, restore func(file string)
	dir             string
	stop            func()
	// scanned is the keys of the latest scans, which all ways share.
	scanned filled
}

type namedWay struct {
	column string
	way
}

func command(name string, args ...string) {
	if output, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%s %s: %v\n%s", name, args, err, output))
	}
}

func connect(endpoint string) *clientv3.Client {
	return must(clientv3.New(clientv3.Config{Endpoints: []string{endpoint}, Logger: zap.NewNop()}))
}

// await waits until an endpoint serves.
func await(endpoint string) {
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		c := connect(endpoint)
		ctx, cancel := context.WithTimeout(context.Background(), 100*time.Millisecond)
		_, err := c.Get(ctx, "ready")
		cancel()
		if c.Close(); err == nil || time.Since(began) > time.Minute {
			check(err)
			return
		}
	}
}

func follower(endpoints []string) string {
	for _, endpoint := range endpoints {
		await(endpoint)
		c := connect(endpoint)
		status := must(c.Status(context.Background(), endpoint))
		if c.Close(); status.Leader != status.Header.MemberId {
			return endpoint
		}
	}
	panic("all lead")
}

func startKeelhaul() *side {
	dir := must(os.MkdirTemp(*parent, "corners"))
	group := must(cluster.Start(cluster.Options{Binary: must(filepath.Abs(*program)), Replicas: replicas, Parent: dir, Logs: dir}))
	endpoint := follower(group.Endpoints())
	stock, own := connect(endpoint), must(client.New(client.Config{NoEnvironment: true, Endpoints: []string{endpoint}}))
	return &side{
		stock: stock, dir: dir,
		ways: []namedWay{
			{"gRPC", stockWay{stock}}, {"Go client", ownWay{own}},
			{"JSON", jsonWay{web("http://" + endpoint + "/v3/")}}, {"HTTP", httpWay{web("http://" + endpoint + "/keelhaul/v1/")}},
		},
		backup:  func(file string) { command(*program, "backup", file, "--endpoints", endpoint) },
		restore: func(file string) { command(*program, "restore", file, "--replace", "--endpoints", endpoint) },
		stop: func() {
			_, _ = stock.Close(), own.Close()
			group.Close()
			check(os.RemoveAll(dir))
		},
	}
}

func startEtcd() *side {
	dir := must(os.MkdirTemp(*parent, "corners"))
	base, claim, err := cluster.ClaimPorts()
	check(err)
	check(os.Setenv("BASE_PORT", fmt.Sprint(base)))
	var endpoints, peers []string
	for i := range replicas {
		endpoints = append(endpoints, fmt.Sprint("127.0.0.1:", base+10*i))
		peers = append(peers, fmt.Sprintf("e%d=http://127.0.0.1:%d", i+1, base+10*i+1))
	}
	start := func() {
		for i := range replicas {
			command("bench/etcd", "member", dir, fmt.Sprint(i+1), strings.Repeat(",127.0.0.1", replicas)[1:])
		}
	}
	start()
	endpoint := follower(endpoints)
	stock := connect(endpoint)
	return &side{
		stock: stock, dir: dir,
		ways:   []namedWay{{"etcd", stockWay{stock}}, {"etcd, JSON", jsonWay{web("http://" + endpoint + "/v3/")}}},
		backup: func(file string) { command("bin/etcdctl", "snapshot", "save", file, "--endpoints", endpoint) },
		restore: func(file string) {
			command("bench/etcd", "stop", dir)
			together(replicas, func(i int) {
				name, url, _ := strings.Cut(peers[i], "=")
				check(os.RemoveAll(filepath.Join(dir, name)))
				command("bin/etcdutl", "snapshot", "restore", file, "--name", name, "--data-dir", filepath.Join(dir, name),
					"--initial-cluster", strings.Join(peers, ","), "--initial-advertise-peer-urls", url)
			})
			start()
			await(endpoint)
			stock.ActiveConnection().ResetConnectBackoff()
		},
		stop: func() {
			_, _ = stock.Close(), claim.Close()
			command("bench/etcd", "stop", dir)
			check(os.RemoveAll(dir))
		},
	}
}
