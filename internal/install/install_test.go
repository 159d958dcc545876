package install

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/deploy"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/server"
	"github.com/keelhaul/keelhaul/internal/server/supervisor"
)

var today = time.Now().Add(-time.Minute).Truncate(time.Second)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newGroup(t testing.TB) string {
	dir := t.TempDir()
	must(config.Init(config.Plan{Dir: dir, Replicas: 3, Hosts: []string{"n1", "n2", "n3"}, BasePort: 2379}, server.Format))
	return dir
}

func newMachine(t *testing.T) Machine { return Machine{t.TempDir(), os.Getuid(), os.Getgid()} }

// pack does what `keelhaul bundle` does.
func pack(dir, name string) []byte {
	var out bytes.Buffer
	b := must(Collect(dir, name, server.Format, today))
	must(0, b.TakeMark(dir, func() error { return b.Write(&out) }))
	return out.Bytes()
}

func unpack(packed []byte) (*Bundle, error) {
	b, err := Read(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	return b, b.Check()
}

func TestASeatArrivesWhereTheUnitLooksForIt(t *testing.T) {
	dir, m := newGroup(t), newMachine(t)
	mark := must(os.ReadFile(dir + "/r2.mark"))
	if !must(m.Place(must(unpack(pack(dir, "r2"))), today)) {
		t.Error("the first bundle makes no founder")
	}
	serve := ServeCommand("r2") + " --run-dir " + PlacesOf("r2").RunDir
	for file, line := range map[string]string{
		"keelhaul@.service":            "ExecStart=" + serve,
		"keelhaul-last-words@.service": "ExecStop=" + strings.Replace(serve, "serve", "last-words", 1),
	} {
		unit := strings.NewReplacer("%i", "r2", "\\\n", "").Replace(string(must(deploy.Units.ReadFile(file))))
		if !strings.Contains(strings.Join(strings.Fields(unit), " "), line) {
			t.Errorf("%s lacks %s", file, line)
		}
	}
	words := strings.Fields(ServeCommand("r2"))
	c := must(config.LoadAt(m.Root+words[3], m.Root+words[5], m.Root+words[7]))
	if c.Name != "r2" || len(c.Damage) > 0 || !bytes.Equal(must(os.ReadFile(c.Mark)), mark) {
		t.Errorf("%s, with the damage %v, or another mark", c.Name, c.Damage)
	}
	if must(os.Stat(c.Dir)).Mode()&fs.ModeSetgid == 0 {
		t.Error("a file that root adds to the keys would not get the replica's group")
	}
	filepath.WalkDir(m.Root, func(path string, entry fs.DirEntry, _ error) error {
		if mode := must(entry.Info()).Mode(); mode.IsRegular() && mode&0o027 != 0 && !strings.HasSuffix(path, ".toml") {
			t.Errorf("%s has the mode %v", path, mode)
		}
		return nil
	})
}

func TestOnlyAFounderOfAGroupOnSeveralHostsNotesThat(t *testing.T) {
	for hosts, apart := range map[string]bool{"n1 n2 n3": true, "n1 n1 n3": false, "127.0.0.1 127.0.0.2 n3": false} {
		dir := t.TempDir()
		must(config.Init(config.Plan{Dir: dir, Replicas: 3, Hosts: strings.Fields(hosts), BasePort: 2379}, server.Format))
		for _, want := range []bool{apart, false} { // the second bundle makes no founder
			m := newMachine(t)
			must(m.Place(must(unpack(pack(dir, "r2"))), today))
			at := PlacesOf("r2")
			if c := must(config.LoadAt(m.Root+at.Config, m.Root+at.DataDir, m.Root+at.Mark)); c.FoundedApart() != want {
				t.Errorf("on %s, that it was founded apart is not %v", hosts, want)
			}
		}
	}
}

func TestAMarkIsUsedOnce(t *testing.T) {
	dir := newGroup(t)
	first, second := must(unpack(pack(dir, "r1"))), must(unpack(pack(dir, "r1")))
	hasRun, hasMark := newMachine(t), newMachine(t)
	os.MkdirAll(hasRun.Root+dataDir+"/r1/log", 0o700)
	os.MkdirAll(hasMark.Root+markDir, 0o700)
	os.WriteFile(hasMark.Root+markDir+"/r1.mark", []byte("its promises"), 0o600)
	for name, c := range map[string]struct {
		bundle  *Bundle
		machine Machine
		when    time.Time
		mark    string
	}{
		"a second bundle":             {second, newMachine(t), today, ""},
		"a bundle that has been kept": {first, newMachine(t), today.Add(markKeeps), ""},
		"a clock that is far behind":  {first, newMachine(t), time.Unix(0, 0), ""},
		"a machine that lost a mark":  {first, hasRun, today, ""},
		"a machine that has a mark":   {first, hasMark, today, "its promises"},
	} {
		founds := must(c.machine.Place(c.bundle, c.when))
		if mark, _ := os.ReadFile(c.machine.Root + markDir + "/r1.mark"); founds || string(mark) != c.mark {
			t.Errorf("%s: founds is %v, with a mark of %d bytes", name, founds, len(mark))
		}
	}
}

func TestTheMarkOfAReplicaThatHasRunStaysWhereItIs(t *testing.T) {
	dir := newGroup(t)
	mark := must(os.ReadFile(dir + "/r3.mark"))
	mark[100]++
	os.WriteFile(dir+"/r3.mark", mark, 0o600)
	if must(unpack(pack(dir, "r3"))).Founds(today) {
		t.Error("the bundle has it")
	}
	if !bytes.Equal(must(os.ReadFile(dir+"/r3.mark")), mark) || len(must(os.ReadDir(dir+"/r3/log"))) == 0 {
		t.Error("its mark or its log is gone")
	}
}

// A replica that is given another mark by a flag leaves the first as it was.
func TestABundleDeletesNoDataOfAReplicaThatHasRun(t *testing.T) {
	for _, file := range []string{"log/log-0001", "log/log-0002", "superseded/history", "spare/notes"} {
		for _, late := range []bool{false, true} {
			dir := newGroup(t)
			b, path := must(Collect(dir, "r3", server.Format, today)), filepath.Join(dir, "r3", file)
			written := bytes.Repeat([]byte("w"), len(must(os.ReadFile(dir+"/r3/log/log-0001"))))
			must(0, errors.Join(os.Remove(dir+"/r3/spare"), os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, written, 0o600)))
			if late && b.TakeMark(dir, func() error { return nil }) == nil || !late && must(unpack(pack(dir, "r3"))).Founds(today) {
				t.Errorf("%s, late is %v: the bundle has the mark", file, late)
			}
			left, _ := os.ReadFile(path)
			if _, err := os.Stat(dir + "/r3.mark"); err != nil || !bytes.Equal(left, written) {
				t.Errorf("%s, late is %v: the data or the mark is gone", file, late)
			}
		}
	}
}

