package rig

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// side is one thing to measure.
type side struct {
	Name string
	// Keelhaul is the server. For etcd it only makes the addresses and the certificates.
	Keelhaul string
	// Etcd is the script that runs a member, if the side is etcd.
	Etcd string
}

// buildSides copies each side's program to a directory, where no later build can change it.
func buildSides(ctx context.Context, names []string, dir string) (sides []side, err error) {
	for i, name := range names {
		s := side{Name: name, Keelhaul: filepath.Join(dir, fmt.Sprint("keelhaul-", i))}
		if err := s.build(ctx); err != nil {
			return nil, fmt.Errorf("--side %s: %w", name, err)
		}
		sides = append(sides, s)
	}
	return sides, nil
}

func (s *side) build(ctx context.Context) error {
	if info, err := os.Stat(s.Name); err == nil && info.Mode().IsRegular() {
		_, err := output(ctx, "", "cp", s.Name, s.Keelhaul)
		return err
	}
	root, err := output(ctx, "", "go", "list", "-m", "-f", "{{.Dir}}", "github.com/keelhaul/keelhaul")
	if err != nil {
		return fmt.Errorf("it is no program, and this is no checkout: %w", err)
	}
	switch s.Name {
	case "etcd":
		s.Etcd = filepath.Join(root, "bench", "etcd")
		if _, err := output(ctx, root, "bench/build"); err != nil {
			return err
		}
		fallthrough
	case ".":
		return compile(ctx, root, s.Keelhaul)
	}
	program, err := buildCommit(ctx, root, s.Name)
	if err == nil {
		_, err = output(ctx, "", "cp", program, s.Keelhaul)
	}
	return err
}

// buildCommit keeps what it builds in bin/commits.
func buildCommit(ctx context.Context, root, name string) (program string, _ error) {
	commit, err := output(ctx, root, "git", "rev-parse", "--verify", "--end-of-options", name+"^{commit}")
	if err != nil {
		return "", fmt.Errorf("it is neither a program nor a commit: %w", err)
	}
	program = filepath.Join(root, "bin", "commits", commit)
	if _, err := os.Stat(program); err == nil {
		return program, nil
	}
	source, err := os.MkdirTemp("", "keelhaul-source-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(source)
	if _, err := output(ctx, root, "sh", "-c", `git archive "$0" | tar -x -C "$1"`, commit, source); err != nil {
		return "", err
	}
	return program, compile(ctx, source, program)
}

func compile(ctx context.Context, source, program string) error {
	_, err := output(ctx, source, "go", "build", "-o", program, "./cmd/keelhaul")
	return err
}

func output(ctx context.Context, dir string, args ...string) (string, error) {
	var complaint strings.Builder
	command := exec.CommandContext(ctx, args[0], args[1:]...)
	command.Dir, command.Stderr = dir, &complaint
	text, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", args[0], err, strings.TrimSpace(complaint.String()))
	}
	return strings.TrimSpace(string(text)), nil
}
