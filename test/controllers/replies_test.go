//go:build controllers

package controllers

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// scripted plays a story against a replica that is only a script, for replies that a real one hardly ever gives.
// Each call gets its replies in turn, and then the last again. Go's client has such tests in its own package.
func scripted(t *testing.T, script map[string][]string, story func(*driver)) {
	scriptedWithin(t, patience, script, func(c *driver, _ func(string) int) { story(c) })
}

// scriptedWithin gives the client a timeout, and tells the story how often each call has been made.
func scriptedWithin(t *testing.T, timeout time.Duration, script map[string][]string, story func(_ *driver, asked func(call string) int)) {
	for _, language := range languages[1:] {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			var mutex sync.Mutex
			asked := map[string]int{}
			replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				mutex.Lock()
				defer mutex.Unlock()
				call, status, fields := path.Base(r.URL.Path), 0, ""
				fmt.Sscan(script[call][min(asked[call], len(script[call])-1)], &status, &fields)
				asked[call]++
				request, _ := io.ReadAll(r.Body)
				if sum := sha256.Sum256(request); !strings.Contains(fields, `"request"`) {
					fields += fmt.Sprintf(`,"request":"%x"`, sum[:8])
				}
				sum := sha256.Sum256([]byte("{" + fields + "}"))
				w.Header().Set("Content-Digest", "sha-256=:"+base64.StdEncoding.EncodeToString(sum[:])+":")
				w.WriteHeader(status)
				io.WriteString(w, "{"+fields+"}")
			}))
			t.Cleanup(replica.Close)
			s := &scene{T: t, group: new(group), language: language, network: &network{endpoints: []string{replica.URL}}}
			story(s.connect("client", timeout), func(call string) int {
				mutex.Lock()
				defer mutex.Unlock()
				return asked[call]
			})
		})
	}
}

func TestRepliesThatCannotBeTaken(t *testing.T) {
	t.Parallel()
	const entry = `"found":true,"key":"k","modified":"2","value":`
	scripted(t, map[string][]string{
		"get": {
			`200 "epoch":"2","index":"9",` + entry + `"first"`,
			`200 "epoch":"2","index":"8",` + entry + `"older"`,
			`200 "epoch":"1","index":"10",` + entry + `"older"`,
			`200 "request":"0000000000000000","epoch":"2","index":"9",` + entry + `"another"`,
			`200 "epoch":"2","index":"9",` + entry + `"no"JSON"`,
			`200 "epoch":"2","index":"9",` + entry + `"second"`,
		},
		"add":    {`503 "error":"busy"`, `503 "error":"unavailable"`, `504 "error":"unknown"`, `507 "error":"no_space"`},
		"delete": {`504 "error":"unknown"`, `507 "error":"no_space"`},
	}, func(c *driver) {
		c.want("get k", "first")
		c.want("get k", "second")
		c.want("add n 1", "unknown")
		c.want("add n 1", "refused no_space")
		c.want("delete k 1", "unknown") // The first copy may yet apply.
	})
}

// Three retries are to spare at first, and ten answers earn another. Any other waits for seconds.
func TestFewCallsAreRepeatedSoonInAnOverload(t *testing.T) {
	t.Parallel()
	const busy, found = `503 "error":"busy"`, `200 "epoch":"1","index":"9","found":true,"key":"k","modified":"2","value":`
	const underAWait = 1400 * time.Millisecond
	earning := append(slices.Repeat([]string{found + `"calm"`}, 10), busy, found+`"earned"`, busy, found+`"waited"`)
	scripted(t, map[string][]string{
		"get": slices.Concat(slices.Repeat([]string{busy, found + `"retried"`}, 3), []string{busy, found + `"waited"`}, earning, earning),
	}, func(c *driver) {
		timed := func(want string) time.Duration {
			began := time.Now()
			c.want("get k", want)
			return time.Since(began)
		}
		waits := func() {
			if took := timed("waited"); took < underAWait {
				t.Errorf("a call with no retry to spare was repeated after %v", took)
			}
		}
		earns := func() time.Duration {
			for range 10 {
				c.want("get k", "calm")
			}
			defer waits()
			return timed("earned")
		}
		// Each takes the quicker of two, since the machine may stall.
		c.want("get k", "retried")
		if took := min(timed("retried"), timed("retried")); took >= underAWait {
			t.Errorf("a spare retry took %v", took)
		}
		waits()
		if took := min(earns(), earns()); took >= underAWait {
			t.Errorf("an earned retry took %v", took)
		}
	})
}

