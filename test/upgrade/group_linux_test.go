package upgrade

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/encoding/prototext"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/frontend/etcdapi/queuepb"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// patience only keeps a broken test from hanging. It says nothing about speed.
const patience = time.Minute

var (
	current = flag.String("binary", "", "the keelhaul program (default: build it)")
	earlier = flag.String("earlier", "", "the earlier release's program, for the tests that run it")

	earlierFormat = flag.Int("format", format.Disk-1, "the disk format of the earlier program")
)

func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() {
		return
	}
	dir := must(os.MkdirTemp("", "keelhaul-upgrade-"))
	defer os.RemoveAll(dir)
	if *current == "" {
		*current = must(cluster.Build(dir))
	}
	m.Run()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// eventually tries until it works. A busy machine can make a sound replica refuse.
func eventually(t *testing.T, try func(context.Context) error) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		err := try(ctx)
		if cancel(); err == nil {
			return
		} else if time.Since(began) > patience {
			t.Fatal(err)
		}
	}
}

// group is a group's directory, and the processes that run on it.
type group struct {
	t              *testing.T
	program, dir   string
	size, basePort int
	running        []*exec.Cmd
	logs           string
	connections    map[caller]*grpc.ClientConn
}

// caller is a client's name, and the seat that it talks to.
type caller struct {
	name string
	seat int
}

func newGroup(t *testing.T, program string, size int) *group {
	base, claim, err := cluster.ClaimPorts()
	must(0, err)
	g := &group{t: t, program: program, dir: t.TempDir(), size: size, basePort: base, logs: t.TempDir(), connections: map[caller]*grpc.ClientConn{}}
	t.Cleanup(func() {
		g.kill()
		claim.Close()
		for seat := 0; seat < size && t.Failed(); seat++ {
			t.Log(g.log(seat))
		}
	})
	return g
}

func (g *group) path(parts ...string) string { return filepath.Join(g.dir, filepath.Join(parts...)) }

func (g *group) endpoint(seat int) string { return fmt.Sprint("127.0.0.1:", g.basePort+10*seat) }

// log returns what a replica has logged since its last start.
func (g *group) log(seat int) string {
	text, _ := os.ReadFile(filepath.Join(g.logs, cluster.Name(seat))) // it may never have started
	return string(text)
}

// command runs the program in the group's directory, as the client with all rights.
func (g *group) command(line string) {
	g.t.Helper()
	command := exec.Command(g.program, strings.Fields(line)...)
	command.Dir = g.dir
	command.Env = append(os.Environ(), "KEELHAUL_ENDPOINTS="+g.endpoint(0),
		"KEELHAUL_CACERT=keys/client/ca.crt", "KEELHAUL_CERT=keys/client/client.crt", "KEELHAUL_KEY=keys/client/client.key")
	if output, err := command.CombinedOutput(); err != nil {
		g.t.Fatalf("%s: %v\n%s", line, err, output)
	}
}

func (g *group) start() {
	for seat := range g.size {
		g.startReplica(seat)
	}
}

func (g *group) startReplica(seat int) {
	name := cluster.Name(seat)
	log := must(os.Create(filepath.Join(g.logs, name)))
	serve := exec.Command(g.program, "serve", "--config", g.path(name+".toml"), "--run-dir", g.path("run"))
	serve.Stderr, serve.SysProcAttr = log, &syscall.SysProcAttr{Setpgid: true}
	must(0, errors.Join(serve.Start(), log.Close()))
	g.running = append(g.running, serve)
}

// kill ends every replica without warning.
func (g *group) kill() {
	for _, serve := range g.running {
		_ = syscall.Kill(-serve.Process.Pid, syscall.SIGKILL) // it may have exited
	}
	for _, serve := range g.running {
		_ = serve.Wait() // it was killed
	}
	g.running = nil
	g.disconnect()
}

// reboot is for a group that is not running.
func (g *group) reboot() { must(0, os.RemoveAll(g.path("run"))) }

