package mirror

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/lab/inject"
)

// patience only keeps a broken test from hanging. It says nothing about speed.
const patience, meters = 3 * time.Minute, 4

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A region is a group, and a program to use it with.
type region struct {
	*cluster.Group
	t      testing.TB
	binary string
}

func start(t testing.TB, options cluster.Options) region {
	options.TLS, options.Parent, options.Logs = true, t.TempDir(), t.TempDir()
	g := must(cluster.Start(options))
	t.Cleanup(g.Close)
	return region{g, t, options.Binary}
}

func keysOf(dir, name string) (ca, cert, key string) {
	dir = filepath.Join(dir, "keys", name)
	return filepath.Join(dir, "ca.crt"), filepath.Join(dir, "client.crt"), filepath.Join(dir, "client.key")
}

// as makes a command that reaches the group with some keys.
func (r region) as(dir, name string, args ...string) *exec.Cmd {
	command := exec.CommandContext(r.t.Context(), r.binary, args...)
	ca, cert, key := keysOf(dir, name)
	command.Env = append(os.Environ(), "KEELHAUL_ENDPOINTS="+strings.Join(r.Endpoints(), ","), "KEELHAUL_CACERT="+ca, "KEELHAUL_CERT="+cert, "KEELHAUL_KEY="+key)
	return command
}

func (r region) try(args ...string) (string, error) {
	output, err := r.as(r.Dir(), "client", args...).CombinedOutput()
	return string(output), err
}

func (r region) run(args ...string) (output string) {
	r.t.Helper()
	r.await(strings.Join(args, " "), func() (err error) {
		if output, err = r.try(args...); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
	return output
}

// surveyOf lists a mirror's times, whatever damage it has.
func (r region) surveyOf(files string) string {
	output, _ := r.try("mirror", "check", files)
	return output
}

func (r region) await(what string, done func() error) {
	r.t.Helper()
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		if err := done(); err == nil {
			return
		} else if time.Since(began) > patience {
			r.t.Fatalf("%s: %v", what, err)
		}
	}
}

func (r region) client() *client.Client {
	c := must(client.New(client.Config{Endpoints: r.Endpoints(), TLS: must(client.LoadTLS(keysOf(r.Dir(), "client"))), Timeout: patience}))
	r.t.Cleanup(func() { c.Close() })
	return c
}

// history is what the meters were told. Each reading writes a key of its own, and adds one to its meter's counter.
type history struct {
	mutex     sync.Mutex
	confirmed map[string]client.Stamp
	last      client.Stamp
}

func reading(meter int, sequence uint64) (key string, op client.Op) {
	name := fmt.Sprint("count/", meter)
	key = fmt.Sprintf("reading/%d/%d", meter, sequence)
	return key, client.If().Then(client.Put(key, []byte(key)), client.Add(name, 1)).Once(name, sequence)
}

func (h *history) meter(ctx context.Context, c *client.Client, meter int) {
	for sequence := uint64(1); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		key, op := reading(meter, sequence)
		result, err := c.Do(ctx, op)
		if err != nil {
			continue
		}
		h.mutex.Lock()
		if sequence++; !result.Duplicate { // whose stamp is not the write's
			h.confirmed[key], h.last = result.Stamp, result.Stamp
		}
		h.mutex.Unlock()
	}
}

func (h *history) now() (client.Stamp, int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.last, len(h.confirmed)
}

type cut struct {
	client.Stamp
	Backup struct{ client.Stamp }
}

func cutIn(output string) (c cut) {
	_, object, _ := strings.Cut(output, "{") // after any warning
	must(0, json.Unmarshal([]byte("{"+object), &c))
	return c
}

// holdsPrefix checks that a group has each confirmed write up to a stamp and no later one, and that meters count on exactly.
func (h *history) holdsPrefix(t *testing.T, c *client.Client, upTo client.Stamp) {
	found := map[string]client.Entry{}
	for _, entry := range must(c.Do(t.Context(), client.List(client.Prefix("reading/")))).Entries {
		found[entry.Key] = entry
	}
	for key, stamp := range h.confirmed {
		if entry, has := found[key]; has == upTo.Before(stamp) || has && (entry.Modified != stamp.Index || string(entry.Value) != key) {
			t.Fatalf("%s was confirmed at %v, and the cut of %v has %+v", key, stamp, upTo, entry)
		}
	}
	total := 0
	for meter := range meters {
		count := must(strconv.ParseUint(string(must(c.Do(t.Context(), client.Get(fmt.Sprint("count/", meter)))).Value()), 10, 64))
		for sequence := range count {
			if key, _ := reading(meter, sequence+1); found[key].Key == "" {
				t.Fatalf("meter %d has counted %d, without %s", meter, count, key)
			}
		}
		_, again := reading(meter, count)
		_, next := reading(meter, count+1)
		if total += int(count); !must(c.Do(t.Context(), again)).Duplicate || must(c.Do(t.Context(), next)).Duplicate {
			t.Errorf("meter %d cannot go on from %d", meter, count)
		}
	}
	if t.Logf("the cut has %d readings, of %d that were confirmed", total, len(h.confirmed)); total != len(found) {
		t.Errorf("the counters add up to %d, and there are %d readings", total, len(found))
	}
}

