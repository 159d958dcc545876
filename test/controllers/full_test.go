//go:build controllers

package controllers

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/net/http2"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/frontend/listener"
	"github.com/keelhaul/keelhaul/internal/kv"
)

func listen(t *testing.T) net.Listener {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { socket.Close() })
	return socket
}

// fullPort returns the address of a real client port, in plain text, whose seats are all taken.
func fullPort(t *testing.T) string {
	socket, state := listen(t), backendtest.New(kv.Limits{})
	t.Cleanup(state.Close)
	port := listener.New(listener.Config{Backend: state, HTTP: http.NotFoundHandler(), Access: access.New(access.Config{Limits: access.Limits{Connections: 512}})})
	go port.Serve(socket)
	t.Cleanup(func() { port.Close() })
	for {
		conn, err := net.Dial("tcp", socket.Addr().String())
		check(t, err)
		t.Cleanup(func() { conn.Close() })
		io.WriteString(conn, http2.ClientPreface)
		framer := http2.NewFramer(conn, conn)
		framer.WriteSettings()
		frame, err := framer.ReadFrame()
		if check(t, err); frame.Header().Type == http2.FrameGoAway {
			return socket.Addr().String()
		}
	}
}

// cancelingPort ends each handshake as a full port does that need not hear who it is. A real one spares its own machine that.
func cancelingPort(t *testing.T) string {
	socket := listen(t)
	go func() {
		for conn, err := socket.Accept(); err == nil; conn, err = socket.Accept() {
			go func() {
				defer conn.Close()
				io.WriteString(conn, "\x15\x03\x03\x00\x02\x02\x5a")
				conn.(*net.TCPConn).CloseWrite()
				io.Copy(io.Discard, conn)
			}()
		}
	}()
	return socket.Addr().String()
}

func TestAClientSaysThatAPortIsFullAndTriesAnother(t *testing.T) {
	for name, full := range map[string]func(*testing.T) string{"plain": fullPort, "before the handshake": cancelingPort} {
		t.Run(name, func(t *testing.T) {
			stage(t, name != "plain", func(s *scene, _ *driver) {
				port, asks := full(s.T), s.environment("client", s.network.endpoints)
				s.put("n", "0")
				knows := append(s.environment("client", s.network.endpoints), fmt.Sprintf("KEELHAUL_GROUP=%x", s.operator.Group()))
				s.network.lead(port, 0, 1, 2)
				for _, environment := range [][]string{asks, knows} {
					await(s.T, "the reason", func() bool { // The time may run out in the middle of an attempt.
						program := exec.Command(filepath.Join(built, s.language, "driver"), "rtu", "1500")
						program.Env, program.Stdin = environment, strings.NewReader("add n 1\n")
						said, _ := program.CombinedOutput()
						s.Logf("%s", said)
						return strings.Contains(string(said), "full of clients") && strings.Contains(string(said), "= unavailable")
					})
				}
				s.network.lead(s.Endpoints()[0], 2)
				for sum := range 3 { // Each begins at any endpoint.
					s.drive(knows, patience).want("add n 1", fmt.Sprint(sum+1))
				}
			})
		})
	}
}