func TestADamagedStatusDecidesNothing(t *testing.T) {
	t.Parallel()
	scripted(t, map[string][]string{
		"add": {`404 "error":"unknown"`, `403 "error":"unavailable"`, `600 "epoch":"1","index":"5","value":"7","duplicate":false`},
	}, func(c *driver) {
		c.want("add n 1", "unknown")
		c.want("add n 1", "7")
	})
}

func TestALaterEpochDoesNotCallALostWriteKept(t *testing.T) {
	t.Parallel()
	scripted(t, map[string][]string{
		"put": {`200 "epoch":"1","index":"5","duplicate":false`},
		// The second is the callback's.
		"get": {`200 "epoch":"2","index":"50","found":false`, `200 "epoch":"2","index":"50","found":false`, `200 "epoch":"3","index":"90","found":false`},
		"epochs": {
			`200 "epoch":"2","index":"50","epochs":[{"epoch":"2","index":"50","previous_epoch":"1","previous_index":"4"}]`,
			`200 "epoch":"3","index":"90","epochs":[{"epoch":"3","index":"90","previous_epoch":"2","previous_index":"50"}]`,
		},
	}, func(c *driver) {
		c.want("put k v", "ok")
		for range 2 {
			c.want("get k", "missing")
			c.hears("epoch lost")
		}
	})
}

func TestWhatAnEpochMayHaveLost(t *testing.T) {
	t.Parallel()
	const kept = `"previous_epoch":"1","previous_index":"5"`
	for record, verdict := range map[string]string{
		kept + `,"lost_keys":[{"start":"","end":"k"},{"start_base64":"awA=","end":""}]`: "kept",
		kept + `,"lost_keys":[{"start":"k","end_base64":"awA="}]`:                       "lost",
		kept + `,"lost_keys":[{"start":"a","end":""}]`:                                  "lost",
		`"previous_epoch":"1","previous_index":"4"`:                                     "lost",
		`"previous_epoch":"2","previous_index":"50"`:                                    "lost",
	} {
		scripted(t, map[string][]string{
			"put":    {`200 "epoch":"1","index":"5","duplicate":false`},
			"get":    {`200 "epoch":"3","index":"90","found":false`},
			"epochs": {`503 "error":"busy"`, `200 "epoch":"3","index":"90","epochs":[{"epoch":"3","index":"90",` + record + `}]`},
		}, func(c *driver) {
			c.want("put k v", "ok")
			c.want("get k", "missing")
			c.hears("epoch " + verdict)
		})
	}
}

// The head of each renewal's reply comes a byte at a time, and never ends.
func TestPythonReportsALostLeaseThoughARenewalOutlastsIt(t *testing.T) {
	t.Parallel()
	s := &scene{T: t, group: startGroup(t, 1, false), language: "python"}
	relay := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: s.Endpoints()[0]})
	link := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if path.Base(r.URL.Path) != "renew" {
			relay.ServeHTTP(w, r)
		} else if socket, _, err := http.NewResponseController(w).Hijack(); err == nil {
			defer socket.Close()
			for ; err == nil && t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
				_, err = io.WriteString(socket, "H")
			}
		}
	}))
	t.Cleanup(link.Close)
	s.network = &network{endpoints: []string{link.URL}}
	c := s.connect("client", patience)
	c.ask("lease 3")
	c.hears("lost")
}

// Each read ends at once, so only the follower's own pauses hold the next back. Those are at least 1, 2, 4 and 4 s.
func TestAFollowerWithAShortTimeoutBacksOff(t *testing.T) {
	t.Parallel()
	script := map[string][]string{"get": {`503 "error":"busy"`}, "watch": {`403 "error":"denied"`}}
	scriptedWithin(t, 100*time.Millisecond, script, func(c *driver, asked func(string) int) {
		began := time.Now()
		c.want("follow k file", "ok")
		time.Sleep(5 * time.Second)
		// There are three retries to spare, and each read may have a last try.
		if tries, took := asked("get"), time.Since(began); tries > 3+2*(3+int(took/(4*time.Second))) {
			c.t.Errorf("it made %d tries in %v", tries, took)
		}
	})
}

func TestAFollowerBacksOffWhenItsReadsAreRefused(t *testing.T) {
	t.Parallel()
	const busy, missing = `503 "error":"busy"`, `200 "epoch":"1","index":"9","found":false`
	scripted(t, map[string][]string{"get": append(slices.Repeat([]string{busy}, 6), missing), "watch": {`403 "error":"denied"`}}, func(c *driver) {
		began := time.Now()
		c.want("follow k file", "ok")
		c.hears("value missing")
		// The read has three retries to spare, which take under 4 s. The next three pauses are at least 1.5, 3 and 4 s.
		if took := time.Since(began); took < 7*time.Second {
			t.Errorf("seven tries took %v", took)
		}
	})
}
