package cluster

import (
	"crypto/tls"
	"io/fs"
	"path/filepath"
	"syscall"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/keelhaul/keelhaul/internal/config"
)

// Replica is a replica on this machine, running or not.
type Replica struct {
	*config.Config
	path string
	// gateway is set in its place for a gateway, which has only processes. It is the address for clients.
	gateway string
}

// FindGateway returns the gateway that was told to listen at an address.
func FindGateway(address string) Replica {
	r := Replica{Config: new(config.Config), gateway: address}
	r.Name = "the gateway " + address
	return r
}

// Find returns the replica that a configuration file describes.
func Find(path string) (Replica, error) { return FindAt(path, "", "") }

// FindAt is Find for a replica that was given another data directory or mark.
func FindAt(path, dataDir, mark string) (Replica, error) {
	c, err := config.LoadAt(path, dataDir, mark)
	return Replica{Config: c, path: path}, err
}

// HasKeys is false for a replica of another version, whose keys this program cannot read.
func (r Replica) HasKeys() bool { return r.Authority != nil }

// ConfigPath returns the path of the replica's configuration file.
func (r Replica) ConfigPath() string { return r.path }

// ClientCredentials are those that init left beside the configuration, if the replica asks for any.
func (r Replica) ClientCredentials() (credentials.TransportCredentials, error) {
	if !r.ClientsNeedTLS() {
		return insecure.NewCredentials(), nil
	}
	stem := filepath.Join(config.ClientKeys(filepath.Dir(r.path)), "client")
	pair, err := tls.LoadX509KeyPair(stem+".crt", stem+".key")
	return credentials.NewTLS(&tls.Config{Certificates: []tls.Certificate{pair}, RootCAs: r.Authority}), err
}

// Usage is what a replica takes of its machine.
type Usage struct {
	// Memory is the resident bytes of its processes, and Disk those of its files' blocks.
	Memory, Disk int64
	// CPU is the time of its processes since it last started.
	CPU time.Duration `json:"-"`
	// Written is the bytes that its disk was given, in so many Writes, if it has a disk of its own.
	Written, Writes int64 `json:"-"`
}

func (r Replica) diskUsage() (total int64) {
	for _, root := range []string{r.DataDir, r.Mark} {
		_ = filepath.Walk(root, func(_ string, info fs.FileInfo, err error) error {
			if err == nil {
				total += info.Sys().(*syscall.Stat_t).Blocks * 512
			}
			return nil // files come and go
		})
	}
	return total
}
