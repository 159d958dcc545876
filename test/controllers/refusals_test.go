//go:build controllers

package controllers

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// show puts another client's certificate and key in the place of rtu's.
func (s *scene) show(of *group, name string) {
	_, certificate, key := s.credentials("rtu")
	_, otherCertificate, otherKey := of.credentials(name)
	for to, from := range map[string]string{certificate: otherCertificate, key: otherKey} {
		content, err := os.ReadFile(from)
		check(s.T, err)
		check(s.T, os.WriteFile(to, content, 0o600))
	}
	s.network.mend()
}

func (s *scene) watcher() *driver {
	s.keelhaul("cert", "issue", "rtu", "--dir", ".", "--write", "k")
	c := s.connect("rtu", 5*time.Second)
	await(s.T, "an answer", func() bool { return c.ask("get k") == "missing" })
	c.want("watch k", "ok")
	c.hears("snapshot")
	return c
}

// comesTo allows for a machine so slow that a call runs out of time before most endpoints have refused it.
func (d *driver) comesTo(command, answer string) {
	d.t.Helper()
	await(d.t, answer, func() bool {
		got := d.ask(command)
		if got != answer && got != "unavailable" {
			d.t.Fatalf("%.100s: got %q, want %q", command, got, answer)
		}
		return got == answer
	})
}

func TestARefusedCertificateEndsAWatchAndLeavesNoWriteInDoubt(t *testing.T) {
	playWithTLS(t, func(s *scene, _ *driver) {
		strangers, c := startGroup(s.T, 1, true), s.watcher()
		s.show(strangers, "client")
		c.hears("refused certificate")
		c.comesTo("put k v", "refused certificate")
		s.connect("rtu", 5*time.Second).comesTo("put k v", "refused certificate")
		s.drive(s.environment("rtu", s.Endpoints()), 5*time.Second).comesTo("put k v", "refused certificate")
		s.show(s.group, "client")
		c.comesTo("get k", "missing")
	})
}

func TestAWatchOutlivesARenewalAndAMinorityThatRefuses(t *testing.T) {
	playWithTLS(t, func(s *scene, _ *driver) {
		strangers, c := startGroup(s.T, 1, true), s.watcher()
		s.show(strangers, "client")
		time.Sleep(2 * time.Second)
		s.show(s.group, "client")
		s.put("k", "1")
		c.hears("change k=1")

		s.network.lead(strangers.Endpoints()[0], 0)
		s.network.passOnly(func(p packet) bool { return p.endpoint == 0 })
		time.Sleep(15 * time.Second)
		s.network.mend()
		s.put("k", "2")
		c.hears("change k=2")
	})
}

func TestAGroupThatTakesThePlaceOfOursIsNamed(t *testing.T) {
	for name, secure := range map[string]bool{"plain": false, "of another authority": true} {
		t.Run(name, func(t *testing.T) {
			stage(t, secure, func(s *scene, _ *driver) {
				strangers, c := startGroup(s.T, 1, secure), s.connect("client", 5*time.Second)
				c.comesTo("get k", "missing")
				c.want("watch k", "ok")
				c.hears("snapshot")
				s.network.lead(strangers.Endpoints()[0], 0, 1, 2)
				c.hears("refused other_group")
				c.comesTo("put k v", "refused other_group")
			})
		})
	}
}

func TestANewClientBelongsToTheGroupOfMostEndpoints(t *testing.T) {
	play(t, func(s *scene, _ *driver) {
		strangers := startGroup(s.T, 1, false)
		s.put("k", "ours")
		s.network.lead(strangers.Endpoints()[0], 0)
		// The others are the slower, so that the first answer is not what counts.
		s.network.delay(20*time.Millisecond, func(p packet) bool { return p.endpoint != 0 })
		for range 10 {
			c := s.connect("client", patience)
			c.want("get k", "ours")
			c.kill()
		}
		for range 5 {
			c := s.drive(s.environment("client", s.network.endpoints[:2]), patience)
			c.want("put k v", "refused other_group")
			c.kill()
		}
	})
}

