package mirror

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

var (
	replicas = flag.Int("replicas", 9, "the size of each group")
	size     = flag.String("size", "500MB", "keys and values to load")
	load     = flag.String("load", "--rate 50000 --controllers 20000 --duration 15s --warm-up 3s", "flags for keelhaul bench")
	heavy    = flag.String("overload", "", "if set, the rate of one more run")
	rounds   = flag.Int("rounds", 3, "runs with a mirror, and without")
	linkMbit = flag.Int("link-mbit", 100, "the cap on each replica's link to its peers, in the group that is restored")
)

// lags samples the metric of a mirror until it is told to stop, and describes what it saw.
func lags(address string) (stop func() string) {
	ctx, cancel := context.WithCancel(context.Background())
	var seen []float64
	var sampling sync.WaitGroup
	sampling.Go(func() {
		for ; ctx.Err() == nil || len(seen) == 0; time.Sleep(20 * time.Millisecond) {
			seen = append(seen, metric(address, "lag_seconds"))
		}
	})
	return func() string {
		cancel()
		sampling.Wait()
		slices.Sort(seen)
		return fmt.Sprintf("lag %.2f s, at most %.2f", seen[len(seen)/2], seen[len(seen)-1])
	}
}

func metric(address, name string) float64 {
	response, err := http.Get("http://" + address + "/metrics")
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if value, found := strings.CutPrefix(lines.Text(), "keelhaul_mirror_"+name+" "); found {
			return must(strconv.ParseFloat(value, 64))
		}
	}
	return 0
}

// BenchmarkALostRegion prints a mirror's lag, and the time of a restore. Run it with -benchtime 1x.
func BenchmarkALostRegion(b *testing.B) {
	options := cluster.Options{Binary: must(cluster.Build(b.TempDir())), Replicas: *replicas, Caps: cluster.Caps{RoundTrip: 10 * time.Millisecond}}
	north := start(b, options)
	north.run("cert", "issue", "mirror", "--read-all-keys", "--dir", north.Dir())
	ca, cert, key := keysOf(north.Dir(), "client")
	bench := []string{"bench", "--endpoints", strings.Join(north.Endpoints(), ","), "--cacert", ca, "--cert", cert, "--key", key, "--size", *size, "--api", "keelhaul", "--seed", fmt.Sprint(os.Getpid())}
	north.run("epochs")
	north.run(append(bench, "--load-only")...)
	must(0, north.ImposeCaps())
	bench = slices.Clip(append(append(bench, "--json"), strings.Fields(*load)...))
	measure := func(more ...string) string {
		var report struct {
			Throughput float64
			All        map[string]any
		}
		output, err := north.as(north.Dir(), "client", append(bench, more...)...).Output()
		if json.Unmarshal(output, &report) != nil {
			return fmt.Sprint("no figures: ", err)
		}
		return fmt.Sprintf("%.0f ops/s, p50 %v, p99 %v, p99.9 %v", report.Throughput, report.All["p50_ms"], report.All["p99_ms"], report.All["p999_ms"])
	}
	base, claim := mustBoth(cluster.ClaimPorts())
	defer claim.Close()
	files, address := filepath.Join(b.TempDir(), "files"), fmt.Sprint("127.0.0.1:", base)
	startMirror := func() (kill func()) {
		must(0, os.RemoveAll(files))
		command := north.as(north.Dir(), "mirror", "mirror", files, "--http", address)
		must(0, command.Start())
		return func() { _, _ = command.Process.Kill(), command.Wait() }
	}

	kill := func() {}
	for range *rounds {
		kill()
		fmt.Println("no mirror: ", measure())
		kill = startMirror()
		began := time.Now()
		var took time.Duration
		var copying sync.WaitGroup
		copying.Go(func() {
			for ; metric(address, "bases_total") == 0 && time.Since(began) < patience; took = time.Since(began) {
				time.Sleep(50 * time.Millisecond)
			}
		})
		during := measure()
		copying.Wait()
		fmt.Printf("first base: %s; whole in %.0f s\n", during, took.Seconds())
		stop := lags(address)
		fmt.Printf("cuts:       %s; %s\n", measure(), stop())
	}
	defer kill()
	if *heavy != "" {
		stop := lags(address)
		fmt.Printf("overload:   %s; %s\n", measure("--rate", *heavy), stop())
	}

	source := north.client()
	var writers sync.WaitGroup
	for w := range 50 {
		writers.Go(func() {
			for i := range 100 {
				var puts []client.Op
				for j := range 100 {
					puts = append(puts, client.Put(fmt.Sprint("doomed/", w, "/", i, "/", j), []byte(rand.Text())))
				}
				must(source.Do(b.Context(), client.Txn(puts...)))
			}
		})
	}
	writers.Wait()
	north.await("the mirror catches up", func() error {
		if lag := metric(address, "lag_seconds"); lag > 0.5 {
			return fmt.Errorf("it lags by %v s", lag)
		}
		return nil
	})
	stop, began := lags(address), time.Now()
	north.run("del", "doomed/", "--prefix", "--timeout", "1m")
	took := time.Since(began)
	time.Sleep(10 * time.Second)
	fmt.Printf("deleting 500,000 keys took %.1f s; %s\n", took.Seconds(), stop())
	options.Authority, options.Caps.LinkMbit = north.Dir(), *linkMbit
	south := start(b, options)
	north.Close()

	south.run("epochs")
	must(0, south.ImposeCaps())
	began = time.Now()
	var checked struct{ Bytes float64 }
	must(0, json.Unmarshal([]byte(south.run("restore", files, "--check", "--json")), &checked))
	took, began = time.Since(began), time.Now()
	output, err := south.try("restore", files)
	if err != nil {
		b.Fatal(output)
	}
	south.run("put", "served", "again")
	onLink := checked.Bytes * 8 / 1e6 / float64(*linkMbit)
	fmt.Printf("restoring %.0f MB took %.1f s, %.1f of them to check: %.2f times its %.1f s on a link\n", checked.Bytes/1e6, time.Since(began).Seconds(), took.Seconds(), time.Since(began).Seconds()/onLink, onLink)
}

func mustBoth[A, B any](a A, b B, err error) (A, B) { return a, must(b, err) }
