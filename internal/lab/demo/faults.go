package demo

import (
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"slices"

	"github.com/keelhaul/keelhaul/internal/lab/inject"
)

// An act is one fault, and the recovery from it.
type act struct {
	title  string
	strike func(leader int) (victims []int, err error)
	// mayReset is set if a majority is hit, which alone excuses a new epoch.
	mayReset bool
}

// seats returns one seat and then the others in random order. The dashboard's is
// last, so that it is spared when any is.
func (d *demo) seats(first int) []int {
	rest := append(rand.Perm(d.replicas-1), d.replicas-1)
	return append([]int{first}, slices.DeleteFunc(rest, func(seat int) bool { return seat == first })...)
}

func (d *demo) corrupt(order inject.Order, seats []int) (err error) {
	for _, seat := range seats {
		order.Seed = rand.Uint64()
		err = errors.Join(err, inject.Apply(d.group.Replica(seat), order, io.Discard))
	}
	return err
}

// cutPower reboots replicas, so that their memory cannot cure their disks.
func (d *demo) cutPower(seats []int) (restore func()) {
	var restarts []func()
	for _, seat := range seats {
		restarts = append(restarts, d.group.Reboot(seat))
	}
	return func() {
		for _, restart := range restarts {
			restart()
		}
	}
}

func (d *demo) corruptMinority(leader int) ([]int, error) {
	victims := d.seats(leader)[:d.replicas/2]
	d.say(plain, "  %s are killed, and reboot with every file full of random bytes.", names(victims, d.replicas))
	defer d.cutPower(victims)()
	return victims, d.corrupt(inject.Order{Fault: "destroy"}, victims)
}

func (d *demo) scrambleMemory(leader int) ([]int, error) {
	const places = 200
	d.say(plain, "  Random bytes land in %d places in each running replica, aimed at its data.", places)
	err := d.corrupt(inject.Order{Fault: "memory", In: inject.Chunks, Count: places, Bytes: 8}, d.seats(leader))
	if errors.Is(err, os.ErrPermission) {
		return nil, errNotAllowed
	}
	return d.seats(leader), err
}

var errNotAllowed = errors.New("this system does not let one process write to another's memory")

func (d *demo) corruptMajority(leader int) ([]int, error) {
	const places = 20
	all := d.seats(leader)
	destroyed, damaged := all[:d.replicas/2+1], all[d.replicas/2+1:]
	d.say(plain, "  All are killed. %s reboot with every file full of random bytes,\n  and %s with random bytes in %d places each.",
		names(destroyed, d.replicas), names(damaged, d.replicas), places)
	defer d.cutPower(all)()
	return all, errors.Join(d.corrupt(inject.Order{Fault: "destroy"}, destroyed),
		d.corrupt(inject.Order{Fault: "scribble", In: inject.Data, Count: places, Bytes: 8}, damaged))
}
