package listener

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// This file turns newcomers away from a port that is full.

// seat admits a connection whose client and protocol are known, or else tells it why not.
func (l *Listener) seat(s *socket, conn net.Conn, isGRPC bool) error {
	from := s.RemoteAddr()
	if l.sourceOf(from) == ownSource {
		s.address.Caller.SeatAnyway(from)
		return nil
	}
	var err error
	if isGRPC { // whose back-off grows to two minutes
		s.guest, err = s.address.Caller.SeatOrHost(from, onThisMachine(s.Conn))
	} else {
		err = s.address.Caller.Seat(from, onThisMachine(s.Conn))
	}
	if s.guest || err != nil {
		s.address.Caller.NoteNeglected()
	}
	if err == nil {
		return nil
	}
	// None of these writes matters enough to check: the connection is closed either way.
	_ = s.SetDeadline(time.Now().Add(lingering))
	if isGRPC {
		// No settings come first. gRPC would take those for success, and dial again without its pause.
		_ = http2.NewFramer(conn, nil).WriteGoAway(0, http2.ErrCodeRefusedStream, []byte("keelhaul: "+err.Error()))
	} else {
		body := fmt.Sprintf(`{"error":"unavailable","code":14,"message":%q}`+"\n", err.Error())
		digest := sha256.Sum256([]byte(body)) // without which Keelhaul's clients could not tell that a write has not run
		_, _ = fmt.Fprintf(conn, "HTTP/1.1 503 Service Unavailable\r\nContent-Type: application/json\r\nContent-Length: %d\r\n"+
			"Content-Digest: sha-256=:%s:\r\nRetry-After: 1\r\nConnection: close\r\n\r\n%s", len(body), base64.StdEncoding.EncodeToString(digest[:]), body)
	}
	l.turnAway(s)
	return err
}

// host sends a guest away when its visit is over, unless a seat has come free. Its calls get a moment to finish.
func (l *Listener) host(s *socket, goAway func()) {
	lasts := func(d time.Duration) bool {
		select {
		case <-s.open.Done():
			return false
		case <-time.After(d):
			return true
		}
	}
	if !lasts(access.Visit) || s.address.Caller.MayStay() {
		return
	}
	if l.config.Full != nil {
		l.config.Full()
	}
	if goAway(); lasts(lingering) {
		s.Close()
	}
}

// userCanceled is the alert for a handshake that ends through no fault of the protocol. TLS has none for a full server.
const userCanceled = "\x15\x03\x03\x00\x02\x02\x5a"

// refuseEarly spares the handshake of a newcomer that would be refused after it, to judge by its address.
func (l *Listener) refuseEarly(s *socket) error {
	source := access.SourceOf(s.RemoteAddr())
	if !l.controller.Full() || onThisMachine(s.Conn) || l.turns.reputeOf(source) == untried ||
		l.doorman.mayBeOperator(source) || l.doorman.mayBeGuest(l.controller.Guests()) {
		return nil
	}
	_ = s.SetDeadline(time.Now().Add(lingering))
	_, _ = io.WriteString(s.Conn, userCanceled) // it is closed either way
	l.turnAway(s)
	return access.ErrFull
}

// A doorman says which addresses that have been seen before are worth a handshake at a port that is full.
//
// Restored: whatever it has forgotten, an operator's attempt may pass as a sample, and is then remembered.
type doorman struct {
	mutex     sync.Mutex
	operators map[netip.Prefix]struct{}
	sampled   time.Time
	// booked is when the handshakes that were granted to guests will have been made up for.
	booked time.Time
}

// An operator may share an address with other clients, so one newcomer in each sampleInterval is heard anyway.
const sampleInterval = 50 * time.Millisecond

func (d *doorman) noteOperator(source netip.Prefix) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.operators == nil || len(d.operators) >= remembered {
		d.operators = map[netip.Prefix]struct{}{}
	}
	d.operators[source] = struct{}{}
}

func (d *doorman) mayBeOperator(source netip.Prefix) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if _, known := d.operators[source]; known {
		return true
	} else if time.Since(d.sampled).Abs() < sampleInterval {
		return false
	}
	d.sampled = time.Now()
	return true
}

// mayBeGuest lets as many shake hands during a visit as there is room for.
func (d *doorman) mayBeGuest(room int64) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	ahead := time.Until(d.booked)
	if ahead < 0 || ahead > access.Visit {
		ahead = 0
	}
	if ahead += access.Visit / time.Duration(room); ahead > access.Visit {
		return false
	}
	d.booked = time.Now().Add(ahead)
	return true
}

// lingering is how long a client has to read its refusal. To close a socket with bytes unread would reset it.
const lingering = time.Second

func (l *Listener) turnAway(s *socket) {
	if l.config.Full != nil {
		l.config.Full()
	}
	_ = s.SetDeadline(time.Now().Add(lingering))
	_ = s.CloseWrite()
	s.awaitHangUp()
}

// awaitHangUp drops what a refused client sends, until it leaves or the socket's deadline passes.
func (s *socket) awaitHangUp() { _, _ = io.CopyN(io.Discard, s.Conn, maxHandshakeBytes) }

func onThisMachine(conn net.Conn) bool {
	from, isTCP := conn.RemoteAddr().(*net.TCPAddr)
	to, _ := conn.LocalAddr().(*net.TCPAddr)
	return isTCP && to != nil && from.IP.Equal(to.IP)
}
