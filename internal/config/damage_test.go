package config

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/config/rights"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func contentOf(t testing.TB, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	check(t, err)
	return content
}

func mustLoad(t testing.TB, path string) *Config {
	t.Helper()
	c, err := Load(path)
	check(t, err)
	return c
}

// edit makes replacements in a file, as an operator's sed would.
func edit(t testing.TB, path string, replacements ...string) {
	t.Helper()
	before := string(contentOf(t, path))
	after := strings.NewReplacer(replacements...).Replace(before)
	if after == before {
		t.Fatalf("%q changes nothing", replacements)
	}
	check(t, os.WriteFile(path, []byte(after), 0o600))
}

// confirm adds the empty line that an edit needs if it keeps the length.
func confirm(t testing.TB, path string) {
	t.Helper()
	check(t, os.WriteFile(path, append(contentOf(t, path), '\n'), 0o600))
}

// describe covers all that a replica takes from its files.
func describe(c *Config) string {
	public := *c
	public.Credentials, public.Damage, public.source, public.loaded, public.latest = Credentials{}, nil, source{}, nil, nil
	public.keeper = nil
	return fmt.Sprintf("%+v %v %x", public, c.Members(), c.source.accepted[:64])
}

func damagedPaths(damage []Damage) (paths []string) {
	for _, d := range damage {
		paths = append(paths, d.Path)
	}
	return paths
}

// survives checks that a replica loads as it did before, and blames exactly these files.
func survives(t testing.TB, before *Config, what string, damaged ...string) {
	t.Helper()
	c, err := LoadAt(before.source.path, before.source.dataDir, before.source.mark)
	if err != nil {
		t.Fatalf("%s: %v", what, err)
	}
	if describe(c) != describe(before) || c.Secret != before.Secret {
		t.Fatalf("%s: loaded\n%s, not\n%s", what, describe(c), describe(before))
	}
	if got := damagedPaths(c.Damage); !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(damaged))) {
		t.Fatalf("%s: reports %v, not %v", what, c.Damage, damaged)
	}
}

// eachFlip flips every stride-th bit of a file in turn, from the first given.
func eachFlip(t *testing.T, path string, first, stride int, try func(what string)) {
	content := contentOf(t, path)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	check(t, err)
	defer file.Close()
	for bit := first; bit < 8*len(content); bit += stride {
		_, err := file.WriteAt([]byte{content[bit/8] ^ 1<<(bit%8)}, int64(bit/8))
		check(t, err)
		try(fmt.Sprintf("bit %d of byte %d", bit%8, bit/8))
		_, err = file.WriteAt(content[bit/8:][:1], int64(bit/8))
		check(t, err)
	}
}

// quickStride is odd, and so reaches every place in a byte. The heavy tests use a stride of 1.
const quickStride = 43

// inShards runs a test in parallel parts. Together they flip every stride-th bit, if each
// passes its first and its step to eachFlip.
func inShards(t *testing.T, stride int, test func(t *testing.T, first, step int)) {
	t.Parallel()
	const shards = 8
	for shard := range shards {
		t.Run(fmt.Sprint(shard), func(t *testing.T) {
			t.Parallel()
			test(t, shard*stride, shards*stride)
		})
	}
}

// thirdReplica makes a group of nine with a revocation, and returns r3's configuration.
func thirdReplica(t *testing.T) (dir, path string) {
	dir, _ = mustInit(t, Plan{Replicas: 9})
	authority, err := OpenAuthority(dir)
	check(t, err)
	_, err = authority.Issue(rights.Identity{Name: "stolen"})
	check(t, err)
	_, err = authority.Revoke(map[string]uint64{"stolen": 2})
	check(t, err)
	return dir, Path(dir, 2)
}

// ownMachine copies r3's configuration and keys to a new directory, as for a replacement machine.
func ownMachine(t *testing.T, dir string) (path string) {
	machine := t.TempDir()
	check(t, os.CopyFS(machine+"/keys/r3", os.DirFS(dir+"/keys/r3")))
	check(t, os.WriteFile(Path(machine, 2), contentOf(t, Path(dir, 2)), 0o600))
	return Path(machine, 2)
}

// started does what a replica does with its files when it starts.
func started(t *testing.T, path string) *Config {
	c := mustLoad(t, path)
	check(t, c.SaveSpares())
	return c
}

func TestEveryFlippedBitIsReportedAndSurvived(t *testing.T) {
	slow.Test(t)
	flippedBitsAreSurvived(t, quickStride)
}

