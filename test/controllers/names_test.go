//go:build controllers

package controllers

import (
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// preloading returns the environment of a client that takes some of the system's functions from testdata/NAME.c.
func (s *scene) preloading(name string, endpoints []string) []string {
	library := s.TempDir() + "/" + name + ".so"
	check(s.T, exec.Command("gcc", "-shared", "-fPIC", "-o", library, "testdata/"+name+".c").Run())
	return append(s.environment("client", endpoints), "LD_PRELOAD="+library, "ASAN_OPTIONS=verify_asan_link_order=0")
}

// connectByName returns a client whose endpoints are names, and a function that sets the seconds that a look-up takes.
func (s *scene) connectByName(timeout time.Duration) (*driver, func(int)) {
	if s.language != "python" && s.language != "c" {
		s.Skip("it cannot preload this machine's resolver")
	}
	dir := s.TempDir()
	var names []string
	for _, host := range []string{"a.invalid", "b.invalid", "c.invalid"} {
		for _, endpoint := range s.network.endpoints {
			names = append(names, strings.Replace(endpoint, "127.0.0.1", host, 1))
		}
	}
	environment := append(s.preloading("resolver", names), "LOOK_UP="+dir+"/seconds")
	return s.drive(environment, timeout), func(seconds int) { check(s.T, os.WriteFile(dir+"/seconds", make([]byte, seconds), 0o600)) }
}

func TestAHolderWhoseLookUpsHangKnowsItsLockIsGone(t *testing.T) {
	play(t, func(s *scene, _ *driver) {
		c, lookUpsTake := s.connectByName(patience)
		c.number(c.ask("lock switch 10 wait"))
		lookUpsTake(3600)
		s.network.cut()
		c.hears("lost")
	})
}

func TestACallWaitsOutADeadNameServer(t *testing.T) {
	play(t, func(s *scene, _ *driver) {
		c, lookUpsTake := s.connectByName(40 * time.Second)
		lookUpsTake(5)
		c.want("get k", "missing")
	})
}

// The name's first address hangs, as a paused replica does, or is that of a reserve, which refuses as one that is cut off does.
func TestANameLeadsPastAReplicaThatDoesNotServe(t *testing.T) {
	play(t, func(s *scene, _ *driver) {
		if s.language != "python" && s.language != "c" {
			s.Skip("it cannot preload this machine's resolver")
		}
		refusing := startSite(s.T, 1, false, s.Dir()).Endpoints()[0]
		for i, refuses := range []bool{false, true} {
			_, port, _ := net.SplitHostPort(s.network.endpoints[i])
			first, err := net.Listen("tcp", "127.0.0.2:"+port)
			check(s.T, err)
			defer first.Close()
			if refuses {
				go http.Serve(first, httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: refusing}))
			}
			c := s.drive(s.preloading("hosts", []string{"north.invalid:" + port}), time.Minute)
			for range 3 {
				c.want("get k", "missing")
			}
		}
	})
}

func TestCReachesAGroupOfNineOverALinkWithSlowHandshakes(t *testing.T) {
	playWithTLS(t, func(s *scene, _ *driver) {
		if s.language != "c" {
			s.Skip("the others time a handshake otherwise")
		}
		const handshake = 22 // the type of a TLS record
		s.network = startRelays(s.T, s.Endpoints()[0], 9)
		s.network.delay(1300*time.Millisecond, func(p packet) bool { return !p.isReply && p.bytes[0] == handshake })
		c := s.connect("client", 10*time.Second)
		await(s.T, "an answer", func() bool { return c.ask("get k") == "missing" })
	})
}
