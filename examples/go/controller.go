// A field controller: go run . NAME DIRECTORY. docs/CONTROLLERS.md explains it.
package main

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/client"
)

type controller struct {
	kh              *client.Client
	name, directory string
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: controller NAME DIRECTORY")
	}
	config, err := client.ConfigFromEnvironment()
	if err != nil {
		log.Fatal(err)
	}
	config.OnEpoch = func(change *client.EpochChange) { fmt.Println("epoch", change.To.Epoch) }
	kh, err := client.New(config)
	if err != nil {
		log.Fatal(err)
	}
	c, ctx := controller{kh, os.Args[1], os.Args[2]}, context.Background()

	setpoint := kh.Follow(ctx, "setpoints/"+c.name, client.FollowOptions{
		File:     filepath.Join(c.directory, "setpoint"),
		OnChange: func(read client.Result) { fmt.Println("setpoint", cmp.Or(string(read.Value()), "none")) },
	})
	for {
		if known, _ := setpoint.LastKnown(); known.Found {
			fmt.Printf("the setpoint was %s at most %.0f s ago\n", known.Value, known.Age.Seconds())
		}
		fmt.Println("trouble:", c.work(ctx))
		time.Sleep(time.Second)
	}
}

func (c controller) work(ctx context.Context) error {
	online, err := c.kh.KeepLease(ctx, 10*time.Second)
	if err != nil {
		return err
	}
	defer func() { _ = online.Revoke(ctx) }() // If that fails, it runs out.
	if _, err := c.kh.Do(ctx, client.Put("online/"+c.name, nil).WithLease(online.ID())); err != nil {
		return err
	}
	for ; online.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if err := c.reportReadings(ctx); err != nil {
			return err
		}
		if err := c.operateSwitch(ctx); err != nil {
			return err
		}
	}
	return online.Err()
}

// reportReadings counts each line of the meter's log once. A line's number is its sequence, so the group knows where to go on.
func (c controller) reportReadings(ctx context.Context) error {
	text, err := os.ReadFile(filepath.Join(c.directory, "readings"))
	if err != nil {
		return err
	}
	lines := strings.Split(string(text), "\n") // The last may be half written.
	counted, err := c.kh.Do(ctx, client.InspectProducer(c.name))
	sequence := uint64(1)
	if len(counted.Producers) > 0 {
		sequence += counted.Producers[0].Sequence
	}
	for end := min(sequence+100, uint64(len(lines))); err == nil && sequence < end; sequence++ {
		var reading int64
		if reading, err = strconv.ParseInt(strings.TrimSpace(lines[sequence-1]), 10, 64); err == nil {
			_, err = c.kh.Do(ctx, client.Add("region/energy", reading).Once(c.name, sequence))
		}
	}
	return err
}

// operateSwitch takes a turn at the switch that all controllers share.
func (c controller) operateSwitch(ctx context.Context) error {
	lock, err := c.kh.Lock(ctx, "locks/switch", client.LockOptions{TTL: 3 * time.Second})
	if err != nil {
		return err
	}
	fenced, err := c.kh.Do(ctx, client.If(lock.Held()).Then(client.Put("region/switched-by", []byte(c.name))))
	now := seconds()
	if remaining := time.Until(lock.Until()).Seconds(); fenced.Succeeded && lock.Err() == nil && remaining > 0.2 {
		fmt.Printf("switching with token %d at %.6f, safe for %.3f s\n", lock.Token(), now, remaining)
		time.Sleep(100 * time.Millisecond)
		fmt.Printf("done with token %d at %.6f\n", lock.Token(), seconds())
	}
	return cmp.Or(err, lock.Unlock(ctx))
}

func seconds() float64 { return float64(time.Now().UnixMicro()) / 1e6 }
