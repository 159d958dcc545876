package security

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

type auditRecord struct {
	Kind, Name, Address, Key string
	Old, New                 struct{ Value string }
}

// changes puts records in a few words each. It leaves out those without a key, and writes that a test has repeated.
func changes(records []auditRecord) (lines []string) {
	for _, r := range records {
		if r.Old != r.New {
			lines = append(lines, fmt.Sprintf("%s %s %s:%s>%s", r.Name, r.Kind, r.Key, r.Old.Value, r.New.Value))
		}
	}
	return lines
}

func (id *identity) audit(args ...string) (records []auditRecord) {
	id.t.Helper()
	var output string
	eventually(id.t, func(context.Context) (err error) {
		output, err = id.output(append([]string{"audit", "--json"}, args...)...)
		return err
	})
	for line := range strings.Lines(output) {
		var record auditRecord
		if err := json.Unmarshal([]byte(line), &record); err != nil {
			id.t.Fatal(output)
		}
		records = append(records, record)
	}
	return records
}

func TestWhoChangedThisSetpoint(t *testing.T) {
	g, began := startGroup(t, 5, true), time.Now()
	root, auditor := g.identity("client"), g.issue("auditor", "--read", "setpoints/")
	ann, bob := g.issue("ann", "--write", "setpoints/"), g.issue("bob", "--write", "setpoints/7")
	for _, step := range []func(context.Context) error{
		func(context.Context) error { return root.command("audit", "enable", "setpoints/", "--timeout", "1m") },
		func(context.Context) error { return ann.command("put", "setpoints/7", "1") },
		func(ctx context.Context) error { return errorOf(bob.etcd.Put(ctx, "setpoints/7", "2")) },
		func(ctx context.Context) error {
			return says(ann.post(ctx, "/v3/kv/put", `{"key":"c2V0cG9pbnRzLzc=","value":"Mw=="}`), "revision")
		},
		func(ctx context.Context) error {
			return says(bob.post(ctx, "/keelhaul/v1/add", `{"key":"setpoints/7","delta":1,"producer":"bob","sequence":1}`), `"value":"4"`)
		},
		func(ctx context.Context) error {
			granted, err := ann.own.Ask(ctx, &pb.Request{Op: &pb.Request_LeaseGrant{LeaseGrant: &pb.LeaseGrantRequest{Ttl: 2}}})
			if err != nil {
				return err
			}
			return errorOf(ann.own.Ask(t.Context(), &pb.Request{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: []byte("setpoints/7"), Value: []byte("5"), Lease: granted.GetLeaseGrant().Id}}}))
		},
		func(context.Context) error { return says(ann.command("get", "setpoints/7"), "there is no key") },

		func(context.Context) error {
			return says(bob.command("audit", "setpoints/", "--prefix"), "permission denied")
		},
		func(context.Context) error {
			return says(ann.command("audit", "disable", "setpoints/"), "permission denied")
		},
		func(context.Context) error { return says(auditor.command("audit", "list"), "permission denied") },
		func(ctx context.Context) error {
			return says(bob.post(ctx, "/keelhaul/v1/audit", `{"key":"setpoints/8"}`), `"denied"`)
		},
		func(ctx context.Context) error {
			return says(root.post(ctx, "/keelhaul/v1/audit", `{"prefix":""}`), `"not_audited"`)
		},
		func(ctx context.Context) error {
			return says(bob.post(ctx, "/keelhaul/v1/audit", `{"key":"setpoints/7","until":"2020-01-01T00:00:00Z"}`), `"incomplete":true`)
		},
		func(ctx context.Context) error {
			return says(bob.post(ctx, "/keelhaul/v1/audit", `{"key":"setpoints/7","since":"2120-01-01T00:00:00Z"}`), `"records":[],"incomplete":false`)
		},
	} {
		eventually(t, step)
	}

	forged := kvapi.WithLabel(pb.WrapRequest(&pb.Request{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: []byte("setpoints/7"), Value: []byte("6")}}}), &pb.AuditLabel{Name: []byte("ann")})
	reply := must(pb.NewKeelhaulClient(g.dial(0, root.tls)).Do(t.Context(), &pb.Call{Wrapped: forged})).Replies[0]
	if response := must(pb.UnwrapResponse(reply.Wrapped, forged)); response.Err() == nil {
		t.Error("a client has labelled its own write")
	}

	since, until := began.Add(-time.Minute).Format(time.RFC3339), time.Now().Add(time.Minute).Format(time.RFC3339)
	want := []string{
		"ann put setpoints/7:>1", "bob put setpoints/7:1>2", "ann put setpoints/7:2>3", "bob put setpoints/7:3>4", "ann put setpoints/7:4>5", " expire setpoints/7:5>",
	}
	expect := func(when string, got []auditRecord) {
		t.Helper()
		if !slices.Equal(changes(got), want) || !strings.HasPrefix(got[2].Address, "127.") {
			t.Fatalf("%s: %v", when, got)
		}
	}
	ask := func() []auditRecord { return auditor.audit("setpoints/7", "--since", since, "--until", until) }
	expect("at first", ask())

	var restarts []func()
	for seat := range 2 {
		restarts = append(restarts, g.Reboot(seat))
		if err := errors.Join(os.RemoveAll(g.Replica(seat).DataDir), os.Remove(g.Replica(seat).Mark)); err != nil {
			t.Fatal(err)
		}
	}
	expect("without a minority", ask())
	for seat := 2; seat < 5; seat++ {
		restarts = append(restarts, g.Reboot(seat))
	}
	for _, restart := range restarts {
		restart()
	}
	g.awaitServing()
	expect("after a blackout", ask())

	var page struct{ Records []auditRecord }
	eventually(t, func(ctx context.Context) error {
		response, err := auditor.open(ctx, "/keelhaul/v1/audit", fmt.Sprintf(`{"key":"setpoints/7","since":%q,"until":%q}`, since, until))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return errors.Join(says(errors.New(string(body)), `"more":false`), json.Unmarshal(body, &page))
	})
	expect("over HTTP", page.Records)

	eventually(t, func(context.Context) error { return root.command("audit", "enable", "setpoints/", "--keep", "1s") })
	eventually(t, func(context.Context) error {
		output, _ := auditor.output("audit", "setpoints/7")
		return says(errors.New(output), "records were dropped, for their age or for room\nno change")
	})
}

