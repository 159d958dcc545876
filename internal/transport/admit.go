package transport

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"strings"
	"sync"

	"golang.org/x/time/rate"

	"github.com/keelhaul/keelhaul/internal/base/poll"
)

// A TLS handshake costs the server a key exchange and a signature before it learns who
// the client is. So a replica puts a token in its ClientHello: a nonce and its HMAC, in
// place of one more application protocol. Checking it takes a microsecond. Handshakes with
// a fresh token always go ahead. All others share a small allowance, and beyond that are
// refused before any public-key operation.
//
// A token grants priority and nothing else: only the certificate authenticates. A replica
// with a wrong or outdated key still connects through the allowance, so the key can be
// replaced without coordination, and damage to this state cannot split the group.
const (
	tokenPrefix               = "keelhaul-token/"
	nonceBytes, tokenMACBytes = 16, 16
	// maxUsedTokens bounds the memory of tokens, which travel in the clear and could be replayed.
	maxUsedTokens = 1 << 13

	// The burst admits every lane of every peer twice over.
	tokenlessPerSecond, tokenlessBurst = 20, 64
	// maxHandshakeBytes is several times what a replica sends.
	maxHandshakeBytes = 16 << 10
)

var errBusy = errors.New("too many handshakes without a token")

// newToken returns a token for one connection to a seat.
func newToken(key []byte, to int) string {
	nonce := make([]byte, nonceBytes)
	rand.Read(nonce)
	return tokenPrefix + hex.EncodeToString(nonce) + hex.EncodeToString(tokenMAC(key, to, nonce))
}

func tokenMAC(key []byte, to int, nonce []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(append(append([]byte(tokenPrefix), byte(to)), nonce...))
	return mac.Sum(nil)[:tokenMACBytes]
}

// admission decides which handshakes on the peer port are worth computing.
type admission struct {
	key       func() []byte
	seat      int
	tokenless *rate.Limiter

	mutex sync.Mutex
	used  map[[nonceBytes]byte]bool
}

func newAdmission(key func() []byte, seat int) *admission {
	return &admission{key: key, seat: seat, tokenless: rate.NewLimiter(tokenlessPerSecond, tokenlessBurst), used: map[[nonceBytes]byte]bool{}}
}

// redeem reports whether the last of a ClientHello's protocols is a valid token that has
// not been seen before.
func (a *admission) redeem(protocols []string) bool {
	if len(protocols) == 0 {
		return false
	}
	text, found := strings.CutPrefix(protocols[len(protocols)-1], tokenPrefix)
	token, err := hex.DecodeString(text)
	if !found || err != nil || len(token) < nonceBytes || !hmac.Equal(token[nonceBytes:], tokenMAC(a.key(), a.seat, token[:nonceBytes])) {
		return false
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	nonce := [nonceBytes]byte(token)
	if a.used[nonce] {
		return false
	}
	if len(a.used) >= maxUsedTokens {
		clear(a.used)
	}
	a.used[nonce] = true
	return true
}

// inbound is a connection that the peer port has accepted.
type inbound struct {
	*poll.Conn
	// protect exempts the connection from eviction by later arrivals.
	protect func() bool
	// handshakeBytes counts what has been read, until the client is authenticated.
	handshakeBytes int
	authenticated  bool
}

func (c *inbound) Read(buffer []byte) (int, error) {
	if c.authenticated {
		return c.Conn.Read(buffer)
	}
	if c.handshakeBytes >= maxHandshakeBytes {
		return 0, errors.New("the handshake is too long")
	}
	n, err := c.Conn.Read(buffer)
	c.handshakeBytes += n
	return n, err
}
