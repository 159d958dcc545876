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

func TestAClientThatIsGivenItsEndpointsHeedsTheOtherVariables(t *testing.T) {
	playWithTLS(t, func(s *scene, _ *driver) {
		s.put("k", "v")
		with := func(group uint64) []string {
			return append(s.environment("client", nil), "GIVEN_ENDPOINTS="+s.network.endpoints[0], fmt.Sprintf("KEELHAUL_GROUP=%x", group))
		}
		s.drive(with(s.operator.Group()), patience).want("get k", "v")
		s.drive(with(s.operator.Group()+1), 2*time.Second).comesTo("get k", "refused other_group")
	})
}

func TestRelativePathsOutlastAChangeOfDirectory(t *testing.T) {
	playWithTLS(t, func(s *scene, _ *driver) {
		s.put("k", "v")
		environment := append(s.environment("client", s.network.endpoints), "THEN_GO_TO=/")
		authority, certificate, key := s.credentials("client")
		for name, file := range map[string]string{"CACERT": authority, "CERT": certificate, "KEY": key} {
			relative, err := filepath.Rel(s.TempDir(), file) // The driver begins in a folder beside that one.
			check(s.T, err)
			environment = append(environment, "KEELHAUL_"+name+"="+filepath.Join("..", filepath.Base(s.TempDir()), relative))
		}
		s.drive(environment, patience).want("get k", "v")
	})
}

func TestPythonNeedsNoNameForItsClock(t *testing.T) {
	t.Parallel()
	s := &scene{T: t, group: startGroup(t, 1, false), language: "python"}
	s.network = startNetwork(t, s.Endpoints()[0])
	site := t.TempDir()
	check(t, os.WriteFile(site+"/sitecustomize.py", []byte("import time\ndel time.CLOCK_BOOTTIME\n"), 0o600))
	s.drive(append(s.environment("client", s.network.endpoints), "PYTHONPATH="+site), patience).want("get k", "missing")
}

// The second half of the list is a reserve that is out of reach. The client is driven from each replica in turn.
func TestAClientTriesBothSitesInTurns(t *testing.T) {
	play(t, func(s *scene, _ *driver) {
		if s.language == "go" {
			s.Skip("it tries several at once")
		}
		const site = 4
		s.put("k", "v")
		s.network = startRelays(s.T, s.Endpoints()[0], 2*site)
		c := s.drive(append(s.environment("client", s.network.endpoints), fmt.Sprintf("KEELHAUL_GROUP=%x", s.operator.Group())), patience)
		home := -1
		for range site + 1 {
			stopped, silent, longest := home, map[int]bool{}, 0
			s.network.passOnly(func(p packet) bool {
				if p.endpoint >= site {
					silent[p.endpoint] = true
					longest = max(longest, len(silent))
				} else if clear(silent); p.isReply && p.endpoint != stopped {
					home = p.endpoint
				}
				return p.endpoint < site && p.endpoint != stopped
			})
			c.want("get k", "v")
			if s.network.passOnly(nil); longest > 2 { // On a busy machine, one relay may be later than the next.
				s.Fatalf("after endpoint %d it tried %d silent ones in a row", stopped, longest)
			}
		}
	})
}

func TestASecondClientLeavesTheFirstOnesFileOfMembers(t *testing.T) {
	play(t, func(s *scene, _ *driver) {
		// A client says so if it reads a file that is not its own.
		file := s.TempDir() + "/members"
		check(s.T, os.WriteFile(file, []byte("another client's"), 0o600))
		for listed, takes := range map[string]bool{"": true, "first:2379": false} {
			program := exec.Command(filepath.Join(built, s.language, "driver"), "rtu", "1000")
			program.Env = append(s.environment("client", []string{listed}), "GIVEN_ENDPOINTS="+s.network.endpoints[0], "KEELHAUL_MEMBERS_FILE="+file)
			if said, err := program.CombinedOutput(); err != nil || strings.Contains(string(said), "is for other endpoints") != takes {
				s.Errorf("with KEELHAUL_ENDPOINTS=%s: %v: %s", listed, err, said)
			}
		}
	})
}