func TestABundleLeavesAReplicaThatIsStartingAlone(t *testing.T) {
	dir := newGroup(t)
	must(0, supervisor.Exclusively(t.Context(), dir+"/r3", nil, func(context.Context) error {
		if must(unpack(pack(dir, "r3"))).Founds(today) {
			t.Error("the bundle has the mark")
		}
		return nil
	}))
}

func TestABundleSharesItsMarkWithNoneMadeMeanwhile(t *testing.T) {
	dir := newGroup(t)
	slow, late := must(Collect(dir, "r3", server.Format, today)), must(Collect(dir, "r3", server.Format, today))
	must(0, slow.TakeMark(dir, func() error {
		if must(unpack(pack(dir, "r3"))).Founds(today) {
			t.Error("a bundle that was made meanwhile has the mark")
		}
		return nil
	}))
	if late.TakeMark(dir, func() error { t.Error("the mark is delivered again"); return nil }) == nil {
		t.Error("the mark is taken again")
	}
}

func TestJoinCanBeRepeatedButReplacesNothing(t *testing.T) {
	m, ours, theirs := newMachine(t), must(unpack(pack(newGroup(t), "r1"))), must(unpack(pack(newGroup(t), "r1")))
	must(m.Place(ours, today))
	secret := m.Root + configDir + "/keys/r1/secret"
	os.Remove(secret)
	must(m.Place(ours, today))
	if _, err := m.Place(theirs, today); err == nil || !strings.Contains(err.Error(), "is there already") {
		t.Errorf("another group's seat: %v", err)
	}
	if !bytes.Equal(must(os.ReadFile(secret)), ours.files["keys/r1/secret"]) {
		t.Error("the secret is not the first group's")
	}
}

func TestBundlesThatAreNotWholeAreRefused(t *testing.T) {
	packed := pack(newGroup(t), "r1")
	const trailer = 1024 // two empty blocks
	with := func(header tar.Header) []byte {
		var out bytes.Buffer
		archive := tar.NewWriter(&out)
		archive.WriteHeader(&header)
		archive.Flush()
		return append(out.Bytes(), packed...)
	}
	secret := must(unpack(packed)).files["keys/r1/secret"]
	cases := map[string][]byte{
		"text":           []byte("name = \"r1\"\n"),
		"a flipped bit":  bytes.Replace(packed, secret, append([]byte{secret[0] ^ 1}, secret[1:]...), 1),
		"a way out":      with(tar.Header{Name: "keys/r1/../../../passwd"}),
		"a full path":    with(tar.Header{Name: "/keys/r1/secret"}),
		"a link":         with(tar.Header{Name: "keys/r1/link", Typeflag: tar.TypeSymlink, Linkname: "/"}),
		"another seat":   with(tar.Header{Name: "r2.toml"}),
		"a monster file": with(tar.Header{Name: "keys/r1/revoked", Size: 1 << 40}),
	}
	for name, damaged := range cases {
		if _, err := unpack(damaged); err == nil {
			t.Errorf("%s is accepted", name)
		}
	}
	for length := 0; length < len(packed)-trailer-512; length += 256 {
		if _, err := unpack(packed[:length]); err == nil {
			t.Errorf("%d of %d bytes are accepted", length, len(packed))
		}
	}
}

