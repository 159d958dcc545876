package server

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/keelhaul/keelhaul/internal/base/format"
)

func TestLaterFormatIsLeftAloneAndCorruptionInItsPlaceIsHealed(t *testing.T) {
	group := startGroup(t, 3)
	written, m := group[0].put("k", "v"), group[2]
	stop(m)
	mark, err := os.ReadFile(m.Mark)
	must(t, err)
	// As every program to come must begin a frame.
	mark[2] = format.Disk + 1
	binary.LittleEndian.PutUint64(mark[48:], xxh3.HashSeed(mark[:48], xxh3.Hash(m.Secret[:])+uint64(mark[2])<<56))
	must(t, os.WriteFile(m.Mark, mark, 0o600))

	start(m)
	before := m.progress.Load()
	eventually(t, func(context.Context) error {
		if code, text := m.page("/readyz"); code != http.StatusServiceUnavailable || !strings.Contains(text, "install the later") || m.progress.Load() < before+15 {
			return errors.New(text)
		}
		return nil
	})
	if now, _ := os.ReadFile(m.Mark); !bytes.Equal(now, mark) {
		t.Fatal("the mark was changed")
	}

	mark[2]++
	must(t, os.WriteFile(m.Mark, mark, 0o600))
	agree(t, group...)
	m.reads("k", "v", written)
}
