//go:build controllers

package controllers

import (
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

// outrank gives the old site higher stamps than its reserve's, as a start over 30 days after the takeover does.
func outrank(north, south *group, endpoint string) {
	north.t.Helper()
	file := filepath.Join(north.t.TempDir(), "backup")
	south.keelhaul("backup", file)
	north.keelhaul("restore", file, "--replace", "--endpoints", endpoint, "--timeout", patience.String())
	north.keelhaul("put", "k", "north", "--endpoints", endpoint, "--timeout", patience.String())
}

func allGet(t *testing.T, when, want string, drivers []*driver) {
	t.Helper()
	for _, d := range drivers {
		d.begin("get k")
	}
	for i, d := range drivers {
		if got := d.next("= "); got != want {
			t.Errorf("%s, the client in %s gets %q, not %q", when, languages[i], got, want)
		}
	}
}

func TestClientsRefuseAnOldSiteWhoseStampsAreHigher(t *testing.T) {
	t.Parallel()
	north, dir := startGroup(t, 1, true), t.TempDir()
	south := startSite(t, 1, true, north.Dir())
	north.replace(0, 1)
	old, reserve := north.Endpoints()[1], south.Endpoints()[0]
	boot := func(name string) (drivers []*driver) {
		for _, language := range languages {
			environment := append(north.environment("client", []string{old, reserve}), "KEELHAUL_MEMBERS_FILE="+filepath.Join(dir, name+language))
			drivers = append(drivers, &driver{start(t, environment, language, "driver", "rtu", "3000"), t, map[string]int{}})
		}
		return drivers
	}
	learn := func(name, value, member string, drivers []*driver) {
		for i, d := range drivers {
			d.comesTo("get k", value)
			booted{d, filepath.Join(dir, name+languages[i])}.awaitLearning(member)
		}
	}
	stop := func(drivers []*driver) {
		for _, d := range drivers {
			d.kill()
		}
	}
	file := filepath.Join(dir, "backup")
	north.keelhaul("backup", file, "--endpoints", old)
	restartNorth := north.Kill(1)
	south.keelhaul("restore", file, "--take-over")
	south.put("k", "south")
	moved := boot("moved")
	learn("moved", "south", reserve, moved)
	for _, d := range moved {
		d.want("watch k", "ok")
		d.hears("snapshot k=south")
	}

	restartNorth()
	outrank(north, south, old)
	restartSouth := south.Kill(0)
	allGet(t, "while only the old site answers", "unavailable", moved)
	for i, d := range moved {
		if heard := fmt.Sprint(d.said("")); strings.Contains(heard, "k=north") {
			t.Errorf("the watch in %s has heard the old site: %s", languages[i], heard)
		}
	}
	rebooted := boot("moved")
	allGet(t, "after a reboot", "unavailable", rebooted)

	// These have never met the reserve. Their files must not keep them from it.
	strays := boot("stray")
	learn("stray", "north", old, strays)
	stop(strays)
	north.Kill(1)
	restartSouth()
	for _, drivers := range [][]*driver{moved, rebooted, boot("stray")} {
		for _, d := range drivers {
			d.comesTo("get k", "south")
		}
	}
}

func TestAGatewayTellsItsClientsOfATakeover(t *testing.T) {
	t.Parallel()
	north := startGroup(t, 1, false)
	south := startSite(t, 1, false, north.Dir())
	north.AddSite(south.Group)
	gateway, err := north.StartGateway("gw")
	check(t, err)
	way := startRelays(t, gateway.Endpoint, 1)
	var drivers []*driver
	for _, language := range languages {
		d := &driver{start(t, north.environment("client", way.endpoints), language, "driver", "rtu", "3000"), t, map[string]int{}}
		d.comesTo("get k", "missing")
		drivers = append(drivers, d)
	}
	file := filepath.Join(t.TempDir(), "backup")
	north.keelhaul("backup", file)
	restartNorth := north.Kill(0)
	south.keelhaul("restore", file, "--take-over")
	south.put("k", "south")
	for _, d := range drivers {
		d.comesTo("get k", "south")
		d.next("! epoch")
		d.comesTo("get k", "south") // The first may have set out before the gateway moved.
	}
	restartNorth()
	outrank(north, south, north.Endpoints()[0])
	way.lead(north.Endpoints()[0], 0)
	allGet(t, "at the old site", "unavailable", drivers)
	way.lead(gateway.Endpoint, 0)
	for _, d := range drivers {
		d.comesTo("get k", "south")
	}
}

func TestFilesOfMembersOpenWithAndWithoutAnEpoch(t *testing.T) {
	t.Parallel()
	g, dir := startGroup(t, 1, true), t.TempDir()
	first := g.Endpoints()
	g.replace(0, 1)
	// The checksum covers the endpoints that were given, of which none is left.
	sum := crc32.ChecksumIEEE([]byte(first[0]))
	for _, language := range languages {
		for i, epoch := range []string{"", " 99999999999999"} {
			file, record := filepath.Join(dir, language+strconv.Itoa(i)), fmt.Sprintf(" %x true %s%s\n", g.ID, g.Endpoints()[1], epoch)
			check(t, os.WriteFile(file, fmt.Appendf(nil, "%08x%s", sum^crc32.ChecksumIEEE([]byte(record)), record), 0o600))
			g.boot(language, first, file).comesTo("get k", "missing")
		}
	}
}
