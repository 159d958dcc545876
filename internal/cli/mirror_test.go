package cli

import (
	"bytes"
	"compress/gzip"
	"context"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"filippo.io/age"
)

// writeKeys leaves "key" and "public" in a new working directory, as an editor on Windows would save them.
func writeKeys(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, name := range []string{"other", "key"} {
		private, _ := age.GenerateHybridIdentity()
		os.WriteFile(name, []byte("\ufeff# north\r\n"+private.String()+" \r\n"), 0o600)
		os.WriteFile("public", []byte("\ufeff"+private.Recipient().String()+"\r\n\r\n"), 0o600)
	}
}

// startMirror runs one into "files". catchUp returns the time of a cut that has all that was written before the call.
func startMirror(t *testing.T, flags ...string) (catchUp func() string) {
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if output := keelhaul(ctx, append([]string{"mirror", "files"}, flags...)...); output != "" {
			t.Error(output)
		}
	})
	t.Cleanup(func() { stop(); running.Wait() })
	return func() string {
		_, stamp, _ := strings.Cut(keelhaul(ctx, "epochs"), "now at ")
		check := []string{"restore", "files", "--check", "--identity", "key", "--at", "0s"}
		for !strings.Contains(keelhaul(ctx, check...), strings.TrimSpace(stamp)+",") && !t.Failed() {
			time.Sleep(50 * time.Millisecond)
		}
		defer time.Sleep(2 * time.Millisecond) // A cut's time is in milliseconds.
		return time.Now().Format(time.RFC3339Nano)
	}
}

func TestAMirrorIsRestoredAtATime(t *testing.T) {
	writeKeys(t)
	g := startGroup(t)
	expect(t, "restore .", "error: . has no files of a mirror")
	expect(t, "mirror files --max-size much", "error: --max-size.*")
	expect(t, "mirror files --encrypt-to key", "error: .*has a private key.*")
	expect(t, "put a first", "OK.*")
	catchUp := startMirror(t, "--encrypt-to", "public")
	catchUp()
	label, _, _ := strings.Cut(expect(t, "mirror check files", ".*"), " to ")
	cut, err := time.Parse(time.RFC3339Nano, label)
	if err != nil {
		t.Fatal(err)
	}
	first := cut.Add(time.Millisecond).Format(time.RFC3339Nano) // which lies between two cuts
	time.Sleep(2 * time.Millisecond)
	expect(t, "put a second", "OK.*")
	catchUp()
	expect(t, "mirror files", "error: another mirror is writing to files")
	expect(t, "mirror check files", `\S+ to \S+\t1 keys at the end\tfiles/0000000001-epoch-1-[0-9a-f]{16}`)
	expect(t, "restore files --replace", "error: .*encrypted; give .* --identity")
	expect(t, "restore files --replace --identity other", "error: .*to another key.*")
	expect(t, "restore files --replace --identity key --at 1h", "error: the first time that can be had .*")
	expect(t, "restore files --replace --identity key --at 2999-01-01", "error: --at: .* is in the future.*")
	expect(t, "restore files --replace --identity key --at 1/999", "error: the mirror has no cut of epoch 1, index 999")
	expect(t, "restore files --identity key --check --at 1/2", "intact: .* epoch 1, index 2, .*")
	expect(t, "restore files --identity key", "error: the group has 1 keys.*--replace")
	expect(t, "restore files --identity key --prefix a --dry-run --at "+first, "change a\nwould .*")
	expect(t, "restore files --identity key --replace --prefix a --at "+first, "created 0 keys, changed 1.*")
	expect(t, "get a", "first")
	g.NewEpoch(true)
	catchUp()
	expect(t, "restore files --identity key --replace", "error: .*which side.*before the loss: 1 keys.*after it: 1 keys.*")
}

func TestABackupIsEncrypted(t *testing.T) {
	writeKeys(t)
	startGroup(t)
	expect(t, "put a confidential", "OK.*")
	expect(t, "backup b --encrypt-to age1wrong", "error: --encrypt-to: .*")
	expect(t, "backup b --encrypt-to public", "saved 1 keys.*")
	saved, _ := os.ReadFile("b")
	if bytes.Contains(saved, []byte("confidential")) {
		t.Error("it is in the clear")
	}
	expect(t, "restore b --check", "error: b: it is encrypted; .*")
	expect(t, "restore b --check --identity public", "error: --identity: public is not a file of private keys.*")
	expect(t, "restore b --check --identity key --at 1m", "error: --at needs the directory of a mirror.*")
	for _, spoiled := range [][]byte{saved[:len(saved)-1], saved[:100], append(bytes.Clone(saved), 0)} {
		os.WriteFile("spoiled", spoiled, 0o600)
		expect(t, "restore spoiled --replace --identity key", "error: spoiled: the backup is damaged.*")
	}
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	packer.Write(saved)
	packer.Close()
	os.WriteFile("b", packed.Bytes(), 0o600)
	expect(t, "del a", "1")
	expect(t, "restore b --identity other --identity key --prefix a", "created 1 keys.*")
	expect(t, "get a", "confidential")
}