func flippedBitsAreSurvived(t *testing.T, stride int) {
	t.Parallel()
	for name, setUp := range map[string]func(t *testing.T) *Config{
		// Here one bit turns r3's name and paths into those of r1, r2 or r7.
		"beside the other replicas": func(t *testing.T) *Config {
			_, path := thirdReplica(t)
			return started(t, path)
		},
		"on a new machine that has never started": func(t *testing.T) *Config {
			dir, _ := mustInit(t, Plan{Replicas: 9})
			return mustLoad(t, ownMachine(t, dir))
		},
		"after its paths and settings were edited": func(t *testing.T) *Config {
			_, path := thirdReplica(t)
			edit(t, path, `data_dir = "r3"`, `data_dir = "disk1/data"`, `"r3.mark"`, `"disk2/mark"`, `"never"`, `"15s"`, ":2380", ":12380")
			return started(t, path)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inShards(t, stride, func(t *testing.T, first, step int) {
				c := setUp(t)
				for _, file := range append([]string{"../../r3.toml", SpareFile}, keyNames...) {
					path, sparse := filepath.Join(c.Dir, file), 1
					if file == SpareFile {
						sparse = 31 // it is large, and checksums cover it
					} else if file == revokedFile && c.revocations == nil {
						continue
					}
					eachFlip(t, path, first*sparse, step*sparse, func(what string) { survives(t, c, what+" of "+file, path) })
				}
			})
		})
	}
}

func TestRuinedFilesAreSurvived(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	random := rand.NewChaCha8([32]byte{})
	for name, damage := range map[string]func(path string, content []byte) error{
		"deleted": func(path string, _ []byte) error { return os.Remove(path) },
		"emptied": func(path string, _ []byte) error { return os.Truncate(path, 0) },
		"cut":     func(path string, content []byte) error { return os.Truncate(path, int64(len(content)/2)) },
		"zeroed":  func(path string, content []byte) error { return os.WriteFile(path, make([]byte, len(content)), 0) },
		"a word":  func(path string, _ []byte) error { return os.WriteFile(path, []byte("rot"), 0) },
		"random": func(path string, content []byte) error {
			_, _ = random.Read(content)
			return os.WriteFile(path, append(content, content...), 0)
		},
		"a directory": func(path string, _ []byte) error {
			check(t, os.Remove(path))
			return os.Mkdir(path, 0o700)
		},
	} {
		for _, flags := range []bool{false, true} {
			dir, _ := thirdReplica(t)
			path, dataDir, mark := ownMachine(t, dir), "", ""
			if flags {
				dataDir, mark = t.TempDir(), filepath.Join(t.TempDir(), "m")
			}
			edit(t, path, `"never"`, `"15s"`)
			c, err := LoadAt(path, dataDir, mark)
			check(t, err)
			check(t, c.SaveSpares())
			// One more file is damaged each time. In the end only the copy in the data directory is left.
			var damaged []string
			for _, file := range append([]string{"../../r3.toml", SpareFile}, keyNames...) {
				file = filepath.Join(c.Dir, file)
				check(t, damage(file, contentOf(t, file)))
				damaged = append(damaged, file)
				survives(t, c, name+" "+file, damaged...)
			}
			check(t, damage(c.SparePaths()[0], contentOf(t, c.SparePaths()[0])))
			survives(t, c, name+" beside the mark", damaged...)
			check(t, c.SaveSpares())
			check(t, os.RemoveAll(c.DataDir))
			survives(t, c, name+", with the copy beside the mark written again", damaged...)
		}
	}
}

func TestConfigurationCutAtAnyLength(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	dir, configs := mustInit(t, Plan{Replicas: 3})
	path := Path(dir, 0)
	text := contentOf(t, path)
	for length := len(text) - 1; length >= 0; length-- {
		check(t, os.Truncate(path, int64(length)))
		// A cut just before a replica's block is what an operator leaves who removes the rest.
		if bytes.Contains(text[:length], []byte("[[replicas]]")) && bytes.HasPrefix(bytes.TrimSpace(text[length:]), []byte("[[replicas]]")) {
			if _, err := Load(path); err == nil {
				t.Fatal("accepted at ", length)
			}
			continue
		}
		survives(t, configs[0], fmt.Sprint("cut at ", length), path)
	}
}

func TestScatteredFlipsDoNotPassForAnEdit(t *testing.T) {
	slow.Test(t)
	scatteredFlipsDoNotPass(t, 100_000/quickStride)
}