func TestALostGroupComesBackAsAPrefixOfItsHistory(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	binary, dir := must(cluster.Build(t.TempDir())), t.TempDir()
	files, identity, private := filepath.Join(dir, "files"), filepath.Join(dir, "key"), must(age.GenerateHybridIdentity())
	must(0, os.WriteFile(identity, []byte(private.String()), 0o600))
	north := start(t, cluster.Options{Binary: binary, Replicas: 3})
	north.run("cert", "issue", "mirror", "--read-all-keys", "--dir", north.Dir())
	north.run("cert", "issue", "thief", "--read-all-keys", "--dir", north.Dir())
	south := start(t, cluster.Options{Binary: binary, Replicas: 3, Authority: north.Dir()})
	north.run("audit", "enable", "setpoints/")

	startMirror := func() (kill func()) {
		command := north.as(north.Dir(), "mirror", "mirror", files, "--encrypt-to", private.Recipient().String())
		command.Stderr = t.Output()
		must(0, command.Start())
		kill = sync.OnceFunc(func() { _, _ = command.Process.Kill(), command.Wait() })
		t.Cleanup(kill)
		return kill
	}
	h, source := &history{confirmed: map[string]client.Stamp{}}, north.client()
	ctx, stop := context.WithCancel(t.Context())
	var metering sync.WaitGroup
	defer metering.Wait()
	defer stop()
	for meter := range meters {
		metering.Go(func() { h.meter(ctx, source, meter) })
	}
	// A blackout may leave the mirror unable to tell that nothing was lost, so this names the later side.
	check := []string{"restore", files, "--identity", identity, "--check", "--json", "--at", "0s"}
	catchUp := func() (reached client.Stamp) {
		_, before := h.now()
		north.await("the meters count", func() error {
			if stamp, count := h.now(); count > before+100 {
				reached = stamp
				return nil
			}
			return io.EOF
		})
		north.await("the mirror catches up", func() error {
			if output, err := north.try(check...); err != nil || cutIn(output).Before(reached) {
				return fmt.Errorf("it is not at %v: %s", reached, output)
			}
			return nil
		})
		return reached
	}
	harm := func(seat int, order inject.Order) { must(0, inject.Apply(north.Replica(seat), order, io.Discard)) }
	flip := func(pattern string, at func(size int) int) {
		paths := must(filepath.Glob(filepath.Join(files, "*", pattern)))
		file := must(os.OpenFile(paths[len(paths)-1], os.O_RDWR, 0))
		defer file.Close()
		data := must(io.ReadAll(file))
		must(file.WriteAt([]byte{data[at(len(data))] ^ 4}, int64(at(len(data)))))
	}

	for i := range 30 { // for a base of several parts
		var puts []client.Op
		for j := range 100 {
			puts = append(puts, client.Put(fmt.Sprint("bulk/", i, "/", j), []byte(strings.Repeat(rand.Text(), 40))))
		}
		north.await("a write", func() error { _, err := source.Do(t.Context(), client.Txn(puts...)); return err })
	}
	kill := startMirror()
	lease := must(source.Do(t.Context(), client.GrantLease(time.Hour))).Lease
	must(source.Do(t.Context(), client.Put("online/1", nil).WithLease(lease)))
	catchUp()
	harm(0, inject.Order{Fault: "forge-chunk"})
	harm(0, inject.Order{Fault: "scribble", In: inject.Data, Count: 100, Bytes: 8})
	kill()
	kill = startMirror()
	flip("*.base", func(size int) int { return size / 2 })
	catchUp()
	north.await("r1 is repaired", func() error {
		if status := cluster.ReadStatus(north.Endpoints()[0]); status.State != cluster.Serving {
			return fmt.Errorf("it is %s", status.State)
		}
		return nil
	})

	var restarts []func()
	for seat := range 3 {
		restarts = append(restarts, north.Reboot(seat))
	}
	for _, restart := range restarts {
		restart()
	}
	catchUp()
	kill()
	flip("*", func(size int) int { return size - 20 })
	kill = startMirror()
	north.run("put", "setpoints/7", "open")
	north.run("cert", "revoke", "thief", "--dir", north.Dir())
	early := catchUp()
	earlyTime := time.Now()
	catchUp() // The last frame will be damaged, and must not be the first after that time.
	reached := catchUp()

	for seat := range 3 {
		north.Kill(seat)
		harm(seat, inject.Order{Fault: "destroy"})
	}
	stop()
	metering.Wait()
	kill()
	// The last cut's own time, however long ago that is by now.
	end := regexp.MustCompile(` to (\S+)\t\d+ keys`).FindAllStringSubmatch(north.surveyOf(files), -1)
	last := end[len(end)-1][1]

	restore := []string{"restore", files, "--identity", identity, "--json", "--replace", "--at"}
	south.run("epochs")
	whole := cutIn(south.run(append(restore, last)...)).Backup.Stamp
	if whole.Before(reached) {
		t.Errorf("the cut is of %v, but the mirror had reached %v", whole, reached)
	}
	target := south.client()
	h.holdsPrefix(t, target, whole)
	must(target.Do(t.Context(), client.RenewLease(lease)))
	if output := south.run("audit", "setpoints/7", "--from", files, "--identity", identity, "--at", last); !strings.Contains(output, `none -> "open"`) {
		t.Error("the trail is", output)
	}
	south.refuses(north.Dir(), "thief")

	// Damage that nobody is left to mend costs the cuts after it, and says so.
	flip("*", func(size int) int { return size - 20 })
	_, before, _ := target.Epochs(t.Context())
	restore = append([]string{"restore", "--ignore-missing-revocations", "--from-group", fmt.Sprintf("%016x", north.ID)}, restore[1:]...)
	output, err := south.try(append(restore, last)...)
	offered := regexp.MustCompile(`can be had is (\S+)`).FindStringSubmatch(output)
	if _, after, _ := target.Epochs(t.Context()); err != nil && (offered == nil || after != before) {
		t.Fatalf("from %v to %v: %s", before, after, output)
	} else if err == nil { // The kill had torn the last frame, which then counts for nothing.
		t.Log(output)
	}
	at := earlyTime.Format(time.RFC3339Nano)
	output, _ = south.try("restore", files, "--identity", identity, "--check", "--at", at)
	if nearest := regexp.MustCompile(`The last before it is that of (\S+Z)`).FindStringSubmatch(output); nearest != nil { // The mirror was held up just then.
		at = nearest[1]
		if cut := must(time.Parse(time.RFC3339Nano, at)); earlyTime.Sub(cut) < time.Second {
			t.Errorf("a time just after a cut was refused: %s", output)
		}
	}
	if err != nil { // The damage may hide a revocation too.
		south.await("it is refused without the flag", func() error {
			if output, err := south.try(append(slices.Delete(slices.Clone(restore), 1, 2), at)...); err == nil {
				t.Fatal(output)
			} else if !strings.Contains(output, "--ignore-missing-revocations") {
				return fmt.Errorf("%w: %s", err, output)
			}
			return nil
		})
	}
	earlier := cutIn(south.run(append(restore, at)...)).Backup.Stamp
	if earlier.Before(early) || !earlier.Before(reached) {
		t.Errorf("the cut is of %v, and not between %v and %v", earlier, early, reached)
	}
	h.holdsPrefix(t, south.client(), earlier)
}

