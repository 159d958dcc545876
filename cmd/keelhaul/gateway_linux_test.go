package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/lab/inject"
	"github.com/keelhaul/keelhaul/internal/server/supervisor"
)

// A site is the program, and groups and gateways that it runs on ports of their own.
type site struct {
	*testing.T
	program string
}

func (s site) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// start keeps a command running, as a service manager would.
func (s site) start(arguments ...string) {
	ended := make(chan struct{})
	s.Cleanup(func() { <-ended })
	go func() {
		defer close(ended)
		for ; s.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			command := exec.CommandContext(s.Context(), s.program, arguments...)
			command.Stderr, command.SysProcAttr, command.WaitDelay = s.Output(), supervisor.EndsWithParent(), time.Minute
			command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
			command.Run()
		}
	}()
}

// ports claims a group's, and the block after it, which has those of its gateways.
func (s site) ports() (base int) {
	for {
		base, claim, err := cluster.ClaimPorts()
		s.must(err)
		s.Cleanup(func() { claim.Close() })
		if next, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", base+gatewayPorts+99)); err == nil {
			s.Cleanup(func() { next.Close() })
			return base
		}
	}
}

func (s site) eventually(try func() error) {
	s.Helper()
	const patience = 2 * time.Minute // only keeps a broken test from hanging
	for began, err := time.Now(), try(); err != nil; err = try() {
		if time.Sleep(50 * time.Millisecond); time.Since(began) > patience {
			s.Fatal(err)
		}
	}
}

func (s site) says(gateway, words string) {
	s.Helper()
	s.eventually(func() error {
		if reason := cluster.ReadReason(gateway); !strings.Contains(reason, words) {
			return fmt.Errorf("it should say %q, but says %q", words, reason)
		}
		return nil
	})
}

func TestGatewaysAsProcesses(t *testing.T) {
	slow.Test(t)
	program, err := cluster.Build(t.TempDir())
	s, north, south := site{t, program}, t.TempDir(), t.TempDir()
	s.must(err)
	base := s.ports()
	at := func(offset int) string { return fmt.Sprint("127.0.0.1:", base+offset) }
	for _, dir := range []string{north, south} {
		s.must(exec.Command(program, "init", "--dir", dir, "--replicas", "1", "--secure-clients", "--base-port", fmt.Sprint(base)).Run())
	}
	s.start("up", "--dir", north, "--gateways", "2")
	s.says(at(200), "ready")
	s.says(at(210), "ready")

	t.Run("mistakes are named", func(t *testing.T) {
		s := site{t, program}
		s.must(exec.Command(program, "cert", "issue", "gw", "--dir", south, "--gateway-for-all", "--all", "--host", "127.0.0.1").Run())
		own, port := filepath.Join(north, "keys", "gw1"), 100
		for words, flags := range map[string][]string{
			at(0) + ": it is of another group": {"--endpoints", at(0), "--keys", filepath.Join(south, "keys", "gw")},
			"its group needs --keys":           {"--endpoints", at(0)},
			"it does not speak TLS":            {"--endpoints", at(2), "--keys", own},
			"it is gw2, and not a replica":     {"--endpoints", at(210), "--keys", own},
			"connection refused":               {"--endpoints", at(50), "--keys", own},
			"perhaps the one for its peers":    {"--endpoints", at(1), "--keys", own},
		} {
			port += 10
			s.start(append([]string{"gateway", "--listen", at(port)}, flags...)...)
			s.says(at(port), words)
		}
	})

	t.Run("it uses the spare copy of its flags", func(t *testing.T) {
		s, keys, file := site{t, program}, filepath.Join(north, "keys", "gw2"), filepath.Join(t.TempDir(), "gw2.gateway")
		options := fmt.Sprintf("--listen %s --endpoints %s\n", at(170), at(0))
		s.must(os.WriteFile(filepath.Join(keys, config.OptionsSpareFile), config.SpareOptions([]byte(options)), 0o600))
		s.must(os.WriteFile(file, []byte("--listen "+at(160)+" --endpoints no-port --http :1\n"), 0o600))
		s.start("gateway", "--keys", keys, "--options", file)
		s.says(at(170), "ready")
	})

	t.Run("it takes up edited endpoints", func(t *testing.T) {
		s, file := site{t, program}, filepath.Join(t.TempDir(), "gw1.gateway")
		edit := func(endpoints string) {
			s.must(os.WriteFile(file, []byte("--listen "+at(190)+" --endpoints "+endpoints+"\n"), 0o600))
		}
		edit(at(50))
		s.start("gateway", "--keys", filepath.Join(north, "keys", "gw1"), "--options", file)
		s.says(at(190), "connection refused")
		edit(at(50) + "," + at(0))
		s.says(at(190), "ready")
	})

	t.Run("it heals from random bytes in its memory", func(t *testing.T) {
		s, keys, gateway := site{t, program}, filepath.Join(north, "keys", "client"), cluster.FindGateway(at(180))
		s.start("gateway", "--listen", at(180), "--endpoints", at(0), "--keys", filepath.Join(north, "keys", "gw1"))
		for round := range 3 {
			s.says(at(180), "ready")
			err := inject.Apply(gateway, inject.Order{Fault: "memory", In: inject.Small, Count: 300, Bytes: 8, Seed: uint64(round + 1)}, t.Output())
			if errors.Is(err, syscall.EACCES) || errors.Is(err, syscall.EPERM) {
				t.Skip("this user may not write another process's memory")
			} else if !errors.Is(err, inject.ErrNoTarget) { // it may still have been dying of the last round
				s.must(err)
			}
			s.eventually(func() error {
				value := fmt.Sprint(round)
				flags := []string{"--endpoints", at(180), "--cacert", keys + "/ca.crt", "--cert", keys + "/client.crt", "--key", keys + "/client.key"}
				if output, err := exec.Command(program, append([]string{"put", "k", value}, flags...)...).CombinedOutput(); err != nil {
					return errors.New(string(output))
				}
				read, err := exec.Command(program, append([]string{"get", "k"}, flags...)...).Output()
				if err == nil && strings.TrimSpace(string(read)) != value {
					t.Fatalf("it has read %q after %q", read, value)
				}
				return err
			})
		}
	})
}
