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

// stampsAroundARevert runs a new group of one twice from its first bytes. ticket is called before each run.
func stampsAroundARevert(t *testing.T, ticket func(run int, path string), withKeys bool) (stamps [2]client.Stamp) {
	slow.Test(t)
	m := newGroup(t, 1)[0]
	path, err := ticketPath(m.Config)
	must(t, err)
	for run := range stamps {
		ticket(run, path)
		start(m)
		agree(t, m)
		put, err := m.native().Do(t.Context(), client.Put("k", nil))
		must(t, err)
		stamps[run] = put.Stamp
		if stop(m); withKeys {
			must(t, os.Remove(m.LandmarkFile()))
		}
		must(t, errors.Join(os.RemoveAll(m.DataDir), os.Remove(m.Mark), os.Remove(RunFile(m.Config)), Format(m.Config)))
	}
	return stamps
}

func TestATicketThatComesBackWithAnImageOpensNoEpochAgain(t *testing.T) {
	var issued time.Time
	stamps := stampsAroundARevert(t, func(run int, path string) {
		if run == 0 {
			info, err := os.Stat(path)
			must(t, err)
			issued = info.ModTime()
		} else {
			must(t, errors.Join(os.WriteFile(path, nil, 0o600), os.Chtimes(path, issued, issued)))
		}
	}, true)
	if stamps[0].Index != 2 || stamps[1].Epoch == stamps[0].Epoch || stamps[1].Index <= stamps[0].Index {
		t.Errorf("the stamps are %v", stamps)
	}
}

// The first run is in a container, which has a /dev/shm of its own.
func TestATicketThatAFirstStartCouldNotSpendOpensAHigherEpochLater(t *testing.T) {
	stamps := stampsAroundARevert(t, func(run int, path string) {
		if run == 0 {
			must(t, os.Remove(path))
		} else {
			must(t, os.WriteFile(path, nil, 0o600))
		}
	}, false)
	if stamps[1].Epoch <= stamps[0].Epoch || stamps[1].Index <= stamps[0].Index {
		t.Errorf("the stamps are %v", stamps)
	}
}

// A snapshot of the whole machine takes back the ticket and the landmark too. The same epoch has a chance of 1 in 10,000
// within one second, so the runs are a second apart.
func revertTheMachine(t *testing.T) [2]client.Stamp {
	return stampsAroundARevert(t, func(run int, path string) {
		time.Sleep(time.Duration(run) * time.Second)
		must(t, errors.Join(os.RemoveAll(path), os.WriteFile(path, nil, 0o600)))
	}, true)
}

func TestAMachineThatGoesBackWithItsTicketOpensAHigherEpoch(t *testing.T) {
	if stamps := revertTheMachine(t); stamps[1].Epoch <= stamps[0].Epoch {
		t.Errorf("the stamps are %v", stamps)
	}
}

func TestKnownBugRevisionsBeginAgainOnAMachineThatGoesBackWithItsTicket(t *testing.T) {
	var wrong error
	if stamps := revertTheMachine(t); stamps[1].Index <= stamps[0].Index {
		wrong = fmt.Errorf("the stamps are %v", stamps)
	}
	knownbug.Shows(t, wrong)
}