// agree waits until all replicas serve one state.
func (g *group) agree() {
	g.t.Helper()
	eventually(g.t, func(context.Context) error {
		var all []cluster.Status
		for seat := range g.size {
			s := cluster.ReadStatus(g.endpoint(seat))
			if all = append(all, s); s.State != cluster.Serving || s.Digest != all[0].Digest || cluster.ReadReason(g.endpoint(seat)) != "ready" {
				return fmt.Errorf("they do not agree: %+v", all)
			}
		}
		return nil
	})
}

// connection returns a connection with the certificate that a name has now.
func (g *group) connection(name string, seat int) *grpc.ClientConn {
	if g.connections[caller{name, seat}] == nil {
		file := func(file string) string { return g.path("keys", name, file) }
		identity := credentials.NewTLS(must(client.LoadTLS(file("ca.crt"), file("client.crt"), file("client.key"))))
		g.connections[caller{name, seat}] = must(grpc.NewClient(g.endpoint(seat), grpc.WithTransportCredentials(identity)))
	}
	return g.connections[caller{name, seat}]
}

func (g *group) disconnect() {
	for _, connection := range g.connections {
		_ = connection.Close() // nothing is in flight
	}
	clear(g.connections)
}

// try sends a wrapped request once, with a name's certificate.
func (g *group) try(ctx context.Context, name string, seat int, wrapped []byte) (*pb.Response, error) {
	replies, err := pb.NewKeelhaulClient(g.connection(name, seat)).Do(ctx, &pb.Call{Wrapped: wrapped})
	if err != nil {
		return nil, err
	}
	if reply := replies.Replies[0]; reply.Failure != pb.Failure_FAILURE_NONE {
		return nil, errors.New(reply.Reason)
	}
	return pb.UnwrapResponse(replies.Replies[0].Wrapped, wrapped)
}

// send repeats a wrapped request until it is answered.
func (g *group) send(name string, seat int, wrapped []byte) (response *pb.Response) {
	g.t.Helper()
	eventually(g.t, func(ctx context.Context) (err error) {
		response, err = g.try(ctx, name, seat, wrapped)
		return err
	})
	return response
}

// ask sends a request, given as text, to the first replica.
func (g *group) ask(name, layout string, args ...any) *pb.Response {
	g.t.Helper()
	return g.send(name, 0, wrap(layout, args...))
}

func wrap(layout string, args ...any) []byte {
	request := new(pb.Request)
	must(0, prototext.Unmarshal(fmt.Appendf(nil, layout, args...), request))
	return pb.WrapRequest(request)
}

// record is what the earlier program said before it was killed.
type record struct {
	BasePort     int
	Epoch, Index uint64
	// Reads are questions about the state. Retries are writes that a session has already had answered.
	Reads, Retries []exchange
	// Epochs is the response that lists them.
	Epochs []byte
	// Revoked names the directories of keys that must be refused.
	Revoked []string
	// Hold is the key by which the lock is held.
	Hold []byte
}

// exchange is a wrapped request, who sent it, and its encoded response.
type exchange struct {
	Client            string
	Request, Response []byte
}

const (
	recordFile = "record.json"
	// lastBackup is a backup of the state that the record describes. The archives of format 2 have none.
	lastBackup = "last.backup"
)

func archive(version, size int) string {
	return fmt.Sprintf("testdata/format-%d-group-of-%d.tar.zst", version, size)
}

// eachFormat runs a test for each earlier format that opens in place.
func eachFormat(t *testing.T, test func(t *testing.T, version int)) {
	for version := format.OldestDisk; version < format.Disk; version++ {
		t.Run(fmt.Sprint("format=", version), func(t *testing.T) { test(t, version) })
	}
}

// lock takes the lock through the Lock service, and returns the key of the hold.
func (g *group) lock(ctx context.Context, lease int64) ([]byte, error) {
	held := new(queuepb.LockResponse)
	err := g.connection("client", 0).Invoke(ctx, "/v3lockpb.Lock/Lock", &queuepb.JoinRequest{Name: []byte("lock"), Lease: lease}, held)
	return held.Key, err
}

func (g *group) unlock(ctx context.Context, hold []byte) error {
	return g.connection("client", 0).Invoke(ctx, "/v3lockpb.Lock/Unlock", &queuepb.UnlockRequest{Key: hold}, new(queuepb.LockResponse))
}