// With TLS the authority's certificate says which group is meant. In plain text it takes the id.
func TestANewClientThatKnowsItsGroupJoinsNoStranger(t *testing.T) {
	for name, secure := range map[string]bool{"by its id": false, "by its authority": true} {
		t.Run(name, func(t *testing.T) {
			stage(t, secure, func(s *scene, _ *driver) {
				strangers, environment := startGroup(s.T, 1, secure), s.environment("client", s.network.endpoints)
				if s.put("k", "ours"); !secure {
					environment = append(environment, fmt.Sprintf("KEELHAUL_GROUP=%016X\r", s.operator.Group()))
				}
				s.network.lead(strangers.Endpoints()[0], 0)
				s.network.lead("", 1, 2)
				c := s.drive(environment, 3*time.Second)
				c.want("get k", "unavailable")
				if c.want("put k v", "unavailable", "unknown"); strangers.value("k") != "" {
					s.Error("it wrote to the stranger")
				}
				s.network.lead(s.Endpoints()[0], 1, 2)
				c.comesTo("get k", "ours")
			})
		})
	}
}

func TestAGroupsIdIsChecked(t *testing.T) {
	play(t, func(s *scene, _ *driver) {
		s.put("k", "v")
		with := func(id string) []string { return append(s.environment("client", s.Endpoints()), "KEELHAUL_GROUP="+id) }
		s.drive(with(fmt.Sprintf("%x", s.operator.Group()+1)), 2*time.Second).comesTo("get k", "refused other_group")
		for _, id := range []string{"north", "0x1f", "1 2", strings.Repeat("0", 17)} {
			program := exec.Command(filepath.Join(built, s.language, "driver"), "rtu", "1000")
			program.Env = with(id)
			if said, err := program.CombinedOutput(); err == nil || !strings.Contains(string(said), "is not an id") {
				s.Errorf("with %q: %v: %s", id, err, said)
			}
		}
	})
}

func TestSilentEndpointsDoNotKeepANewClientFromItsGroup(t *testing.T) {
	play(t, func(s *scene, c *driver) {
		s.network.passOnly(func(p packet) bool { return p.endpoint == 1 })
		c.want("get k", "missing")
	})
}

func TestAListOfEndpointsIsReadAsPeopleSaveIt(t *testing.T) {
	play(t, func(s *scene, _ *driver) {
		const dead = "127.0.0.1:1"
		live := s.Endpoints()[0]
		for _, list := range []string{"\ufeff" + live, dead + ",\u00a0" + live, live + "\r\n", dead + "\t" + live, live + ",", live + "," + live} {
			s.drive(s.environment("client", []string{list}), patience).want("get k", "missing")
		}
	})
}

func TestAnEncryptedKeyIsNamed(t *testing.T) {
	playWithTLS(t, func(s *scene, _ *driver) {
		_, _, key := s.credentials("client")
		locked := filepath.Join(s.TempDir(), "key")
		check(s.T, exec.Command("openssl", "pkcs8", "-topk8", "-in", key, "-out", locked, "-passout", "pass:secret").Run())
		program := exec.Command(filepath.Join(built, s.language, "driver"), "rtu", "1000")
		program.Env = append(s.environment("client", s.Endpoints()), "KEELHAUL_KEY="+locked)
		if said, err := program.CombinedOutput(); err == nil || !strings.Contains(string(said), "encrypted") {
			s.Fatalf("%v: %s", err, said)
		}
	})
}

func TestTheCommandRepeatsAClientsNumberedWrite(t *testing.T) {
	play(t, func(s *scene, c *driver) {
		c.want("put k v 1", "ok", "ok duplicate")
		s.keelhaul("put", "k", "v", "--producer", "rtu", "--sequence", "1")
		if s.language != "go" { // whose CompareAndSwap also asks for the value
			c.want("swap owner me 0 2", "ok")
			s.keelhaul("put", "owner", "me", "--if-modified", "0", "--producer", "rtu", "--sequence", "2")
		}
	})
}

// Each refusal takes a third of a second to arrive, so a client that tried to the end would often be waiting for one then.
func TestAWriteThatIsShutOutMakesNoTryThatItCannotSeeThrough(t *testing.T) {
	playWithTLS(t, func(s *scene, _ *driver) {
		strangers, c := startGroup(s.T, 1, true), s.watcher()
		s.show(strangers, "client")
		flights := map[int]int{}
		s.network.delay(time.Second/3, func(p packet) bool {
			if !p.isReply {
				flights[p.connection]++
			}
			return p.isReply && flights[p.connection] > 1
		})
		for range 4 {
			c.comesTo("put k v", "refused certificate")
		}
	})
}
