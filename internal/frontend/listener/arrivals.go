package listener

import (
	"bufio"
	"bytes"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
)

// arrivals is a second copy of what an HTTP/1.1 connection has received, until a handler has been given it.
// A request can wait in the buffer of package http for as long as the call before it takes.
//
// Invariant: the copy begins with what the handler will get next, or with the framing before that.
// Restored: if they differ the connection is closed.
type arrivals struct {
	mutex sync.Mutex
	copy  bytes.Buffer
	// left is the rest of the body or its chunk, and then is what follows that.
	left int64
	then framing
	// unwanted is set once the handler will get no more of the body.
	unwanted bool
	// asked is set while the handler waits for the body.
	asked bool
}

type framing int

const (
	nextHead framing = iota
	nextChunk
	nextTrailer
)

const (
	// A handler gets maxBodyRead at a time. If as much gathers that it has not asked for, package http is throwing the body away.
	maxBodyRead = 16 << 10
	// keptCopyBytes is the largest copy that an idle connection keeps.
	keptCopyBytes = 512
)

func (a *arrivals) add(data []byte) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.copy.Write(data); a.unwanted || !a.asked && a.copy.Len() > maxBodyRead {
		a.dropBody()
	}
}

// begin reports whether a request's head is the one that arrived.
func (a *arrivals) begin(r *http.Request) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	source := bytes.NewReader(bytes.TrimLeft(a.copy.Bytes(), "\r\n"))
	reader := bufio.NewReaderSize(source, min(source.Len(), keptCopyBytes))
	again, err := http.ReadRequest(reader)
	a.copy.Next(a.copy.Len() - source.Len() - reader.Buffered())
	if a.left, a.then, a.unwanted = max(r.ContentLength, 0), nextHead, false; len(r.TransferEncoding) > 0 {
		a.then = nextChunk
	}
	return err == nil && again.Method == r.Method && again.URL.Path == r.URL.Path && again.URL.RawQuery == r.URL.RawQuery &&
		again.ContentLength == r.ContentLength && maps.EqualFunc(again.Header, r.Header, slices.Equal)
}

// ask returns how much of the body the handler may read now. The framing of tiny chunks can be twenty times as much.
func (a *arrivals) ask() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.asked = true
	return int(min(max(a.left, keptCopyBytes), maxBodyRead))
}

// take reports whether some bytes are the next of the body that arrived, and if it is said to end there, whether it does.
func (a *arrivals) take(got []byte, ends bool) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.asked = false; a.unwanted {
		return true
	}
	for len(got) > 0 {
		piece := a.next(len(got))
		if len(piece) == 0 || !bytes.HasPrefix(got, piece) {
			return false
		}
		got = got[len(piece):]
	}
	if a.next(0); a.left == 0 {
		a.shrink()
	}
	return !ends || a.left == 0 && a.then == nextHead
}

func (a *arrivals) end() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.dropBody()
}

func (a *arrivals) dropBody() {
	for a.unwanted = true; len(a.next(a.copy.Len())) > 0; {
	}
	a.shrink()
}

func (a *arrivals) shrink() {
	if a.copy.Cap() > 2*a.copy.Len()+keptCopyBytes {
		a.copy = *bytes.NewBuffer(bytes.Clone(a.copy.Bytes()))
	}
}

// next passes over framing, and removes up to so many bytes of the body.
func (a *arrivals) next(most int) []byte {
	for a.left == 0 && a.then != nextHead {
		line := a.copy.Next(bytes.IndexByte(a.copy.Bytes(), '\n') + 1)
		if len(line) == 0 {
			return nil
		}
		a.readLine(bytes.TrimSuffix(line[:len(line)-1], []byte("\r")))
	}
	piece := a.copy.Next(int(max(min(a.left, int64(most)), 0)))
	a.left -= int64(len(piece))
	return piece
}

// readLine need not judge the framing, since package http closes the connection if that is wrong.
func (a *arrivals) readLine(line []byte) {
	switch {
	case a.then == nextTrailer && len(line) == 0:
		a.then = nextHead
	case a.then == nextChunk && len(line) > 0:
		size, _, _ := bytes.Cut(line, []byte(";"))
		if a.left, _ = strconv.ParseInt(string(bytes.TrimSpace(size)), 16, 64); a.left == 0 {
			a.then = nextTrailer
		}
	}
}
