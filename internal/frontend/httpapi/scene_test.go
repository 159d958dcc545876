package httpapi

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
	"github.com/keelhaul/keelhaul/internal/kv"
)

var errCutOff = errors.New("cut off")

// A scene is one connection to a group of one, in simulated time.
type scene struct {
	*testing.T
	*Service
	group      *backendtest.Backend
	connection *access.Address
}

func play(t *testing.T, plot func(*scene)) {
	synctest.Test(t, func(t *testing.T) {
		group := backendtest.New(kv.Limits{})
		defer group.Close()
		broker := watch.NewBroker(group)
		defer broker.Close()
		plot(&scene{t, New(group, broker), group, &access.Address{Caller: new(access.Caller)}})
	})
}

// A meddler stands between the service and its group.
type meddler struct {
	backend.Backend
	// onReply sees each reply before the service does.
	onReply func(backend.Reply)
	kinship backend.Kinship
}

func (m *meddler) Compare(_, _ []byte) backend.Kinship { return m.kinship }

func (m *meddler) Submit(request backend.Request, done func(backend.Reply, error)) {
	m.Backend.Submit(request, func(reply backend.Reply, err error) {
		if m.onReply != nil {
			m.onReply(reply)
		}
		done(reply, err)
	})
}

// serve reports whether the connection was broken off. Headers come in pairs.
func (s *scene) serve(ctx context.Context, w http.ResponseWriter, name string, body io.Reader, headers ...string) (aborted bool) {
	r := httptest.NewRequestWithContext(context.WithValue(ctx, http.LocalAddrContextKey, s.connection), http.MethodPost, Path+name, body)
	for ; len(headers) > 0; headers = headers[2:] {
		r.Header.Add(headers[0], headers[1])
	}
	defer func() {
		cause := recover()
		if aborted = cause == http.ErrAbortHandler; cause != nil && !aborted {
			panic(cause)
		}
	}()
	s.Before(nil).ServeHTTP(w, r)
	return false
}

func digestOf(text string) string {
	sum := sha256.Sum256([]byte(text))
	return "sha-256=:" + base64.StdEncoding.EncodeToString(sum[:]) + ":"
}

// An answer is a status and a body, or a line of a watch.
type answer struct {
	*testing.T
	text   string
	fields map[string]any
	header http.Header
}

func (s *scene) answer(prefix, text string) answer {
	s.Helper()
	a := answer{T: s.T, text: prefix + strings.TrimSpace(text)}
	if err := json.Unmarshal([]byte(text), &a.fields); err != nil {
		s.Fatalf("%.300q: %v", text, err)
	}
	return a
}

// has demands each part, in the answer's text.
func (a answer) has(parts ...string) answer {
	a.Helper()
	for _, part := range parts {
		if !strings.Contains(a.text, part) {
			a.Errorf("got %.400s, want %.200s", a.text, part)
		}
	}
	return a
}

// post checks that the reply is JSON, and has the right digest.
func (s *scene) post(name, body string, headers ...string) answer {
	s.Helper()
	w := httptest.NewRecorder()
	if s.serve(s.Context(), w, name, strings.NewReader(body), headers...) || w.Header().Get(digestHeader) != digestOf(w.Body.String()) {
		s.Fatalf("%s %.200s: the reply %.200q does not match its digest", name, body, w.Body)
	}
	a := s.answer(fmt.Sprint(w.Code, " "), w.Body.String())
	a.header = w.Header()
	return a
}

func (s *scene) postf(name, format string, arguments ...any) answer {
	s.Helper()
	return s.post(name, fmt.Sprintf(format, arguments...))
}

func (s *scene) lease(ttl int) any { return s.postf("lease/grant", `{"ttl":%d}`, ttl).fields["lease"] }

// A watcher is the client's end of a watch. The replica's writes wait until it reads.
type watcher struct {
	*httptest.ResponseRecorder
	scene *scene
	pipe  *io.PipeWriter
	lines *bufio.Reader
	count int
}

func (w *watcher) Write(line []byte) (int, error) { return w.pipe.Write(line) }

func (s *scene) watch(body string) *watcher {
	reader, writer := io.Pipe()
	w := &watcher{ResponseRecorder: httptest.NewRecorder(), scene: s, pipe: writer, lines: bufio.NewReader(reader)}
	context.AfterFunc(s.Context(), func() { reader.Close() })
	go func() {
		defer writer.Close()
		s.serve(s.Context(), w, "watch", strings.NewReader(body))
	}()
	synctest.Wait()
	return w
}

// next checks a line's checksum and number. At the end of the stream the text is empty.
func (w *watcher) next() answer {
	w.scene.Helper()
	line, err := w.lines.ReadString('\n')
	if err != nil {
		return answer{T: w.scene.T}
	}
	w.count++
	_, rest, _ := strings.Cut(strings.TrimSuffix(line, "\n"), ",")
	return w.scene.answer("", line).has(fmt.Sprintf(`{"crc":"%08x","n":"%d",`, crc32.ChecksumIEEE([]byte(rest)), w.count))
}

// news skips the lines that only show life.
func (w *watcher) news() answer {
	w.scene.Helper()
	for range 100 {
		if line := w.next(); line.fields["type"] != "heartbeat" && !strings.Contains(line.text, `"events":[]`) {
			return line
		}
	}
	return answer{T: w.scene.T, text: "only heartbeats"}
}
