package security

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestTheProcessesOfABenchEndWithIt(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 1, true)
	command := exec.CommandContext(t.Context(), *binary, strings.Fields("bench --mix fleet --processes 2 --size 100KB --controllers 4 --warm-up 0s --duration 1h")...)
	command.Args, command.SysProcAttr = append(command.Args, "--authority", g.Dir(), "--endpoints", g.Endpoints()[0]), &syscall.SysProcAttr{Setpgid: true}
	progress, err := command.StderrPipe()
	if err := errors.Join(err, command.Start()); err != nil {
		t.Fatal(err)
	}
	defer func() {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // there are none left if the test passes
		_ = command.Wait()                                      // it was killed
	}()
	for lines := bufio.NewScanner(progress); lines.Scan() && !strings.HasSuffix(lines.Text(), "measure"); {
	}
	var children []string
	lists, _ := filepath.Glob("/proc/[0-9]*/stat")
	for _, path := range lists {
		if stat, _ := os.ReadFile(path); strings.Contains(string(stat), fmt.Sprintf(" %d %[1]d ", command.Process.Pid)) && !strings.HasPrefix(string(stat), fmt.Sprint(command.Process.Pid, " ")) {
			children = append(children, filepath.Dir(path))
		}
	}
	if err := command.Process.Kill(); err != nil || len(children) != 2 {
		t.Fatalf("%v, with the children %v", err, children)
	}
	eventually(t, func(context.Context) error {
		for _, child := range children {
			if _, err := os.Readlink(child + "/exe"); err == nil {
				return fmt.Errorf("%s runs on", child)
			}
		}
		return nil
	})
}
