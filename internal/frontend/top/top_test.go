package top

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

func put(key string) *backend.Request {
	return &backend.Request{Wrapped: pb.WrapRequest(&pb.Request{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: []byte(key)}}})}
}

func TestBusyNameIsFoundAmongVeryManyInBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd, busy = 100_000, 500
		var m Meter
		m.Count("early", put("early/"))
		time.AfterFunc(time.Millisecond, func() {
			for i := range crowd {
				if m.Count(fmt.Sprint(i), put(fmt.Sprint("feeder/", i, "/state"))); i >= crowd/2 && i%(crowd/2/busy) == 0 {
					m.Count("busy", put(fmt.Sprint("meter/", i)))
				}
			}
		})
		got, err := m.Measure(t.Context(), &pb.TopRequest{Millis: 1000, Depth: 2})
		if err != nil || got.Total.Writes != crowd+busy {
			t.Fatal(got.GetTotal(), err)
		}
		twice := Sum(got, nil, got)
		for name, list := range map[string][]*pb.Usage{"busy": twice.Clients, "meter/": twice.Prefixes} {
			if missed := busy - list[0].Requests/2; len(list) > maxNames || string(list[0].Name) != name || missed < 0 || missed > crowd/1000 {
				t.Errorf("%d names, and the first is %v", len(list), list[0])
			}
		}
	})
}

func TestMeasurementsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m Meter
		expect := func(millis uint32, want error) {
			if _, err := m.Measure(t.Context(), &pb.TopRequest{Millis: millis}); err != want {
				t.Errorf("%d ms: %v", millis, err)
			}
		}
		expect(60_001, ErrTooLong)
		for range m.running {
			go expect(1000, nil)
		}
		synctest.Wait()
		expect(1, errCrowded)
		time.Sleep(2 * time.Second)
		expect(1, nil)
	})
}

func TestPrefixOf(t *testing.T) {
	for key, want := range map[string]string{"": "", "flat": "flat", "a/7": "a/", "a/b/c/7": "a/b/", "/a/b/c": "/a/b/"} {
		if got := prefixOf([]byte(key), 2); string(got) != want {
			t.Errorf("%q: %q", key, got)
		}
	}
}

func BenchmarkCount(b *testing.B) {
	var m Meter
	for _, name := range []string{"unasked", "asked"} {
		b.Run(name, func(b *testing.B) {
			for request := put("setpoints/7"); b.Loop(); {
				m.Count("rtu-7", request)
			}
		})
		m.running[0].Store(&measurement{depth: 2, clients: tally{}, prefixes: tally{}})
	}
}
