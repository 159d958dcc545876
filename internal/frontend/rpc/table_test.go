package rpc

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/net/http2/hpack"

	"github.com/keelhaul/keelhaul/internal/frontend/listener/wiretest"
)

var someMethods = map[string]checked{once: {}, each: {1, -1}}

// stockBlocks are what clientv3 sends on a connection: the same headers, and a new timeout each time.
func stockBlocks(count int) (blocks [][]byte) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for i := range count {
		for field := range slices.Chunk(wiretest.Fields([]string{once, each, "/novel"}[i%3], "user-agent", "grpc-go/1.83.2", "te", "trailers",
			"grpc-timeout", fmt.Sprint(4_999_999-i, "u"), "client-api-version", "3.7"), 2) {
			encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
		}
		blocks = append(blocks, bytes.Clone(block.Bytes()))
		block.Reset()
	}
	return blocks
}

// agree checks that the table takes whatever package hpack takes, and finds the same meaning in it.
func agree(t *testing.T, blocks [][]byte) {
	ours, theirs := new(table), hpack.NewDecoder(4096, nil)
	for _, block := range blocks {
		block = block[:min(len(block), 2*MaxHeaderBytes)]
		got, err := ours.decode(block, someMethods, new(bytes.Buffer))
		fields, refused := theirs.DecodeFull(block)
		if refused != nil && err != errTableDamaged {
			return
		}
		var want headers
		for _, f := range fields {
			meaning, text := nameOf([]byte(f.Name)).with([]byte(f.Value), someMethods), ""
			if meaning.name == namePath && meaning.value == unfit {
				text = f.Value[:min(len(f.Value), maxUnknownBytes)]
			}
			want.note(meaning, text)
		}
		if err != nil || got != want {
			t.Fatalf("%q means %+v, not %+v: %v", block, want, got, err)
		}
	}
}

func TestTableFollowsAStockClientRoundAndRound(t *testing.T) { agree(t, stockBlocks(10*maxFields)) }

// The blocks are repeated, so that a few bytes can fill the table.
func FuzzTableAgreesWithHPACK(f *testing.F) {
	separator := []byte("|")
	f.Add(bytes.Join(stockBlocks(3), separator), uint8(40))
	f.Add([]byte("\x3f\xe1\x1f\x40\x01a\x01b|\xbe\x7e\x01c\x0f\x2f\x00|\x20\x10\x09hasleader\x04true"), uint8(2))
	f.Fuzz(func(t *testing.T, blocks []byte, times uint8) {
		agree(t, slices.Repeat(bytes.Split(blocks, separator), int(times)))
	})
}

// BenchmarkHeaders goes round 2,000 connections, as a replica does, so their tables are not in the cache.
func BenchmarkHeaders(b *testing.B) {
	blocks, scratch := stockBlocks(2000), new(bytes.Buffer)
	for name, open := range map[string]func() func([]byte){
		"table": func() func([]byte) {
			t := new(table)
			return func(block []byte) { t.decode(block, someMethods, scratch) }
		},
		"hpack": func() func([]byte) {
			d := hpack.NewDecoder(4096, func(hpack.HeaderField) {})
			return func(block []byte) { d.Write(block) }
		},
	} {
		b.Run(name, func(b *testing.B) {
			heap := func() float64 {
				var stats runtime.MemStats
				runtime.GC()
				runtime.ReadMemStats(&stats)
				return float64(stats.HeapAlloc)
			}
			conns, before := make([]func([]byte), 2000), heap()
			for i := 0; b.Loop(); i++ {
				if conn, round := i%len(conns), i/len(conns)%len(blocks); round == 0 {
					conns[conn] = open()
					conns[conn](blocks[0])
				} else {
					conns[conn](blocks[round])
				}
			}
			b.ReportMetric((heap()-before)/float64(len(conns)), "B/connection")
			runtime.KeepAlive(conns)
		})
	}
}
