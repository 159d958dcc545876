package cli

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// overtaken has the key "live" written just before the first step of a restore, or a put that has no guard.
type overtaken struct {
	backend.Backend
	lease int64
}

func (o overtaken) Submit(request backend.Request, done func(backend.Reply, error)) {
	if opened, _ := pb.UnwrapRequest(request.Wrapped); opened.GetRestore().GetBegin() == nil && opened.GetPut() == nil {
		o.Backend.Submit(request, done)
		return
	}
	write := request
	write.Wrapped = pb.WrapRequest(&pb.Request{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: []byte("live"), Value: []byte("confirmed"), Lease: o.lease}}})
	o.Backend.Submit(write, func(backend.Reply, error) { go o.Backend.Submit(request, done) })
}

func saveEmptyBackup(t *testing.T, group uint64) {
	t.Chdir(t.TempDir())
	page := &pb.Page{Summary: &pb.Summary{Epoch: 1, Index: 1, Group: group}}
	if _, err := backup.Save("b", func(yield func(*pb.Page, error) bool) { yield(page, nil) }); err != nil {
		t.Fatal(err)
	}
}

func TestARestoreWithoutConsentSparesAWriteThatOvertakesIt(t *testing.T) {
	saveEmptyBackup(t, 0xabc)
	for _, flags := range []string{"", " --replace", " --from-group 0000000000000abc"} {
		g := startGroup(t)
		g.Set(nativetest.Faults{Instead: overtaken{Backend: g.Backend}})
		expect(t, "restore b"+flags, "error: nothing was changed.* 1 keys.*")
		expect(t, "get live", "confirmed")
	}
}

func TestAnInterruptedRestoreLeavesAGroupEmpty(t *testing.T) {
	begin := &pb.RestoreRequest{Id: 1, Step: &pb.RestoreRequest_Begin{Begin: &pb.Summary{Epoch: 1, Index: 1}}}
	g := startGroup(t)
	response, err := backend.Ask(t.Context(), g.Backend, &pb.Request{Op: &pb.Request_Restore{Restore: begin}})
	if err != nil || response.Err() != nil {
		t.Fatal(response, err)
	}
	response, err = backend.Ask(t.Context(), g.Backend, &pb.Request{Op: &pb.Request_Status{Status: new(pb.StatusRequest)}})
	if status := response.GetStatus(); status == nil || status.Leases != 0 {
		t.Errorf("the next restore finds %v, %v", response, err)
	}
}

func TestABackupThatNamesNoGroupIsNotTakenForTheGroupsOwn(t *testing.T) {
	saveEmptyBackup(t, 0)
	startGroup(t)
	expect(t, "put live confirmed", "OK.*")
	expect(t, "restore b --replace --prefix l", "error: .*--from-group unnamed")
	expect(t, "restore b --replace", "error: .*--from-group unnamed")
	expect(t, "restore b --replace --from-group 0000000000000abc", "error: .*and not of 0000000000000abc")
	expect(t, "restore b --check --from-group 0000000000000abc", "error: .*and not of 0000000000000abc")
	expect(t, "get live", "confirmed")
	expect(t, "restore b --replace --prefix l --from-group unnamed", "created 0 keys, changed 0 and deleted 1")
}

func TestTheLargestValueOfAPrefixSparesAKeyThatHasJustGotALease(t *testing.T) {
	g := startGroup(t)
	c, err := client.New(client.Config{Endpoints: g.Endpoints(), Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	granted, err := c.Do(t.Context(), client.GrantLease(time.Hour))
	g.Set(nativetest.Faults{Instead: overtaken{g.Backend, int64(granted.Lease)}})
	writer := differenceWriter{run: &run{Client: c, ctx: t.Context()}, replace: true}
	if err = errors.Join(err, writer.add(difference{actionCreate, "live", make([]byte, kvapi.MaxRequestBytes-14)})); err != nil { // the very largest
		t.Fatal(err)
	}
	refusal := writer.flush()
	found, err := c.Do(t.Context(), client.Get("live"))
	if err != nil || found.Entry().Lease == 0 || !strings.Contains(fmt.Sprint(refusal), "another client has just written") {
		t.Errorf("the key has the lease %v (%v), and the restore said: %v", found.Entry().Lease, err, refusal)
	}
}
