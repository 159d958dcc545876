package cli

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
)

func TestRestoreOfAPrefix(t *testing.T) {
	g := startGroup(t)
	t.Chdir(t.TempDir())
	c, err := client.New(client.Config{Endpoints: g.Endpoints(), Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	do := func(op client.Op) client.Result {
		t.Helper()
		result, err := c.Do(t.Context(), op)
		if err != nil {
			t.Fatal(err)
		}
		return result
	}
	lease := do(client.GrantLease(time.Hour)).Lease
	for _, key := range []string{"s/same", "s/changed", "s/gone", "s/taken", "t"} {
		do(client.Put(key, []byte("old")))
	}
	do(client.Put("s/was-alive", nil).WithLease(lease))
	for i := range 250 {
		do(client.Put(fmt.Sprint("many/", i), nil))
	}
	largest := bytes.Repeat([]byte("x"), 1536<<10)
	for {
		if _, err := c.Put(t.Context(), "many/large", largest); !errors.Is(err, client.ErrTooLarge) {
			break
		}
		largest = largest[8:]
	}
	expect(t, "backup b", "saved 257 keys.*")

	for _, key := range []string{"s/changed", "s/new\x1b[2J", "t"} {
		do(client.Put(key, []byte("new")))
	}
	do(client.Txn(client.Delete("s/gone"), client.Delete("s/was-alive"), client.DeleteAll(client.Prefix("many/"))))
	before := do(client.Txn(client.Put("s/alive", nil).WithLease(lease), client.Put("s/taken", []byte("new")).WithLease(lease))).Stamp

	expect(t, "restore b --prefix s/ --dry-run --replace", `change s/changed\ncreate s/gone\nleave s/taken, which has a lease\n`+
		`leave s/was-alive, which had a lease in the backup\nleave s/alive, which has a lease\ndelete "s/new\\x1b\[2J"\n`+
		`would create 1 keys, change 1 and delete 1\nbut 3 keys with a lease are not restored`)
	expect(t, "restore b --prefix s/* --replace", `error: no key begins with "s/\*".*`)
	expect(t, "restore b --prefix s/", ".*would change 1 keys and delete 1.*--replace.*")
	expect(t, "restore b --dry-run --replace", ".*--dry-run needs --prefix.*")
	if now := do(client.Get("t")).Stamp; now != before {
		t.Fatalf("the group went from %v to %v", before, now)
	}

	expect(t, "restore b --prefix s/ --replace", "created 1 keys, changed 1 and deleted 1\nbut 3 keys with a lease are not restored")
	all, got := do(client.List(client.Prefix(""))), ""
	for _, entry := range all.Entries {
		got += fmt.Sprintf("%s=%s ", entry.Key, entry.Value)
	}
	if want := "s/alive= s/changed=old s/gone=old s/same=old s/taken=new t=new "; got != want || all.Stamp.Epoch != before.Epoch {
		t.Errorf("at %v:\n got %s\nwant %s", all.Stamp, got, want)
	}
	expect(t, "restore b --prefix many/", "created 251 keys, changed 0 and deleted 0")
	expect(t, "restore b --prefix many/ --json", `{"change":0,"create":0,"delete":0}`)

	// Another client comes between the comparison and the write.
	for key, replace := range map[string]bool{"t": false, "s/taken": true} {
		for _, saved := range [][]byte{[]byte("old"), largest} {
			writer := differenceWriter{run: &run{Client: c, ctx: t.Context()}, replace: replace}
			err := errors.Join(writer.add(difference{actionCreate, key, saved}), writer.flush())
			if value := do(client.Get(key)).Value(); err == nil || string(value) != "new" {
				t.Errorf("%s is %.9s, with the error %v", key, value, err)
			}
		}
	}
}

func TestRestoreOfAPrefixFreesRoomFirst(t *testing.T) {
	startGroup(t)
	t.Chdir(t.TempDir())
	for _, line := range []string{"put s/a old", "put s/b old", "backup b", "del s/a", "put s/b bloated", "put s/c junk", "restore b --prefix s/ --replace"} {
		expect(t, line, "(OK|saved|1|created).*")
	}
	expect(t, "watch s/ --prefix --after 6 --limit 1", "7\tput\ts/b\told\n7\tdel\ts/c")
	expect(t, "get s/a", "old")
}