func TestRevocationsReachANewGroupWithoutShuttingOutItsReplicas(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	binary, files := must(cluster.Build(t.TempDir())), t.TempDir()
	north := start(t, cluster.Options{Binary: binary, Replicas: 3})
	north.run("cert", "issue", "thief", "--read-all-keys", "--dir", north.Dir())
	south := start(t, cluster.Options{Binary: binary, Replicas: 3, Authority: north.Dir()})
	north.run("put", "k", "v")
	north.run("cert", "revoke", "thief", "--dir", north.Dir())
	north.run("cert", "revoke", "r3", "--dir", north.Dir())
	mirror := north.as(north.Dir(), "client", "mirror", files)
	must(0, mirror.Start())
	defer func() { _, _ = mirror.Process.Kill(), mirror.Wait() }()
	north.run("restore", files, "--check")

	south.await("the restore holds the list back", func() error {
		if output, err := south.try("restore", files); err == nil {
			t.Fatal(output)
		} else if !strings.Contains(output, "no key was changed") || !strings.Contains(output, "revokes r3") {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
	south.run("restore", files, "--revocations-only", "--dir", south.Dir())
	south.refuses(north.Dir(), "thief")
	south.run("restore", files, "--dir", south.Dir())
	south.Kill(0) // so that r3 is needed
	south.run("put", "k", "w")
}

func (r region) refuses(dir, name string) {
	r.await(name+" is refused", func() error {
		if output, _ := r.as(dir, name, "get", "k").CombinedOutput(); !strings.Contains(string(output), "revoked") {
			return fmt.Errorf("it gets %s", output)
		}
		return nil
	})
}
