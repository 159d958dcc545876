package dashboard_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/lab/inject"
)

// patience only keeps a broken test from hanging.
const patience = 3 * time.Minute

var unwanted = regexp.MustCompile(`secret|NaN|undefined|null|false`)

type browser struct {
	*testing.T
	ctx context.Context
}

func (b browser) must(err error) {
	if b.Helper(); err != nil {
		b.Fatal(err)
	}
}

func openBrowser(t *testing.T) browser {
	program, err := exec.LookPath("chromium")
	if err != nil || runtime.GOOS != "linux" || testing.Short() {
		t.Skip("it takes Linux, chromium and some seconds")
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(program), chromedp.NoSandbox, chromedp.WSURLReadTimeout(patience))...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	return browser{t, ctx}
}

// sees waits until the page says all of some things. It then checks the page in
// both sizes and schemes; go test -artifacts keeps the screenshots.
func (b browser) sees(scene string, wants ...string) {
	b.Helper()
	for text := ""; slices.ContainsFunc(wants, func(want string) bool { return !strings.Contains(text, want) }); time.Sleep(100 * time.Millisecond) {
		now, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText"))
		if err != nil {
			b.Fatalf("%s: %v; wanted %q in:\n%s", scene, err, wants, text)
		}
		if text = now; unwanted.MatchString(text) {
			b.Fatalf("%s: the page says %q:\n%s", scene, unwanted.FindString(text), text)
		}
	}
	for scheme, width := range map[string]int64{"light": 1280, "dark": 360} {
		b.must(chromedp.Do(b.ctx, chromedp.EmulateViewport(width, 740)))
		_, err := chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{
			Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: scheme}},
		})
		b.must(err)
		fits, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool]("document.documentElement.scrollWidth <= innerWidth"))
		if b.must(err); !fits {
			b.Errorf("%s: the page is wider than %d pixels", scene, width)
		}
		picture, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		b.must(err)
		b.must(os.WriteFile(filepath.Join(b.ArtifactDir(), fmt.Sprintf("%s-%s.png", scene, scheme)), picture, 0o644))
	}
}

// inRed checks which of the headline and the replicas are marked as bad.
func (b browser) inRed(want ...string) {
	b.Helper()
	got, err := chromedp.Run(b.ctx, chromedp.Evaluate[[]string](`[...document.querySelectorAll("#verdict.bad h1, #replicas .bad b")].map(e => e.textContent)`))
	if b.must(err); !slices.Equal(got, want) {
		b.Errorf("%q are red, want %q", got, want)
	}
}

func TestPageFollowsAGroupThroughDoubtAndAReset(t *testing.T) {
	b := openBrowser(t)
	group, err := cluster.Start(cluster.Options{Replicas: 3, Parent: t.TempDir(), Logs: t.TempDir()})
	b.must(err)
	defer group.Close()
	ruin := func(seat int) (restart func()) {
		restart = group.Kill(seat)
		b.must(inject.Apply(group.Replica(seat), inject.Order{Fault: "destroy"}, io.Discard))
		return restart
	}
	c, err := client.New(client.Config{Endpoints: group.Endpoints(), Timeout: patience})
	b.must(err)
	defer c.Close()
	put, err := c.Put(b.ctx, "secret", []byte("secret"))
	b.must(err)

	b.must(chromedp.Do(b.ctx, chromedp.Navigate("http://"+group.Replica(0).Listen.HTTP)))
	reading, stop := context.WithCancel(b.ctx)
	go func() {
		for ; reading.Err() == nil; time.Sleep(20 * time.Millisecond) {
			c.Get(reading, "secret")
		}
	}()
	defer stop()
	b.sees("calm", "3 of 3 replicas are whole", "as seen from r1", "Index\n2", "half under", "elected leader", "127.0.0.1", "agrees", "1 key, 0 leases", filepath.Base(group.Dir()))
	stop()

	restart := group.Kill(2)
	b.sees("absent", "Serving, while r3 does not answer", "r3 · no answer")
	ruin(1)()
	b.sees("doubt", "In doubt: waiting for r3", "keelhaul go-on --dead r3 --dir DIR", "r2 · its mark is missing or damaged")
	b.inRed("In doubt: waiting for r3", "r3")
	restart()
	b.sees("healed", "3 of 3 replicas are whole", "admitted as a voter")

	second, third := ruin(1), ruin(2)
	second()
	third()
	b.sees("reset", "3 of 3 replicas are whole", fmt.Sprintf("It went on from index 2 of epoch %d. Writes confirmed after that may be lost.", put.Stamp.Epoch), "Acknowledge")
	b.inRed("Serving, but confirmed writes may have been lost")
	_, err = chromedp.Run(b.ctx, chromedp.Evaluate[bool](`document.querySelector("button").click(), true`))
	b.must(err)
	b.sees("acknowledged", "Serving\n\n3 of 3 replicas are whole")
	b.inRed()

	for _, restart := range []func(){group.Reboot(0), group.Reboot(1), group.Reboot(2)} {
		restart()
	}
	b.sees("blackout", "3 of 3 replicas are whole", "Epoch, from a roll call", "began with a roll call", "may have lost confirmed writes")
	group.Kill(0)
	b.sees("gone", "No answer from this replica")
}
