package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
)

// connectWithAStranger returns a client whose last endpoint is of another group.
func connectWithAStranger(t *testing.T, ours *nativetest.Group, group string) (*Client, *nativetest.Group) {
	theirs := nativetest.StartInMemory(1)
	t.Cleanup(theirs.Close)
	theirs.SetGroup(backend.Group{ID: theirs.Group().ID, Members: []backend.Member{{ClientURL: "http://stranger:1"}}})
	return connect(t, ours, func(config *Config) {
		config.Endpoints, config.Group = append(config.Endpoints, "stranger:1"), group
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if address == "stranger:1" {
				return theirs.Dial(ctx, theirs.Endpoints()[0])
			}
			return ours.Dial(ctx, address)
		}
	}), theirs
}

func TestANewClientJoinsTheGroupOfMostEndpointsThoughOneHangs(t *testing.T) {
	simulate(t, 3, func(t *testing.T, ours *nativetest.Group) {
		ours.Replicas[0].Set(faults{Paused: true})
		for range 8 { // The clients of a process begin at each endpoint in turn.
			c, theirs := connectWithAStranger(t, ours, "")
			began := time.Now()
			if do(t, c, Put("k", nil)); theirs.Submitted() > 0 || time.Since(began) > time.Second {
				t.Fatalf("after %v, the stranger has had %d requests", time.Since(began), theirs.Submitted())
			}
		}
		ours.Set(faults{})
	})
}

func TestAClientThatIsGivenItsGroupWaitsForItBesideAStranger(t *testing.T) {
	simulate(t, 3, func(t *testing.T, ours *nativetest.Group) {
		c, theirs := connectWithAStranger(t, ours, fmt.Sprintf("%016X\r\n", ours.Group().ID))
		ours.Set(faults{Paused: true})
		_, err := c.Put(t.Context(), "k", nil)
		ours.Set(faults{})
		if do(t, c, Put("k", nil)); !errors.Is(err, ErrUnavailable) || theirs.Submitted() > 0 {
			t.Fatalf("it got %v, and the stranger has had %d requests", err, theirs.Submitted())
		}
	})
}

func TestEndpointsThatDisagreeEndCallsAndWatches(t *testing.T) {
	simulate(t, 1, func(t *testing.T, ours *nativetest.Group) {
		c, theirs := connectWithAStranger(t, ours, "")
		_, err := c.Put(t.Context(), "k", nil)
		_, ended := follow(t.Context(), c, Key("k"), Stamp{1, 1})
		if end := await(t, ended); !errors.Is(err, ErrOtherGroup) || !errors.Is(end, ErrOtherGroup) || ours.Submitted()+theirs.Submitted() > 0 {
			t.Fatal(err, end)
		}
	})
}

func TestALateEndpointSettlesADisagreement(t *testing.T) {
	simulate(t, 1, func(t *testing.T, ours *nativetest.Group) {
		theirs := nativetest.StartInMemory(1)
		t.Cleanup(theirs.Close)
		for range 3 { // The clients of a process begin at each endpoint in turn.
			c := connect(t, ours, func(config *Config) {
				config.Endpoints = []string{"quick:1", "late:1", "stranger:1"}
				config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
					if address == "stranger:1" {
						return theirs.Dial(ctx, theirs.Endpoints()[0])
					} else if address == "late:1" && sleep(ctx, 2*time.Second) != nil {
						return nil, ctx.Err()
					}
					return ours.Dial(ctx, ours.Endpoints()[0])
				}
			})
			if do(t, c, Put("k", nil)); theirs.Submitted() > 0 {
				t.Fatal("it joined the stranger")
			}
		}
	})
}