func TestRestoreIntoANewGroupAuditsTheSamePrefixes(t *testing.T) {
	old, next, file := startGroup(t, 1, true).identity("client"), startGroup(t, 1, true).identity("client"), filepath.Join(t.TempDir(), "backup")
	do := func(id *identity, args ...string) {
		t.Helper()
		eventually(t, func(context.Context) error { return id.command(append(args, "--timeout", "1m")...) })
	}
	do(old, "audit", "enable", "setpoints/", "--keep", "5h", "--max-size", "2MiB")
	do(old, "audit", "enable", "relays/")
	do(old, "audit", "enable", "meters/")
	do(old, "audit", "disable", "meters/")
	do(old, "backup", file)
	do(next, "audit", "enable", "relays/", "--keep", "7h")
	do(next, "restore", file)
	do(next, "put", "setpoints/7", "1")
	if got := changes(next.audit("setpoints/7")); !slices.Equal(got, []string{"client put setpoints/7:>1"}) {
		t.Error(got)
	}
	if output := must(next.output("audit", "setpoints/", "--timeout", "1m")); !strings.Contains(output, "add --prefix") {
		t.Error("a prefix that was taken for a key seems not to have changed:", output)
	}
	list := must(next.output("audit", "list", "--timeout", "1m"))
	if !regexp.MustCompile(`^relays/\tenabled\tkeeps 7h.*\nsetpoints/\tenabled\tkeeps 5h.* of 2.0 MiB\n$`).MatchString(list) {
		t.Error(list)
	}
}

func TestTopNamesAClientThatFloodsSeveralReplicas(t *testing.T) {
	g := startGroup(t, 3, true)
	root, flooder := g.identity("client"), g.issue("rtu-7", "--write", "meter/")
	g.Kill(2)
	ctx, stop := context.WithCancel(t.Context())
	var flooding sync.WaitGroup
	defer flooding.Wait()
	defer stop()
	for seat, key := range []string{"meter/\x1b[2J/7", "denied/7"} {
		keys := etcdserverpb.NewKVClient(g.dial(seat, flooder.tls))
		flooding.Go(func() {
			for ctx.Err() == nil {
				_, _ = keys.Put(ctx, &etcdserverpb.PutRequest{Key: []byte(key)})
			}
		})
	}
	eventually(t, func(context.Context) error { return says(flooder.command("top"), "permission denied") })
	eventually(t, func(context.Context) error {
		output, err := root.output("top", "--for", "500ms", "--limit", "2")
		for _, words := range []string{"r3 is not counted", "at 2 of 3 replicas", "  rtu-7\n", `  "meter/\x1b[2J/"`, "  denied/\n"} {
			err = errors.Join(err, says(errors.New(output), words))
		}
		return err
	})
}
