package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/lab/sim"
)

// seedLimit ends a seed in which a mutant spins. That does not count as a catch.
const seedLimit = 5 * time.Minute

// hunter builds mutants and runs seeds on them, a process for each seed.
type hunter struct {
	root, scratch string
	from, budget  uint64
	// all keeps on after the first catch, to measure how often there is one.
	all bool
	// cores has a token for each process that is running.
	cores chan struct{}
}

// catch is what came of one mutant.
type catch struct {
	// seed is the first that failed as expected, or zero, and failure is how.
	seed    uint64
	failure string
	// ran counts the seeds that were run, hits those that failed as expected,
	// and otherFailures has those that failed otherwise.
	ran, hits     int
	otherFailures []string
	err           error
}

func (h *hunter) hunt(m *mutant) catch {
	overlay, err := h.overlay(m)
	if err != nil {
		return catch{err: err}
	}
	if m.test != "" {
		return h.test(m, overlay)
	}
	program := filepath.Join(h.scratch, m.name, "mutant")
	if out, err := h.goTool("build", "-overlay", overlay, "-ldflags", "-s -w", "-o", program, "./internal/lab/sim/mutants"); err != nil {
		return catch{err: fmt.Errorf("it does not build: %s", out)}
	}
	if !m.blunt {
		if err := h.checkSubtle(m, program); err != nil {
			return catch{err: err}
		}
	}
	return h.search(m, program)
}

// checkSubtle refuses a mutant that fails without any fault, since catching that
// would show nothing.
func (h *hunter) checkSubtle(m *mutant, program string) error {
	h.cores <- struct{}{}
	defer func() { <-h.cores }()
	for seed, left := m.firstSeed+h.from, 3; left > 0; seed++ {
		if sim.ClassOf(seed, sim.SizeOf(seed)) != sim.Quiet {
			continue
		}
		if failure := runMutant(program, seed); failure != "" {
			return fmt.Errorf("seed %d has no faults, and fails: %s", seed, failure)
		}
		left--
	}
	return nil
}

// overlay writes the changed files aside, and returns the list that Go's tools take.
func (h *hunter) overlay(m *mutant) (string, error) {
	files, err := m.apply(h.root)
	directory, replace := filepath.Join(h.scratch, m.name), map[string]string{}
	err = errors.Join(err, os.Mkdir(directory, 0o700))
	for name, content := range files {
		replace[name] = filepath.Join(directory, fmt.Sprint(len(replace), ".go"))
		err = errors.Join(err, os.WriteFile(replace[name], []byte(content), 0o600))
	}
	list, _ := json.Marshal(map[string]any{"Replace": replace}) // strings always encode
	name := filepath.Join(directory, "overlay.json")
	return name, errors.Join(err, os.WriteFile(name, list, 0o600))
}

func (h *hunter) goTool(args ...string) (string, error) {
	h.cores <- struct{}{}
	defer func() { <-h.cores }()
	command := exec.Command("go", args...)
	command.Dir = h.root
	out, err := command.CombinedOutput()
	return string(out), err
}

func (h *hunter) test(m *mutant, overlay string) catch {
	run := []string{"test", "-run", m.expect.String(), "./" + m.test}
	if out, err := h.goTool(run...); err != nil {
		return catch{err: fmt.Errorf("the test fails without it: %s", out)}
	}
	out, _ := h.goTool(append(run, "-overlay", overlay)...)
	if !strings.HasPrefix(out, "--- FAIL: ") {
		return catch{err: fmt.Errorf("it survives the test: %s", out)}
	}
	return catch{failure: strings.Join(strings.Fields(out), " ")}
}

// search starts seeds in order and lets each finish, so that the first catch does
// not depend on the number of cores.
func (h *hunter) search(m *mutant, program string) (c catch) {
	var mu sync.Mutex
	var running sync.WaitGroup
	wanted := func() bool {
		mu.Lock()
		defer mu.Unlock()
		return h.all || c.seed == 0
	}
	for seed := m.firstSeed + h.from; seed < m.firstSeed+h.from+h.budget && wanted(); seed++ {
		if m.class != "" && sim.ClassOf(seed, sim.SizeOf(seed)) != m.class {
			continue
		}
		h.cores <- struct{}{}
		running.Go(func() {
			defer func() { <-h.cores }()
			failure := runMutant(program, seed)
			// This process has the code as it is, which must pass the same seed.
			hit := m.expect.MatchString(failure) && runSeed(seed) == ""
			mu.Lock()
			defer mu.Unlock()
			if c.ran++; hit {
				if c.hits++; c.seed == 0 || seed < c.seed {
					c.seed, c.failure = seed, failure
				}
			} else if failure != "" {
				c.otherFailures = append(c.otherFailures, fmt.Sprintf("seed %d: %s", seed, failure))
			}
		})
	}
	running.Wait()
	if c.seed == 0 {
		c.err = fmt.Errorf("it survives %d seeds", h.budget)
	}
	return c
}

// runSeed returns the first line of a seed's failure, if it has one.
func runSeed(seed uint64) string {
	result := sim.RunSeed(seed, sim.SizeOf(seed), nil)
	if result.Err == nil {
		return ""
	}
	return fmt.Sprintf("%s of %d: %s", result.Class, result.Replicas, result.Reason())
}

func runMutant(program string, seed uint64) string {
	ctx, cancel := context.WithTimeout(context.Background(), seedLimit)
	defer cancel()
	command := exec.CommandContext(ctx, program, "-seed", fmt.Sprint(seed))
	command.Env = append(os.Environ(), "GOMAXPROCS=1")
	out, err := command.Output()
	if err != nil {
		return err.Error()
	}
	return string(out)
}
