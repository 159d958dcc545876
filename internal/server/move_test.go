package server

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
)

// The steps are those of deploy/REFERENCE.md. Of three replicas, neither of the
// others could restart meanwhile without a stall.
func TestSeatMovesToAnEmptyMachineAtANewAddress(t *testing.T) {
	group := startGroup(t, 3)
	moved, address := group[2], freeAddresses(t, 1)[0]
	c, err := client.New(client.Config{Endpoints: []string{group[0].Listen.Client, group[1].Listen.Client, moved.Listen.Client, address.Client}, Timeout: patience})
	must(t, err)
	defer c.Close()
	loading, end := context.WithCancel(t.Context())
	var load sync.WaitGroup
	var added atomic.Int64
	load.Go(func() {
		for loading.Err() == nil {
			if _, err := c.Add(t.Context(), "n", 1); err != nil {
				t.Error(err)
			}
			added.Add(1)
		}
	})
	defer load.Wait()
	defer end()
	serves := func() {
		t.Helper()
		_, err := c.Put(t.Context(), "probe", nil)
		must(t, err)
	}
	stop(moved)
	serves()
	// The files still have the ports that init chose; see newGroup.
	edit := strings.NewReplacer("127.0.0.1:2399", address.Client, "127.0.0.1:2400", address.Peer, "127.0.0.1:2401", address.HTTP)
	for _, m := range group[:2] {
		text, err := os.ReadFile(m.DataDir + ".toml")
		must(t, err)
		must(t, os.WriteFile(m.DataDir+".toml", []byte(edit.Replace(string(text))+"\n"), 0o644))
	}
	edited := time.Now()
	moved.Listen = address
	must(t, moved.SetPaths(filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "mark")))
	start(moved)
	eventually(t, func(context.Context) error {
		serves()
		return moved.serving()
	})
	// The first replica alone may have let it in. Each has a second to take the edit up.
	time.Sleep(time.Until(edited.Add(2 * time.Second)))
	members, err := group[1].etcd().MemberList(t.Context())
	if err != nil || members.Members[moved.Seat].ClientURLs[0] != "http://"+address.Client {
		t.Fatal(members, err)
	}

	end()
	load.Wait()
	agree(t, group...)
	stop(group[0])
	if got, err := moved.native().Get(t.Context(), "n"); err != nil || string(got.Value()) != strconv.FormatInt(added.Load(), 10) || !timeline.IsFirst(got.Stamp.Epoch, got.Stamp.Index) {
		t.Fatal(got, err, "after", added.Load())
	}
}

func (m *member) serving() error {
	if _, text := m.page("/status"); !strings.Contains(text, `"state":"serving"`) {
		return errors.New(text)
	}
	return nil
}
