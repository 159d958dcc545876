// Package httpcall makes calls of the HTTP API for tests, with every checksum, and with no retry.
package httpcall

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"

	"github.com/keelhaul/keelhaul/internal/frontend/httpapi"
)

// Fields are a request's.
type Fields map[string]any

// An Entry is a key, as a get or an event shows it.
type Entry struct {
	Key, Value string
	Modified   int64 `json:",string"`
}

// A Reply has those fields of a reply, or of a watch's line, that tests look at.
type Reply struct {
	Entry
	Epoch                            uint64 `json:",string"`
	Index, Lease, Token, N           int64  `json:",string"`
	Succeeded, Duplicate, Held, More bool
	Type, Error, Message             string
	Events                           []Entry
}

// A Refusal is the code of an error after which no key has changed.
type Refusal string

func (r Refusal) Error() string { return string(r) }

func (r *Reply) err() error {
	switch r.Error {
	case "":
		return nil
	case "unknown":
		return errors.New(r.Message)
	}
	return fmt.Errorf("%w: %s", Refusal(r.Error), r.Message)
}

// A Replica is the connections to one client port.
type Replica struct {
	*http.Transport
	url string
}

// To uses plain text if secure is nil.
func To(endpoint string, secure *tls.Config) Replica {
	scheme := "https://"
	if secure == nil {
		scheme = "http://"
	}
	return Replica{&http.Transport{TLSClientConfig: secure.Clone()}, scheme + endpoint + httpapi.Path}
}

// Digest returns a body's Content-Digest.
func Digest(body []byte) string {
	sum := sha256.Sum256(body)
	return "sha-256=:" + base64.StdEncoding.EncodeToString(sum[:]) + ":"
}

func (r Replica) open(ctx context.Context, name string, fields Fields) (*http.Response, error) {
	body, unencodable := json.Marshal(fields)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, r.url+name, bytes.NewReader(body))
	if err = errors.Join(unencodable, err); err != nil {
		return nil, err
	}
	request.Header.Set("Content-Digest", Digest(body))
	return r.RoundTrip(request)
}

// Call makes any call but a watch.
func (r Replica) Call(ctx context.Context, name string, fields Fields) (Reply, error) {
	response, err := r.open(ctx, name, fields)
	if err != nil {
		return Reply{}, err
	}
	defer response.Body.Close()
	return read(response)
}

func read(response *http.Response) (reply Reply, _ error) {
	body, err := io.ReadAll(response.Body)
	if err != nil || response.Header.Get("Content-Digest") != Digest(body) || json.Unmarshal(body, &reply) != nil {
		return Reply{}, errors.Join(err, fmt.Errorf("a damaged reply: %.200q", body))
	}
	return reply, reply.err()
}

// Watch shows each line of a watch, and returns why that ended.
func (r Replica) Watch(ctx context.Context, fields Fields, show func(Reply)) error {
	response, err := r.open(ctx, "watch", fields)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		_, err := read(response)
		return errors.Join(errors.New(response.Status), err)
	}
	for n, lines := int64(1), bufio.NewReader(response.Body); ; n++ {
		text, err := lines.ReadBytes('\n')
		if err != nil {
			return err
		}
		var line Reply
		start, rest, _ := bytes.Cut(text[:len(text)-1], []byte(","))
		if string(start) != fmt.Sprintf(`{"crc":"%08x"`, crc32.ChecksumIEEE(rest)) || json.Unmarshal(text, &line) != nil || line.N != n {
			return fmt.Errorf("a damaged line: %.200q", text)
		}
		if err := line.err(); err != nil {
			return err
		}
		show(line)
	}
}
