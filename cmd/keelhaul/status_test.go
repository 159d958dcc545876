package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/server"
)

func run(arguments ...string) (string, error) {
	var out strings.Builder
	root := rootCommand()
	root.SetOut(&out)
	root.SetArgs(arguments)
	err := root.Execute()
	return out.String(), err
}

func TestStatusShowsEveryReplicaAndNeedsAMajority(t *testing.T) {
	down := httptest.NewServer(http.NotFoundHandler())
	defer down.Close()
	up := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		io.WriteString(w, `{"name":"r1","state":"serving","index":18446744073709551615,"repair_bytes":2048,"disk_trouble":"full","extra":1,"voters":["r1","r2","r3"],"addresses":["`+down.Listener.Addr().String()+`"]}`)
	}))
	defer up.Close()

	table, err := run("status", "--http", up.URL+","+up.URL+","+down.URL)
	for _, want := range []string{"serving", "18446744073709551615", "2.0 KiB", "unreachable", "r1: its disk is full"} {
		if err != nil || !strings.Contains(table, want) {
			t.Fatalf("no %q (%v) in:\n%s", want, err, table)
		}
	}
	text, err := run("status", "--json", "--http", up.URL+","+down.URL+","+down.URL)
	var answers []map[string]any
	if err == nil || json.Unmarshal([]byte(text), &answers) != nil || answers[0]["extra"] == nil || answers[2]["error"] == nil {
		t.Fatalf("%v:\n%s", err, text)
	}
}

// answering returns the address of a replica that says so of itself.
func answering(t *testing.T, group, state string, seats int, members ...string) string {
	replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(server.Status{Name: "r1", State: state, Group: group, Voters: make([]string, seats), Addresses: members, DamagedFiles: []string{"r1.toml"}})
	}))
	t.Cleanup(replica.Close)
	return replica.Listener.Addr().String()
}

func silent(t *testing.T) string {
	replica := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(replica.Close)
	return replica.Listener.Addr().String()
}

func TestStatusOfAddressesHidesNoGroup(t *testing.T) {
	dead := silent(t)
	north, south := answering(t, "a", "serving", 3, dead), answering(t, "b", "serving", 1)
	for name, c := range map[string]struct {
		addresses []string
		failure   string
	}{
		"all serve":                 {[]string{north, south}, ""},
		"a minority of one is dead": {[]string{north, north, dead}, ""},
		"by another name":           {[]string{north, north, strings.Replace(dead, "127.0.0.1", "localhost", 1)}, ""},
		"a stranger is dead":        {[]string{north, north, silent(t)}, "of no known group: only 0 of 1"},
		"one of several is dead":    {[]string{north, south, dead}, "of no known group: only 0 of 1"},
		"one more than it has":      {[]string{north, north, north, dead}, "of no known group: only 0 of 1"},
		"one is in doubt":           {[]string{north, north, north, answering(t, "c", "doubt", 1)}, "group c: only 0 of 1"},
	} {
		table, err := run("status", "--http", strings.Join(c.addresses, ","))
		if (err == nil) != (c.failure == "") || !strings.Contains(fmt.Sprint(err), c.failure) || !strings.Contains(table, "it does not use r1.toml") {
			t.Errorf("%s: %v\n%s", name, err, table)
		}
	}
}

func TestStatusOfDirectoriesHidesNoGroup(t *testing.T) {
	// groupAt makes a group of one, with an HTTP address that may depend on its name.
	groupAt := func(address func(group string) string) string {
		dir := t.TempDir()
		made, err := config.Init(config.Plan{Dir: dir, Replicas: 1, BasePort: 2}, server.Format)
		if err != nil {
			t.Fatal(err)
		}
		text, _ := os.ReadFile(config.Path(dir, 0))
		os.WriteFile(config.Path(dir, 0), bytes.ReplaceAll(text, []byte("127.0.0.1:4"), []byte(address(made[0].GroupName()))), 0o644)
		return dir
	}
	alive := groupAt(func(group string) string { return answering(t, group, "serving", 1) })
	dead := groupAt(func(string) string { return silent(t) })
	usurped := groupAt(func(string) string { return answering(t, "another", "serving", 1) })
	if table, err := run("status", "--dir", alive); err != nil {
		t.Error(table, err)
	}
	for dir, state := range map[string]string{dead: "unreachable", usurped: "other-group"} {
		table, err := run("status", "--dir", dir, "--dir", alive)
		if err == nil || !strings.Contains(err.Error(), dir) || strings.Contains(err.Error(), alive) || !strings.Contains(table, state) || !strings.Contains(table, "serving") {
			t.Errorf("%v\n%s", err, table)
		}
	}
}

func TestStatusShowsGatewaysApartAndNeedsEach(t *testing.T) {
	address := func(status string) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, status) }))
		t.Cleanup(server.Close)
		return server.URL
	}
	replica := address(`{"name":"r1","state":"serving","voters":["r1"],"gateways":["gw-12"]}`)
	sound := address(`{"name":"gw-12","gateway":true,"state":"serving","replica":"r1","round_trip_ms":600}`)
	cut := address(`{"name":"gw-13","gateway":true,"state":"waiting","reason":"no replica can be reached"}`)
	table, err := run("status", "--http", replica+","+sound)
	if err != nil || !strings.Contains(table, "r1: its gateways are gw-12") || !strings.Contains(table, "600 ms") {
		t.Errorf("%v:\n%s", err, table)
	}
	table, err = run("status", "--http", replica+","+sound+","+cut)
	if err == nil || err.Error() != "only 1 of 2 gateways are serving" || !strings.Contains(table, "gw-13: no replica can be reached") {
		t.Errorf("%v:\n%s", err, table)
	}
}
