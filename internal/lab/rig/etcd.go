package rig

import (
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// etcdMember is the command line of the member that takes a replica's addresses, certificates and data directory.
func (r *run) etcdMember(seat int, replica cluster.Replica) []string {
	var hosts []string
	for _, peer := range replica.Replicas {
		host, _, _ := net.SplitHostPort(peer.Client)
		hosts = append(hosts, host)
	}
	_, base, _ := net.SplitHostPort(replica.Replicas[0].Client)
	args := []string{"BASE_PORT=" + base}
	if !r.Plain {
		args = append(args, "KEYS="+filepath.Join(filepath.Dir(replica.ConfigPath()), "keys", replica.Name))
	}
	return append(args, r.Side.Etcd, "run", replica.DataDir, strconv.Itoa(seat+1), strings.Join(hosts, ","),
		fmt.Sprint("--listen-metrics-urls=http://", replica.Listen.HTTP))
}