func scatteredFlipsDoNotPass(t *testing.T, trials int) {
	t.Parallel()
	dir, _ := mustInit(t, Plan{Replicas: 9})
	good, random := contentOf(t, Path(dir, 2)), rand.New(rand.NewPCG(1, 2))
	for _, flips := range []int{2, 3, 5, 10, 30} {
		passed := 0
		for range trials {
			text := bytes.Clone(good)
			for range flips {
				text[random.IntN(len(text))] ^= 1 << random.IntN(8)
			}
			if _, err := parse(text, dir); isEdit(good, text, err == nil) {
				passed++
			}
		}
		if t.Logf("%d flips: %d of %d", flips, passed, trials); passed > 0 {
			t.Fail()
		}
	}
}

func TestEditsTakeEffect(t *testing.T) {
	for _, replacements := range [][]string{
		{`"never"`, `"15s"`},
		{`"8GiB"`, `"4GiB"`},
		{`"256MiB"`, `"64MiB"`}, // with the empty line, the length is as before
		{`"8GiB"`, `"16GiB"`},
		{`"2GiB"`, `"2MiB"`},
		{":2380", ":2580"},
		{":23", ":33"},             // one bit, in several lines
		{"127.0.0.1", "127.0.0.3"}, // likewise
		{`"8GiB"`, `"9GiB"`},       // one bit
		{`# http = `, `http = `},
		{"history = \"256MiB\"\n", ""},
	} {
		dir, _ := mustInit(t, Plan{Replicas: 3})
		path := Path(dir, 2)
		edit(t, path, replacements...)
		if len(replacements[0]) == len(replacements[1]) || replacements[0] == `"256MiB"` {
			confirm(t, path)
		}
		c := started(t, path)
		if len(c.Damage) > 0 || !bytes.Equal(decodeSpare(c.source.accepted).Config, contentOf(t, path)) {
			t.Errorf("%q: %v", replacements, c.Damage)
		}
		check(t, os.Remove(path))
		survives(t, c, fmt.Sprintf("%q, then deleted", replacements), path)
	}
}

// No copy has the edit yet, so a flip can only be found where it makes the file invalid.
func TestEditAndFlipBeforeAnyStart(t *testing.T) { inShards(t, quickStride, editAndFlip) }

func editAndFlip(t *testing.T, first, step int) {
	dir, _ := mustInit(t, Plan{Replicas: 3})
	path := ownMachine(t, dir)
	edit(t, path, `"never"`, `"15s"`)
	c, text := mustLoad(t, path), contentOf(t, path)
	eachFlip(t, path, first, step, func(what string) {
		flipped := contentOf(t, path)
		edited := firstDifference(text, flipped) == firstDifference(text, contentOf(t, Path(dir, 2)))
		if _, err := parse(flipped, filepath.Dir(path)); err != nil && !edited {
			survives(t, c, what, path)
		}
	})
}

func TestAChangeThatKeepsTheLengthIsDamageAndSaysHowToConfirmIt(t *testing.T) {
	for _, replacements := range [][]string{{`"8GiB"`, `"9GiB"`}, {`"8GiB"`, `"1GiB"`}, {`"8GiB"`, `"8KiB"`}, {"# old_disks = 4", "  old_disks = 0"}, {":2390", ":3480"}, {"256MiB", "512MiB", ":2390", ":2290"}, {"8GiB", "1MiB", ":2390", ":2290"}, {":23", ":33", "Room", "Roam"}} {
		dir, configs := mustInit(t, Plan{Replicas: 3})
		path := Path(dir, 0)
		edit(t, path, replacements...)
		survives(t, configs[0], fmt.Sprint(replacements), path)
		if damage := mustLoad(t, path).Damage; !strings.Contains(damage[0].Reason, "add an empty line") {
			t.Error(damage)
		}
	}
}

func TestAnEditThatKeepsTheLengthTakesEffectIfItIsBeyondChance(t *testing.T) {
	for _, replacements := range [][]string{{"8GiB", "1MiB"}, {":23", ":33"}, {":2390", ":4481"}, {"127.0.0.1:239", "127.0.0.2:239"}} {
		dir, _ := mustInit(t, Plan{Replicas: 3})
		edit(t, Path(dir, 0), replacements...)
		if c := mustLoad(t, Path(dir, 0)); len(c.Damage) > 0 || !bytes.Equal(decodeSpare(c.source.accepted).Config, contentOf(t, Path(dir, 0))) {
			t.Errorf("%q: %v", replacements, c.Damage)
		}
	}
}

