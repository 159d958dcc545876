package main

import (
	"strings"
	"testing"
)

// Each is refused before it connects or writes.
func TestAFlagThatWouldNotMeanWhatWasTypedIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("KEELHAUL_ENDPOINTS", silent(t))
	for line, want := range map[string]string{
		"cert list --dir north --dir south":                   `takes one value, and has been given "north"`,
		"put k v --timeout=1ms --lease 1 --lease 2":           "takes one value",
		"put k v --timeout=1ms --lease=":                      "it is empty",
		"del k --timeout=1ms --endpoints=":                    "it is empty",
		"init --replicas=1 --dir=":                            "it is empty",
		"get k --timeout=1ms --at 010":                        "octal",
		"get k --timeout=1ms --limit 9223372036854775808":     "out of range",
		"get k --timeout=1ms --timeout=1ms --at 10 --limit 1": "no answer from the group",
		"put k v --timeout=1ms --if-modified 0 --cacert=":     "no answer from the group",
		"put k v --timeout=1ms --ttl 0":                       "it is zero",
		"get k --timeout=1ms --at 0":                          "it is zero",
		"get k --timeout=1ms --limit 0x0":                     "it is zero",
		"get k --timeout=1ms --limit -1":                      "it is negative",
		"get k --timeout=0ms":                                 "it is zero",
		"lock l --timeout=1ms --no-wait --grace 0":            "it is zero",
		"member add r4 --base-port 0":                         "it is zero",
		"restore file --replace --prefix=":                    "it is empty",
		"last-words --config r1.toml --data-dir=":             "it is empty",
		"init --replicas=1 --dir north --authority=":          "it is empty",
	} {
		if _, err := run(strings.Fields(line)...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", line, err)
		}
	}
	if help, _ := run("put", "--help"); strings.Contains(help, "(default [])") || strings.Contains(help, "(default 0s)") || !strings.Contains(help, "(default 5s)") {
		t.Error(help)
	}
}

func TestRightsToEveryKeyMustBeAskedForInWords(t *testing.T) {
	dir := t.TempDir()
	// Without TLS, the command asks no replica.
	if err := inGroup(dir, "init", "--replicas=1"); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ line, want string }{
		{"issue a --write=", "--write-all-keys"},
		{"issue a --write=a/ --read=", "--read-all-keys"},
		{"issue a --write=a/ --read-all-keys", `a may write "a/", read every key.`},
		{"renew a --write=", "--write-all-keys"},
		{"renew a --write-all-keys", "a may write every key."},
		{"list", "write every key"},
	} {
		out, err := run(append([]string{"cert", "--dir", dir}, strings.Fields(c.line)...)...)
		if err != nil {
			out = err.Error()
		}
		if !strings.Contains(out, c.want) {
			t.Errorf("%s: %s", c.line, out)
		}
	}
}
