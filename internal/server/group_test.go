package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/goleak"
	"go.uber.org/zap"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	goleak.VerifyTestMain(m)
}

func newServer(c *config.Config) *server { return newServerOn(c, footing{Watch: watchVolumes(c)}) }

// patience only keeps a broken test from hanging. It says nothing about speed.
const patience = time.Minute

// member is one replica of a group that runs in this process.
type member struct {
	*config.Config
	t        *testing.T
	stop     func()
	progress atomic.Int64
}

// freeAddresses claims ports as other packages' groups do, so that none is taken while its
// replica is down.
func freeAddresses(t *testing.T, replicas int) (all []config.Addresses) {
	base, claim, err := cluster.ClaimPorts()
	must(t, err)
	t.Cleanup(func() { _ = claim.Close() })
	for seat := range replicas {
		at := func(offset int) string { return fmt.Sprint("127.0.0.1:", base+10*seat+offset) }
		all = append(all, config.Addresses{Client: at(0), Peer: at(1), HTTP: at(2)})
	}
	return all
}

// newGroup founds a group, and starts none of it.
func newGroup(t *testing.T, size int) (group []*member) {
	configs, err := config.Init(config.Plan{Dir: t.TempDir(), Replicas: size, BasePort: 2379}, Found)
	must(t, err)
	addresses := freeAddresses(t, size)
	for seat, c := range configs {
		c.RunDir = t.TempDir()
		c.Listen = addresses[seat]
		for _, other := range configs {
			other.Replicas[seat].Addresses = c.Listen
		}
		m := &member{Config: c, t: t, stop: func() {}}
		t.Cleanup(func() { m.stop() })
		group = append(group, m)
	}
	return group
}

func startGroup(t *testing.T, size int) []*member {
	group := newGroup(t, size)
	start(group...)
	agree(t, group...)
	return group
}

func start(members ...*member) {
	for _, m := range members {
		ctx, cancel := context.WithCancel(context.Background())
		done := make(chan struct{})
		go func() {
			defer close(done)
			if err := Run(ctx, m.Config, func(uint64) { m.progress.Add(1) }); err != nil {
				m.t.Errorf("%s: %v", m.Name, err)
			}
		}()
		m.stop = func() { cancel(); <-done }
	}
}

func stop(members ...*member) {
	for _, m := range members {
		m.stop()
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eventually tries until it works. A busy machine can make a sound replica refuse.
func eventually(t *testing.T, try func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for err := try(ctx); err != nil; err = try(ctx) {
		if ctx.Err() != nil {
			t.Fatal(err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

var web = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: patience}

// fetch returns a code of zero, and the error, if nobody answers.
func fetch(method, url string, body io.Reader) (code int, text string) {
	request, _ := http.NewRequest(method, url, body)
	response, err := web.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	data, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(data)
}

func (m *member) page(path string) (code int, text string) {
	return fetch(http.MethodGet, "http://"+m.Listen.HTTP+path, nil)
}

// agree waits until the members serve one state, and returns their statuses.
func agree(t *testing.T, members ...*member) []Status {
	t.Helper()
	all := make([]Status, len(members))
	eventually(t, func(context.Context) error {
		for i, m := range members {
			s := &all[i]
			*s = Status{}
			if _, text := m.page("/status"); json.Unmarshal([]byte(text), s) != nil {
				return errors.New(text)
			}
			if s.State != "serving" || s.Reason != "" || s.Leader != all[0].Leader || s.Position != all[0].Position || s.Digest != all[0].Digest {
				return fmt.Errorf("they do not agree: %+v", all[:i+1])
			}
		}
		return nil
	})
	return all
}

// etcd returns a stock client that knows of this member only.
func (m *member) etcd() *clientv3.Client {
	c, err := clientv3.New(clientv3.Config{Endpoints: []string{m.Listen.Client}, Logger: zap.NewNop()})
	must(m.t, err)
	m.t.Cleanup(func() { _ = c.Close() })
	return c
}

// native returns our client, likewise.
func (m *member) native() *client.Client {
	c, err := client.New(client.Config{Endpoints: []string{m.Listen.Client}, Timeout: patience})
	must(m.t, err)
	m.t.Cleanup(func() { _ = c.Close() })
	return c
}

func (m *member) put(key, value string) client.Stamp {
	m.t.Helper()
	result, err := m.native().Put(m.t.Context(), key, []byte(value))
	must(m.t, err)
	return result.Stamp
}

// reads tries again if it is refused, but never if it gets the wrong answer.
func (m *member) reads(key, value string, written client.Stamp) {
	m.t.Helper()
	var got *clientv3.GetResponse
	c := m.etcd()
	eventually(m.t, func(ctx context.Context) (err error) {
		got, err = c.Get(ctx, key)
		return err
	})
	if len(got.Kvs) != 1 || string(got.Kvs[0].Value) != value || uint64(got.Kvs[0].ModRevision) != written.Index ||
		got.Header.RaftTerm != written.Epoch || uint64(got.Header.Revision) < written.Index {
		m.t.Fatalf("%s gives %v for %s=%s, written at %v", m.Name, got, key, value, written)
	}
}
