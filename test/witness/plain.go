package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"
)

// The plain doors are the HTTP API and the libraries that speak it. They make one operation in a call,
// and show of a key only its value and the index of its last write.

// plainRequest is a call of the HTTP API.
type plainRequest struct {
	call     string
	Key      string      `json:"key,omitzero"`
	Prefix   string      `json:"prefix,omitzero"`
	Value    []byte      `json:"value_base64,omitzero"`
	Modified int64       `json:"modified,omitzero,string"`
	Delta    int64       `json:"delta,omitzero"`
	Producer string      `json:"producer,omitzero"`
	Sequence int64       `json:"sequence,omitzero,string"`
	After    *plainStamp `json:"after,omitzero"`
}

type plainStamp struct {
	Epoch int64 `json:"epoch,string"`
	Index int64 `json:"index,string"`
}

type plainEntry struct {
	Type, Key, Value string
	Bytes            []byte `json:"value_base64"`
	Modified         int64  `json:",string"`
}

// plainReply is a reply of the HTTP API, or a line of its watch.
type plainReply struct {
	plainStamp
	plainEntry
	First                        plainStamp
	Error, Request               string
	Found, Succeeded, More, Held bool
	Deleted, Token, N            int64 `json:",string"`
	Entries, Events              []plainEntry
}

// A refusal is an error after which no key has changed.
type refusal string

func (r refusal) Error() string { return string(r) }

func (e plainEntry) kv() KV {
	return KV{Key: e.Key, Value: abridge(append(e.Bytes, e.Value...)), Mod: e.Modified}
}

func (kv KV) plain() KV { return KV{Key: kv.Key, Value: kv.Value, Mod: kv.Mod} }

// plainResults returns what a plain door shows of a call's results.
func plainResults(c *Call, results []Result) (shown []Result) {
	for _, r := range results {
		plain := Result{Count: r.Count}
		for _, kv := range r.KVs {
			if c.Then[0].Do == "get" {
				plain.KVs = append(plain.KVs, kv.plain())
			}
		}
		shown = append(shown, plain)
	}
	return shown
}

// sameEvents reports whether a watch has delivered all that its door shows of a change.
func sameEvents(delivered, owed []Event, plain bool) bool {
	if !plain {
		return slices.Equal(delivered, owed)
	}
	// Python's client lists the deletions apart.
	return len(delivered) == len(owed) && !slices.ContainsFunc(owed, func(e Event) bool { return !slices.Contains(delivered, Event{New: e.New.plain()}) })
}

type plainCaller func(context.Context, plainRequest) (plainReply, error)

func (call plainCaller) send(ctx context.Context, c *Call) error {
	op := c.Then[0]
	request := plainRequest{call: op.Do, Key: op.Key, Value: op.whole}
	switch {
	case op.End != "":
		request = plainRequest{call: "list", Prefix: op.Key}
	case c.If != nil:
		request.call, request.Modified = "compare-and-set", c.If.At
	case op.Do == "add":
		request.Delta = 1
	}
	if c.Kind == "produce" {
		request.Producer, request.Sequence = op.Key, c.Arg
	}
	c.Plain = true
	reply, err := call(ctx, request)
	switch {
	case err != nil || reply.Error == unknown:
		return cmp.Or(err, errors.New(unknown))
	case reply.Error != "":
		return refusal(reply.Error)
	}
	c.Stamp, c.First, c.Failed = Stamp(reply.plainStamp), reply.First.Index, c.If != nil && !reply.Succeeded
	result := Result{Count: reply.Deleted, More: reply.More}
	if op.Do == "add" {
		result.Count, _ = strconv.ParseInt(reply.Value, 10, 64) // or else the judge finds it wrong
	}
	if reply.Found {
		reply.Entries = []plainEntry{reply.plainEntry}
	}
	for _, e := range reply.Entries {
		result.KVs = append(result.KVs, e.kv())
	}
	if !c.Failed {
		c.Results = []Result{result}
	}
	return nil
}

// deliverLines puts a watch's lines together, until one is missing or the watch cannot go on.
func deliverLines(next func() (plainReply, error), deliver func(Stamp, []Event)) (compacted int64) {
	for events := []Event(nil); ; {
		line, err := next()
		switch {
		case err == nil && (line.Type == "state" || line.Error == "compacted" || line.Error == "epoch"):
			return -1
		case err != nil || line.Error != "":
			return 0
		}
		for _, e := range line.Events {
			if e.Type == "delete" {
				e.Modified = line.Index
			}
			events = append(events, Event{New: e.kv()})
		}
		if !line.More {
			deliver(Stamp(line.plainStamp), events)
			events = nil
		}
	}
}

// httpDoor checks the digests and the lines' checksums, as docs/HTTP.md and api/DETAILS.md describe them.
func httpDoor(replica int, g *gateway) *door {
	digest := func(body []byte) (header, short string) {
		sum := sha256.Sum256(body)
		return "sha-256=:" + base64.StdEncoding.EncodeToString(sum[:]) + ":", hex.EncodeToString(sum[:8])
	}
	post := func(ctx context.Context, r plainRequest) (*http.Response, string, error) {
		body := must(json.Marshal(r))
		request := must(http.NewRequestWithContext(ctx, "POST", g.url+"/keelhaul/v1/"+r.call, bytes.NewReader(body)))
		header, short := digest(body)
		request.Header.Set("Content-Digest", header)
		response, err := g.web.Do(request)
		return response, short, err
	}
	damaged := errors.New("the reply is damaged")
	call := func(ctx context.Context, r plainRequest) (reply plainReply, err error) {
		response, sent, err := post(ctx, r)
		if err != nil {
			return reply, err
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		header, _ := digest(text)
		if header != response.Header.Get("Content-Digest") || json.Unmarshal(text, &reply) != nil || reply.Error == "" && reply.Request != sent {
			return reply, damaged
		}
		return reply, nil
	}
	watch := func(ctx context.Context, after Stamp, deliver func(Stamp, []Event)) int64 {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		const longestSilence = 3 * time.Second
		silence := time.AfterFunc(longestSilence, cancel)
		response, _, err := post(ctx, plainRequest{call: "watch", Prefix: watched, After: new(plainStamp(after))})
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		lines, count := bufio.NewReader(response.Body), int64(0)
		return deliverLines(func() (line plainReply, _ error) {
			silence.Reset(longestSilence)
			text, _ := lines.ReadBytes('\n')
			head, rest, _ := bytes.Cut(bytes.TrimSuffix(text, []byte("\n")), []byte(","))
			if count++; string(head) != fmt.Sprintf(`{"crc":"%08x"`, crc32.ChecksumIEEE(rest)) || json.Unmarshal(text, &line) != nil || line.N != count {
				return line, damaged
			}
			return line, nil
		}, deliver)
	}
	return &door{name: fmt.Sprint("http-r", replica), replica: replica, plain: true, send: plainCaller(call).send, watch: watch}
}