func TestRunsOfRandomBytesInAValueDoNotPassForAnEdit(t *testing.T) {
	good, random := []byte("history = \"256MiB\"\n[[replicas]]\npeer = \"10.20.30.40:2380\"\n"), rand.NewChaCha8([32]byte{})
	for trial := range 20_000 {
		text := bytes.Clone(good)
		_, _ = random.Read(text[random.Uint64()%uint64(len(text)-5):][:1+trial%5])
		if beyondChance(good, text) {
			t.Errorf("%q", text)
		}
	}
}

func TestDisagreementWithTheKeysIsRefused(t *testing.T) {
	other, _ := mustInit(t, Plan{Replicas: 5})
	larger, _ := mustInit(t, Plan{Replicas: 7})
	from := func(dir, name string) string {
		block := "[[replicas]]\nname = \"" + name
		_, rest, _ := strings.Cut(string(contentOf(t, Path(dir, 0))), block)
		return block + rest
	}
	replace := func(to, from string) {
		check(t, os.RemoveAll(to))
		check(t, os.CopyFS(to, os.DirFS(from)))
	}
	for _, mistake := range []struct {
		make func(dir, path string)
		want string
	}{
		{func(dir, path string) { edit(t, path, from(dir, "r4"), "") }, "lists 3 replicas"},
		{func(dir, path string) { edit(t, path, from(dir, "r5"), "") }, "lists 4 replicas"},
		{func(dir, path string) { edit(t, path, from(dir, "r5"), from(larger, "r5")) }, "lists 7 replicas"},
		{func(_, path string) { edit(t, path, "name = \"r1\"\ngroup", "name = \"r2\"\ngroup"); confirm(t, path) }, "is not r2's"},
		{func(_, path string) { edit(t, path, `"keys/r1"`, `"keys/r1-"`) }, "copy keys/r1"},
		{func(_, path string) { edit(t, path, "quota =", "qouta_ =") }, "no setting"},
		{func(_, path string) { check(t, os.WriteFile(path, contentOf(t, Path(other, 0)), 0)) }, "another group"},
		{func(dir, _ string) { replace(dir+"/keys/r1", other+"/keys/r1") }, "another group"},
		{func(dir, _ string) { replace(dir+"/keys/r1", dir+"/keys/r2") }, "is not r1's"},
	} {
		dir, configs := mustInit(t, Plan{Replicas: 5})
		mistake.make(dir, Path(dir, 0))
		if _, err := Load(Path(dir, 0)); err == nil || !strings.Contains(err.Error(), mistake.want) {
			t.Errorf("want %q, got %v", mistake.want, err)
		}
		if damage := configs[0].Review(); len(damage) != 1 || !strings.Contains(damage[0].Reason, mistake.want) {
			t.Errorf("want %q while running, got %v", mistake.want, damage)
		}
		if authority, err := OpenAuthority(dir); err == nil && authority.RenewReplica(0, nil) == nil {
			t.Errorf("a renewal signed the mistake %q", mistake.want)
		}
	}
}

func TestRenewalTakesEffectBesideDamage(t *testing.T) {
	dir, _ := mustInit(t, Plan{Replicas: 3})
	path := ownMachine(t, dir)
	c := started(t, path)
	authority, err := OpenAuthority(dir)
	check(t, err)
	check(t, authority.RenewReplica(2, nil))
	install := func(names ...string) {
		for _, name := range names {
			check(t, os.WriteFile(filepath.Join(c.Dir, name), contentOf(t, filepath.Join(dir, "keys/r3", name)), 0))
		}
	}
	shown := func() []byte { return c.PeerConfig().Renewed().Leaf.Raw }
	if install("peer.crt"); len(c.Review()) != 1 || !bytes.Equal(shown(), c.PeerCertificate.Leaf.Raw) {
		t.Fatal("half of a renewal was taken up")
	}
	install("peer.key")
	check(t, os.WriteFile(filepath.Join(c.Dir, "secret"), bytes.Repeat([]byte("0"), 64), 0))
	renewed := mustLoad(t, Path(dir, 2)).PeerCertificate.Leaf.Raw
	if damaged := damagedPaths(c.Review()); !slices.Equal(damaged, []string{filepath.Join(c.Dir, "secret")}) || !bytes.Equal(shown(), renewed) {
		t.Fatal("the renewal was not taken up: ", damaged)
	}
	check(t, c.SaveSpares())
	check(t, os.RemoveAll(c.Dir))
	if !bytes.Equal(mustLoad(t, path).PeerCertificate.Leaf.Raw, renewed) {
		t.Fatal("the spare copies have the old certificate")
	}
}

