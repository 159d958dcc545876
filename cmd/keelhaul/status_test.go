package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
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
	up := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		io.WriteString(w, `{"name":"r1","state":"serving","index":18446744073709551615,"repair_bytes":2048,"disk_trouble":"full","extra":1}`)
	}))
	defer up.Close()
	down := httptest.NewServer(http.NotFoundHandler())
	defer down.Close()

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
