package main

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/server"
	"github.com/keelhaul/keelhaul/internal/server/supervisor"
)

func groupOfOne(t *testing.T) (string, *config.Config) {
	dir := t.TempDir()
	configs, err := config.Init(config.Plan{Dir: dir, Replicas: 1, BasePort: 2379}, server.Format)
	if err != nil {
		t.Fatal(err)
	}
	return dir, configs[0]
}

func TestABundleThatNobodyReadsSpendsNoMark(t *testing.T) {
	dir, _ := groupOfOne(t)
	bundle := func(to io.Writer) (string, error) {
		var warned strings.Builder
		root := rootCommand()
		root.SetArgs([]string{"bundle", "r1", "--dir", dir})
		root.SetOut(to)
		root.SetErr(&warned)
		err := root.Execute()
		return warned.String(), err
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	go func() {
		unix.Poll([]unix.PollFd{{Fd: int32(reader.Fd()), Events: unix.POLLIN}}, -1)
		reader.Close()
	}()
	if _, err := bundle(writer); err == nil {
		t.Error("it succeeded")
	}
	for _, first := range []bool{true, false} {
		var packed bytes.Buffer
		warned, err := bundle(&packed)
		if err != nil || bytes.Contains(packed.Bytes(), []byte("r1.mark\x00")) != first || strings.Contains(warned, "no mark") == first {
			t.Errorf("first is %v, and it ends with %v: %s", first, err, warned)
		}
	}
}

func TestKnownBugAReaderThatFailsAfterReadingSpendsTheMark(t *testing.T) {
	dir, c := groupOfOne(t)
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	go func() {
		io.Copy(io.Discard, reader) // and installs nothing
		reader.Close()
	}()
	root := rootCommand()
	root.SetArgs([]string{"bundle", "r1", "--dir", dir})
	root.SetOut(writer)
	if err := root.Execute(); err != nil {
		t.Fatal(err)
	}
	_, err = os.Stat(c.Mark)
	knownbug.Shows(t, knownbug.Only(t, err, "no such file"))
}

func TestUpSparesTheRunFileOfAReplicaThatRuns(t *testing.T) {
	dir, c := groupOfOne(t)
	os.MkdirAll(filepath.Dir(server.RunFile(c)), 0o700)
	if err := os.WriteFile(server.RunFile(c), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	defer os.Remove(server.RunFile(c))
	err := supervisor.Exclusively(t.Context(), c.DataDir, nil, func(context.Context) error {
		emptyRunDirectory(dir)
		_, err := os.Stat(server.RunFile(c))
		return err
	})
	if err != nil {
		t.Error(err)
	}
}
