package config

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/base/userfile/userfiletest"
	"github.com/keelhaul/keelhaul/internal/config/rights"
)

func resave(t *testing.T, path string, editor func([]byte) []byte) {
	check(t, os.WriteFile(path, editor(contentOf(t, path)), 0o600))
}

func TestAnEditThatIsSavedOnWindowsTakesEffect(t *testing.T) {
	slow.Test(t)
	for name, editor := range userfiletest.Editors {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, _ := mustInit(t, Plan{Replicas: 3})
			path := ownMachine(t, dir)
			edit(t, path, `"8GiB"`, `"4GiB"`, `data_dir = "r3"`, `data_dir = "d3"`)
			text := contentOf(t, path)
			resave(t, path, editor)
			c := started(t, path)
			if c.Quota != 4<<30 || filepath.Base(c.DataDir) != "d3" || len(c.Damage) > 0 {
				t.Fatal(c.Quota, c.DataDir, c.Damage)
			}

			// The file is guarded as any other is.
			saved := contentOf(t, path)
			eachFlip(t, path, 0, 7*quickStride, func(what string) { survives(t, c, what, path) })
			check(t, os.Truncate(path, int64(len(saved)-5)))
			survives(t, c, "cut", path)
			text = bytes.Replace(text, []byte(`"4GiB"`), []byte(`"2GiB"`), 1)
			check(t, os.WriteFile(path, editor(text), 0))
			survives(t, c, "of the same length", path)
			check(t, os.WriteFile(path, editor(append(text, '\n')), 0))
			if c := mustLoad(t, path); c.Quota != 2<<30 || len(c.Damage) > 0 {
				t.Fatal(c.Quota, c.Damage)
			}
			check(t, os.WriteFile(path, editor(bytes.Replace(text, []byte("quota ="), []byte("qota ="), 1)), 0))
			if _, err := Load(path); err == nil || !strings.Contains(err.Error(), `no setting "qota"`) {
				t.Fatal(err)
			}
		})
	}
}

func TestAConfigurationInACodePageNamesTheEncoding(t *testing.T) {
	dir, _ := mustInit(t, Plan{Replicas: 1})
	edit(t, Path(dir, 0), "# One replica", "# Z\xfcrich: one replica")
	if damage := mustLoad(t, Path(dir, 0)).Damage; len(damage) != 1 || !strings.Contains(damage[0].Reason, "save it as UTF-8") {
		t.Fatal(damage)
	}
}

func TestAMistakeThatCannotBeSeenIsSpeltOut(t *testing.T) {
	if _, err := decodeFile([]byte("name = \"r1\"\nquota =\u00a0\"8GiB\"\n")); err == nil || !strings.Contains(err.Error(), `quota =\u00a0`) {
		t.Error(err)
	}
}

func TestKeysThatAreSavedOnWindowsAreTheSameKeys(t *testing.T) {
	for name, editor := range userfiletest.Editors {
		dir, path := thirdReplica(t)
		c := started(t, path)
		for _, file := range keyNames {
			if file != revokedFile {
				resave(t, filepath.Join(c.Dir, file), func(text []byte) []byte {
					return editor(bytes.ReplaceAll(bytes.TrimSpace(text), []byte("\n"), []byte(" \n\n")))
				})
			}
		}
		resave(t, filepath.Join(c.Dir, SpareFile), editor)
		survives(t, c, name)

		for _, file := range []string{"ca.crt", "ca.key", "issued/stolen.crt"} {
			resave(t, filepath.Join(dir, "authority", file), editor)
		}
		authority, err := OpenAuthority(dir)
		check(t, err)
		_, err = authority.Issue(rights.Identity{Name: "stolen"})
		check(t, err)
		if issued, err := authority.Issued("stolen"); len(issued) != 2 {
			t.Errorf("%s: %d certificates are on record: %v", name, len(issued), err)
		}
	}
}

func TestARenewalGoesWhereALinkLeads(t *testing.T) {
	dir, _ := thirdReplica(t)
	link, elsewhere := filepath.Join(dir, "keys/stolen/client.key"), filepath.Join(t.TempDir(), "key")
	check(t, os.WriteFile(elsewhere, nil, 0o600))
	check(t, os.Remove(link))
	check(t, os.Symlink(elsewhere, link))
	authority, err := OpenAuthority(dir)
	check(t, err)
	_, err = authority.Issue(rights.Identity{Name: "stolen"})
	check(t, err)
	if key := contentOf(t, elsewhere); !bytes.Equal(key, contentOf(t, link)) {
		t.Fatalf("the link was replaced, and led to %q", key)
	}
}

func TestARenewalDoesNotPassOverAnUnconfirmedEdit(t *testing.T) {
	dir, path := thirdReplica(t)
	edit(t, path, "127.0.0.1:2399", "127.0.0.9:2399")
	authority, err := OpenAuthority(dir)
	check(t, err)
	if err := authority.RenewReplica(2, nil); err == nil || !strings.Contains(err.Error(), "add an empty line") {
		t.Fatal(err)
	}
	confirm(t, path)
	check(t, authority.RenewReplica(2, nil))
	check(t, mustLoad(t, path).ServerCertificate.Leaf.VerifyHostname("127.0.0.9"))
}
