package bench

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/etcdapi"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/nativeapi"
	"github.com/keelhaul/keelhaul/internal/port"
	"github.com/keelhaul/keelhaul/internal/watch"
)

// serveKeelhaul puts both real APIs in front of the real state machine.
func serveKeelhaul(t *testing.T) (address string, group *backendtest.Backend) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	group = backendtest.New(kv.Limits{})
	broker := watch.NewBroker(group)
	port := port.New(port.Config{Backend: group, APIs: []port.API{etcdapi.New(group, broker, nil), nativeapi.New(group, broker)}})
	go port.Serve(listener)
	t.Cleanup(func() { port.Close(); broker.Close(); group.Close() })
	return listener.Addr().String(), group
}

func TestBothAPIsOfKeelhaul(t *testing.T) {
	for _, api := range []string{"etcd", "keelhaul"} {
		t.Run(api+" in two regions", func(t *testing.T) {
			t.Parallel()
			north, _ := serveKeelhaul(t)
			south, _ := serveKeelhaul(t)
			r := mustMeasure(t, "--api "+api+" --mix writes --rate 500 --watches 8 --region north/="+north+" --region south/="+south)
			if r.All.Failed != 0 || r.NewEpoch || r.WatchEvents == 0 || r.WatchesBehind != 0 || r.Regions["south/"].All.Answered == 0 {
				t.Errorf("%v failed, %d events, %d watches behind", r.Failures, r.WatchEvents, r.WatchesBehind)
			}
		})
		t.Run(api+" through lost replies and a reset", func(t *testing.T) {
			t.Parallel()
			address, group := serveKeelhaul(t)
			begin := time.Unix(time.Now().Unix()+3, 0)
			go func() {
				time.Sleep(time.Until(begin) + 200*time.Millisecond)
				group.DropReplies(true)
				time.Sleep(200 * time.Millisecond)
				group.DropReplies(false)
				time.Sleep(200 * time.Millisecond)
				group.NewEpoch(true)
			}()
			r := mustMeasure(t, fmt.Sprintf("--api %s --rate 500 --watches 8 --duration 2s --start-at %d --endpoints %s", api, begin.Unix(), address))
			if !r.NewEpoch || r.WatchesBehind != 0 {
				t.Errorf("new epoch %v, %d watches behind", r.NewEpoch, r.WatchesBehind)
			}
		})
	}
}
