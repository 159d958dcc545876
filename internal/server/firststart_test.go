package server

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/config"
)

func TestATicketIsGoodOnceAndNotForLong(t *testing.T) {
	configs, err := config.Init(config.Plan{Dir: t.TempDir(), Replicas: 2, BasePort: 2379}, Found)
	if err != nil {
		t.Fatal(err)
	}
	if !spendTicket(configs[0]) || spendTicket(configs[0]) {
		t.Error("it is not good exactly once")
	}
	path, _ := ticketPath(configs[1])
	if !isGood(path, time.Now()) || isGood(path, time.Now().Add(ticketLife)) {
		t.Error("its age does not end it")
	}
	if err := os.Chtimes(path, time.Time{}, time.Now().Add(-ticketLife)); err != nil {
		t.Fatal(err)
	}
	if spendTicket(configs[1]) {
		t.Error("an old one is good")
	}
	if _, err := os.Stat(path); err == nil {
		t.Error("an old one stays")
	}
}

// epochsAroundARevert runs a new group of one twice from its first bytes. ticket is called before each run.
func epochsAroundARevert(t *testing.T, ticket func(run int, path string)) (epochs [2]uint64) {
	slow.Test(t)
	m := newGroup(t, 1)[0]
	path, err := ticketPath(m.Config)
	must(t, err)
	for run := range epochs {
		ticket(run, path)
		start(m)
		agree(t, m)
		put, err := m.native().Do(t.Context(), client.Put("k", nil))
		must(t, err)
		epochs[run] = put.Stamp.Epoch
		stop(m)
		must(t, errors.Join(os.RemoveAll(m.DataDir), os.Remove(m.Mark), os.Remove(RunFile(m.Config)), Format(m.Config)))
	}
	return epochs
}

func TestATicketThatComesBackWithAnImageOpensNoEpochAgain(t *testing.T) {
	var issued time.Time
	epochs := epochsAroundARevert(t, func(run int, path string) {
		if run == 0 {
			info, err := os.Stat(path)
			must(t, err)
			issued = info.ModTime()
		} else {
			must(t, errors.Join(os.WriteFile(path, nil, 0o600), os.Chtimes(path, issued, issued)))
		}
	})
	if epochs[0] != 1 || epochs[1] <= 1 {
		t.Errorf("the epochs are %d", epochs)
	}
}

// The first run is in a container, which has a /dev/shm of its own.
func TestKnownBugATicketThatAFirstStartCouldNotSpendOpensEpochOneLater(t *testing.T) {
	epochs := epochsAroundARevert(t, func(run int, path string) {
		if run == 0 {
			must(t, os.Remove(path))
		} else {
			must(t, os.WriteFile(path, nil, 0o600))
		}
	})
	var wrong error
	if epochs[1] <= epochs[0] {
		wrong = fmt.Errorf("the epochs are %d", epochs)
	}
	knownbug.Shows(t, wrong)
}
