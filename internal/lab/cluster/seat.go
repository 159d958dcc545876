package cluster

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/internal/server/supervisor"
)

type seat struct {
	Replica
	number int
	log    *os.File
	disk   *disk // nil unless capped
	link   *link // likewise
	// arguments are set for a gateway, which has no configuration.
	arguments []string

	mutex sync.Mutex
	group int // of its processes; 0 while it is down
	kills int // not yet undone
	exits int
}

func (s *seat) note(text string) {
	fmt.Fprintln(s.log, time.Now().Format(time.StampMilli), "lab:", text)
}

// Write keeps the replica's output on a pipe, which a full disk does not stop.
func (s *seat) Write(p []byte) (int, error) { return s.log.Write(p) }

func (s *seat) prependSettings(lines string) error {
	text, err := os.ReadFile(s.path)
	if err != nil || lines == "" {
		return err
	}
	length := len(text)
	for line := range strings.Lines(lines) {
		key, _, _ := strings.Cut(line, "=")
		text = regexp.MustCompile(`(?m)^`+regexp.QuoteMeta(strings.TrimSpace(key))+` = .*\n`).ReplaceAll(text, nil)
	}
	// An edit that does not lengthen the file may count as damage.
	padding := strings.Repeat("\n", 1+max(length-len(text)-len(lines), 0))
	return os.WriteFile(s.path, append([]byte(lines+padding), text...), 0o644)
}

func (s *seat) each(do func(process)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.group != 0 {
		for _, p := range members(s.group) {
			do(p)
		}
	}
}

func (s *seat) processUsage() (usage Usage) {
	s.each(func(p process) { usage.Memory, usage.CPU = usage.Memory+p.resident, usage.CPU+p.cpu })
	return usage
}

func (g *Group) commandLine(s *seat) []string {
	if s.arguments != nil {
		return s.arguments
	}
	args := []string{g.options.Binary, "serve", "--config", s.path}
	if !g.noRunDir {
		args = append(args, "--run-dir", s.RunDir)
	}
	if wait := time.Duration(g.giveUpAfter.Load()); wait > 0 {
		args = append(args, "--give-up-after", wait.String())
	}
	if g.options.Command != nil {
		args = g.options.Command(s.number, s.Replica, args)
	}
	if s.disk != nil {
		args = s.disk.confine(args)
	}
	return args
}

func (g *Group) launch(s *seat) error {
	args := g.commandLine(s)
	serve := exec.Command(args[0], args[1:]...)
	serve.Stdout, serve.Stderr, serve.SysProcAttr = s, s, supervisor.EndsWithParent()
	serve.SysProcAttr.Setpgid = true
	s.note("start")
	if err := serve.Start(); err != nil {
		s.note(err.Error())
		return err
	}
	s.group = serve.Process.Pid
	go func() { _ = serve.Wait() }() // keep notices that it ended
	return nil
}

// keep stands in for the service manager: it starts a replica again if all its
// processes have ended by themselves.
func (g *Group) keep(ctx context.Context, s *seat) {
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		s.mutex.Lock()
		// The first process usually lives, which spares a search of all /proc.
		if s.kills == 0 && (s.group == 0 || syscall.Kill(s.group, 0) != nil && len(members(s.group)) == 0) {
			s.exits, s.group = s.exits+1, 0
			_ = g.launch(s) // logged, and tried again
		}
		s.mutex.Unlock()
	}
}

func (s *seat) signal(signal syscall.Signal) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.group != 0 {
		s.note(signal.String())
		_ = syscall.Kill(-s.group, signal) // they may have ended
	}
}