func TestRenewalKeepsEachHostThatIsNotForgotten(t *testing.T) {
	dir, _ := mustInit(t, Plan{Replicas: 1})
	authority, err := OpenAuthority(dir)
	check(t, err)
	var forget []string
	renew := func(hosts ...string) string {
		check(t, authority.RenewReplica(0, hosts, forget...))
		shown, err := readKeys(authority.Keys("r1")).certificate("server.crt")
		check(t, err)
		return fmt.Sprint(shown.DNSNames, shown.IPAddresses)
	}
	if first, second, third := renew("spare", "10.0.0.7"), renew(), renew("other"); second != first || third != "[localhost spare other] [127.0.0.1 ::1 10.0.0.7]" {
		t.Error(first, second, third)
	}
	forget = []string{"spare", "10.0.0.7"}
	if got := renew(); got != "[localhost other] [127.0.0.1 ::1]" || authority.RenewReplica(0, nil, "spare") == nil {
		t.Error(got)
	}
}

func TestAListThatCannotBeReadIsNotSaidToLackARevocation(t *testing.T) {
	_, configs := mustInit(t, Plan{Replicas: 3})
	check(t, os.Symlink(revokedFile, filepath.Join(configs[0].Dir, revokedFile))) // which even root cannot read
	found := configs[0].Uninstalled(&rights.Revocations{Below: map[string]uint64{PeerName(2): 1}})
	if len(found) != 2 || !strings.Contains(found[0].Reason, "cannot be read") || !strings.Contains(found[1].Reason, "lacks") {
		t.Error(found)
	}
}

func TestRenewalReplacesDamagedKeys(t *testing.T) {
	dir, path := thirdReplica(t)
	for _, name := range append([]string{SpareFile}, keyNames...) {
		check(t, os.WriteFile(filepath.Join(dir, "keys/r3", name), []byte("rot"), 0))
	}
	authority, err := OpenAuthority(dir)
	check(t, err)
	check(t, authority.RenewReplica(2, nil))
	for _, path := range []string{path, ownMachine(t, dir)} {
		if c := mustLoad(t, path); len(c.Damage) > 0 || c.InstalledRevocations() == nil {
			t.Fatal(c.Damage)
		}
	}
}

func TestForeignDiskLendsNoIdentity(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	foreignDisk(t, 0, 7*quickStride)
}

func foreignDisk(t *testing.T, first, step int) {
	dir, configs := mustInit(t, Plan{Replicas: 3})
	_, strangers := mustInit(t, Plan{Replicas: 3})
	for _, foreign := range []*Config{configs[1], strangers[2]} {
		// Its copies are the newest.
		edit(t, foreign.source.path, `"never"`, `"15s"`)
		copied := started(t, foreign.source.path).source.accepted
		path := ownMachine(t, dir)
		c := started(t, path)
		swapIn := func() {
			for _, spare := range c.SparePaths() {
				check(t, os.WriteFile(spare, copied, 0))
			}
		}
		swapIn()
		survives(t, c, "intact files")
		check(t, c.SaveSpares())
		if !bytes.Equal(contentOf(t, c.SparePaths()[0]), c.source.accepted) {
			t.Fatal("the foreign copy was not replaced")
		}

		swapIn()
		eachFlip(t, path, first, step, func(what string) { survives(t, c, what, path) })
		check(t, os.Remove(path))
		survives(t, c, "no configuration", path)
		check(t, os.RemoveAll(c.Dir))
		if c, err := Load(path); err == nil {
			t.Fatalf("with nothing of its own left, it became %s of %x", c.Name, c.Group)
		}
	}
}

func FuzzDamage(f *testing.F) {
	_, configs := mustInit(f, Plan{Replicas: 1})
	good := decodeSpare(configs[0].source.accepted)
	f.Add(good.Config)
	f.Add(good.encode())
	f.Add(good.Keys["peer.crt"])
	f.Fuzz(func(t *testing.T, text []byte) {
		decodeSpare(text)
		isEdit(good.Config, text, true)
		undoFlip(good.Config, text)
		salvageSetting(text, "mark")
		for _, name := range keyNames[:len(keyNames)-1] {
			keys := maps.Clone(good.Keys)
			keys[name] = text
			if loaded, err := keys.verify(); err == nil && loaded.identity != configs[0].identity {
				t.Fatal(name, " changed the identity")
			}
		}
	})
}