func TestTheUnitIsPlacedOnlyWhereThereIsNone(t *testing.T) {
	m := newMachine(t)
	for _, dir := range []string{"/etc/systemd/system", "/usr/local/bin"} {
		os.MkdirAll(m.Root+dir, 0o755)
	}
	if err := m.PlaceUnits(); err == nil || !strings.Contains(err.Error(), "/usr/local/bin/keelhaul") {
		t.Errorf("without the program: %v", err)
	}
	os.WriteFile(m.Root+"/usr/local/bin/keelhaul", nil, 0o755)
	for _, file := range []string{"keelhaul@.service", "keelhaul-last-words@.service"} {
		unit := m.Root + "/etc/systemd/system/" + file
		if err := m.PlaceUnits(); err != nil || !bytes.Equal(must(os.ReadFile(unit)), must(deploy.Units.ReadFile(file))) {
			t.Errorf("%s is not placed: %v", file, err)
		}
		os.WriteFile(unit, []byte("edited"), 0o644)
		if err := m.PlaceUnits(); err != nil || string(must(os.ReadFile(unit))) != "edited" {
			t.Errorf("%s is replaced: %v", file, err)
		}
	}
}

func FuzzReadBundle(f *testing.F) {
	var small bytes.Buffer
	(&Bundle{Name: "r1", files: map[string][]byte{"r1.toml": {1}, "keys/r1/secret": {2}}, mark: []byte{3}}).Write(&small)
	f.Add(small.Bytes())
	f.Fuzz(func(t *testing.T, packed []byte) {
		b, err := Read(bytes.NewReader(packed))
		if err != nil {
			return
		}
		for name := range b.files {
			if !filepath.IsLocal(name) || !seatName.MatchString(b.Name) {
				t.Errorf("the seat %q has %q", b.Name, name)
			}
		}
	})
}

func TestAMarksWeekCountsFromInit(t *testing.T) {
	dir := newGroup(t)
	must(0, os.Chtimes(dir+"/r1.mark", today, today.Add(-markKeeps)))
	must(0, os.Chtimes(dir+"/r2.mark", today, today.Add(time.Hour-markKeeps)))
	if must(unpack(pack(dir, "r1"))).mark != nil {
		t.Error("a new bundle has an old mark")
	}
	if b := must(unpack(pack(dir, "r2"))); !b.Founds(today) || b.Founds(today.Add(time.Hour)) {
		t.Error("the mark does not keep for just the rest of its week")
	}
}

func TestAGatewayArrivesWhereItsUnitLooksForIt(t *testing.T) {
	dir, m := newGroup(t), newMachine(t)
	must(must(config.OpenAuthority(dir)).Issue(rights.Identity{Name: "gw-12", Read: []string{"setpoints/"}, For: []string{"rtu-12-"}}, "10.12.0.1"))
	var packed bytes.Buffer
	must(0, must(CollectGateway(dir, "gw-12", []string{"--listen", ":2379"}, today)).Write(&packed))
	b := must(unpack(packed.Bytes()))
	if must(m.Place(b, today)) || !m.lacks(dataDir) || bytes.Contains(packed.Bytes(), must(os.ReadFile(dir+"/keys/r1/secret"))) {
		t.Error("it has been given a seat's files")
	}
	unit := strings.ReplaceAll(string(must(deploy.Units.ReadFile(strings.Replace(b.Unit(), "gw-12", ".service", 1)))), "%i", "gw-12")
	if !strings.Contains(unit, "ExecStart="+b.Command()+"\n") {
		t.Errorf("the unit does not run %q", b.Command())
	}
	file := m.Root + strings.Fields(b.Command())[5]
	for _, c := range []struct {
		content, want string
		damaged       bool
	}{
		{string(must(os.ReadFile(file))), ":2379", false},
		{"--listen :2479\n\n", ":2479", false},
		{"--listen :379\n\n", ":379", false},
		{"\ufeff--listen\r\n:2479\r\n", ":2479", false},
		{"--listen :2378\n", ":2379", true},
		{"--listen :23", ":2379", true},
		{"--listen :2379\x00\x00\x00", ":2379", true},
		{"--lisen :2479\n", ":2379", true},
		{"", ":2379", true},
	} {
		must(0, os.WriteFile(file, []byte(c.content), 0o600))
		var got string
		damage, err := config.LoadGatewayOptions(file, m.Root+strings.Fields(b.Command())[3], func(words []string) error {
			if len(words) != 2 || words[0] != "--listen" {
				return os.ErrInvalid
			}
			got = words[1]
			return nil
		})
		if err != nil || got != c.want || (damage != nil) != c.damaged {
			t.Errorf("with %q it listens on %s: %v, %v", c.content, got, damage, err)
		}
	}
	if keys := must(config.LoadGatewayKeys(m.Root + strings.Fields(b.Command())[3])); keys.Name != "gw-12" || keys.Damage != nil {
		t.Errorf("it has %s's keys: %v", keys.Name, keys.Damage)
	}
	if _, err := CollectGateway(dir, "client", nil, today); err == nil || !strings.Contains(err.Error(), "no gateway") {
		t.Error("a client's keys:", err)
	}
}
