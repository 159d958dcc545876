package listener

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

// rot flips a bit of "230" in one of the buffers of package http: "bufr", or "w".
func rot(w http.ResponseWriter, name string) {
	if wrapper, ok := w.(interface{ Unwrap() http.ResponseWriter }); ok {
		w = wrapper.Unwrap()
	}
	owner := reflect.ValueOf(w).Elem()
	if name == "bufr" {
		owner = owner.FieldByName("conn").Elem()
	}
	buffer := owner.FieldByName(name).Elem().FieldByName("buf").Bytes()
	flip(buffer[:bytes.Index(buffer, []byte("230"))+3])
}

// converse sends requests in pieces of some size, and returns the bodies of the replies.
func converse(t *testing.T, requests string, piece int) (replies []string) {
	conn := must(net.Dial("tcp", serve(t, Config{Backend: newBackend(t), HTTP: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/rot-request":
			rot(w, "bufr")
		case "/rot-reply":
			io.WriteString(w, `{"volts":230}`)
			rot(w, "w")
		case "/ignore":
			r.Body.Read(make([]byte, 1))
			http.NewResponseController(w).Flush()
		default:
			body, _ := io.ReadAll(r.Body)
			w.Write(body)
		}
	})})))
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(timeout))
	go func() {
		for data := range slices.Chunk([]byte(requests+"GET / HTTP/1.0\r\n\r\n"), piece) {
			conn.Write(data)
		}
	}()
	for reader := bufio.NewReader(conn); ; {
		response, err := http.ReadResponse(reader, nil)
		if err != nil {
			return replies
		}
		body, _ := io.ReadAll(response.Body)
		if response.Body.Close(); response.StatusCode != http.StatusContinue {
			replies = append(replies, string(body))
		}
	}
}

func sized(path, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
}

func chunked(path, body string, size int, extension, trailer string) string {
	request := fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n", path)
	for chunk := range slices.Chunk([]byte(body), size) {
		request = fmt.Appendf(request, "%X%s\r\n%s\r\n", len(chunk), extension, chunk)
	}
	return string(request) + "0\r\n" + trailer + "\r\n"
}

func TestAFlipInTheBuffersOfHTTPGoesNoFurther(t *testing.T) {
	const body = `{"volts":230}`
	for _, waiting := range []string{sized("/", body), chunked("/", body, 8, "", ""), sized("/230", "{}")} {
		if replies := converse(t, sized("/rot-request", "")+waiting, 4096); len(replies) != 1 {
			t.Errorf("%q gets %q", waiting, replies)
		}
	}
	if replies := converse(t, sized("/rot-reply", ""), 4096); len(replies) > 0 {
		t.Error("the client gets", replies)
	}
}

func TestNoFramingOfHTTPRaisesAFalseAlarm(t *testing.T) {
	for seed, piece := range []int{61, 1000, 4096, 1 << 20} {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		var requests, want []string
		for range 150 {
			body := "{" + strings.Repeat("\n{0\r\n", random.IntN(1<<random.IntN(16)))
			path, reply := "/", body
			if random.IntN(4) == 0 {
				path, reply = "/ignore", ""
			}
			chunk := 1 + random.IntN(1<<random.IntN(16))
			forms := []string{
				sized(path, body), sized(path, body) + "\r\n",
				strings.Replace(sized("http://a"+path+"?q=%20", body), "\r\n", "\nPragma: no-cache\nFolded: a\n b\n", 1),
				chunked(path, body, chunk, "", ""), chunked(path, body, chunk, ";x=y", "Sum: 1\r\n"),
			}
			requests, want = append(requests, forms[random.IntN(len(forms))]), append(want, reply)
		}
		requests = append(requests, "OPTIONS * HTTP/1.1\r\nHost: a\r\n\r\n", strings.Replace(sized("/", "{}"), "\r\n", "\r\nExpect: 100-continue\r\n", 1))
		if got := converse(t, strings.Join(requests, ""), piece); !slices.Equal(got, append(want, "", "{}", "")) {
			t.Errorf("in pieces of %d there are %d replies, the last before %.200q", piece, len(got), requests[min(len(got), len(requests)-1)])
		}
	}
}
