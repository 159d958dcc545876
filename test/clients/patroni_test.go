//go:build clients

package clients

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

const (
	postgresPrograms = "/usr/lib/postgresql/15/bin"
	patroniTTL       = 20 * time.Second
	patroniConfig    = `
scope: grid
name: %[1]s
etcd3: {hosts: "%[2]s"}
restapi: {listen: "127.0.0.1:%[3]s", connect_address: "127.0.0.1:%[3]s"}
bootstrap:
  dcs: {ttl: %[6]v, loop_wait: 2, retry_timeout: 8}
  initdb: [{auth: trust}]
postgresql:
  listen: 127.0.0.1:%[4]s
  connect_address: 127.0.0.1:%[4]s
  bin_dir: %[5]s
  data_dir: data
  pgpass: pgpass
  parameters: {unix_socket_directories: ""}
  authentication: {superuser: {username: postgres}, replication: {username: replicator}}
`
)

// TestPatroni has PostgreSQL's primary hold its lease in a group that is being corrupted.
func TestPatroni(t *testing.T) {
	g := startGroup(t)
	primary := startDatabase(t, g, "first")
	primary.awaitAnswer("select pg_is_in_recovery()", "f")
	primary.awaitSaying(t, "the leader with the lock")
	standby := startDatabase(t, g, "second")
	standby.awaitAnswer("select pg_is_in_recovery()", "t")
	primary.ask("create table readings (n int)")
	born := primary.ask("select pg_postmaster_start_time()")

	rows := 0
	writeFor := func(duration time.Duration) {
		for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			rows++
			primary.ask(fmt.Sprintf("insert into readings values (%d)", rows))
		}
	}
	// Four at a time and all in turn, so that it hits the leader and whichever Patroni chose.
	for first := 0; first < replicas; first += 4 {
		for i := range 4 {
			file := config.Path(g.Dir(), (first+i)%replicas)
			run(t, keelhaulLab, "inject", "destroy", "--config", file)
			run(t, keelhaulLab, "inject", "memory", "--config", file, "--in", "small", "--count", "1000", "--bytes", "8")
		}
		writeFor(patroniTTL / 2)
		// Damage that has not been noticed yet must not add up to a majority with the next four's.
		for i := range 4 {
			restart := g.Kill((first + i) % replicas)
			restart()
		}
		awaitServing(t, g)
	}
	writeFor(patroniTTL)
	if strings.Contains(strings.ToLower(primary.said()), "demot") || primary.ask("select pg_postmaster_start_time()") != born {
		t.Fatal("the primary was demoted")
	}
	if standby.ask("select pg_is_in_recovery()") != "t" {
		t.Fatal("the standby was promoted")
	}
	standby.awaitAnswer("select count(*) from readings", strconv.Itoa(rows))

	// It dies without letting go, so only the end of its lease can free the standby.
	primary.stop(syscall.SIGKILL)
	primary.stopPostgres()
	stopped := time.Now()
	standby.awaitAnswer("select pg_is_in_recovery()", "f")
	standby.ask("insert into readings values (0)")
	t.Logf("%d rows written under corruption; with a TTL of %v, the standby took over after %.1f s", rows, patroniTTL, time.Since(stopped).Seconds())
}

// database is one Patroni and its PostgreSQL.
type database struct {
	*process
	t         *testing.T
	dir, port string
	owner     *syscall.SysProcAttr
}

func startDatabase(t *testing.T, g *cluster.Group, name string) *database {
	// Not under t.TempDir, which another user cannot reach.
	dir, err := os.MkdirTemp("", "patroni-")
	check(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	d := &database{t: t, dir: dir, port: freePort(t), owner: new(syscall.SysProcAttr)}
	if os.Geteuid() == 0 { // PostgreSQL refuses to run as root
		postgres, err := user.Lookup("postgres")
		check(t, err)
		uid, _ := strconv.Atoi(postgres.Uid)
		gid, _ := strconv.Atoi(postgres.Gid)
		check(t, os.Chown(dir, uid, gid))
		d.owner.Credential = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
	}
	text := fmt.Sprintf(patroniConfig, name, strings.Join(g.Endpoints(), ","), freePort(t), d.port, postgresPrograms, patroniTTL.Seconds())
	check(t, os.WriteFile(filepath.Join(dir, "patroni.yml"), []byte(text), 0o644))
	t.Cleanup(d.stopPostgres)
	d.process = start(t, d.asOwner("/usr/bin/patroni", "patroni.yml"))
	return d
}

func (d *database) asOwner(program string, args ...string) *exec.Cmd {
	command := exec.Command(program, args...)
	command.Dir, command.SysProcAttr, command.Env = d.dir, d.owner, []string{"PATH=/usr/bin:/bin", "HOME=" + d.dir}
	return command
}

func (d *database) stopPostgres() {
	d.asOwner(postgresPrograms+"/pg_ctl", "stop", "--pgdata", "data", "--mode", "immediate").Run() // it may not be running
}

func (d *database) try(query string) (string, error) {
	return try(d.t, postgresPrograms+"/psql", "-XAt", "-h", "127.0.0.1", "-p", d.port, "-U", "postgres", "-c", query)
}

func (d *database) ask(query string) string {
	d.t.Helper()
	answer, err := d.try(query)
	check(d.t, err)
	return answer
}

func (d *database) awaitAnswer(query, want string) {
	d.t.Helper()
	await(d.t, fmt.Sprintf("%q to give %s", query, want), func() bool {
		answer, _ := d.try(query)
		return answer == want
	})
}

// freePort stays below those that the kernel hands out to connections.
func freePort(t *testing.T) string {
	for ; nextPort < 10000; nextPort++ {
		if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", nextPort)); err == nil {
			listener.Close()
			nextPort++
			return strconv.Itoa(nextPort - 1)
		}
	}
	t.Fatal("no port is free")
	return ""
}

var nextPort = 7432
