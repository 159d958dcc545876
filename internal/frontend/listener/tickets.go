package listener

import (
	"crypto/ecdsa"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"slices"
)

// A ticket only stands for a client's certificates and its proof of their key. They are verified again, and given
// their rights again, whenever a session is resumed. See journal/clients/tickets-outlive-a-restart.md.

// lastingTicketKey makes the tickets of TLS 1.3 outlive the process. It is derived from the port's own key, for each
// handshake. So it is never stored, heals as that key does, ends when that is renewed, and is of no use at another port.
//
// TLS 1.2 keeps the random keys of package tls, since its tickets hold the secret of past traffic.
func lastingTicketKey(config *tls.Config, hello *tls.ClientHelloInfo) (_ [32]byte, found bool) {
	if config.GetCertificate == nil || !slices.Contains(hello.SupportedVersions, tls.VersionTLS13) {
		return [32]byte{}, false
	}
	own, err := config.GetCertificate(hello)
	if err != nil || own == nil {
		return [32]byte{}, false
	}
	if private, isOurs := own.PrivateKey.(*ecdsa.PrivateKey); isOurs {
		secret, err := private.Bytes()
		if key, hkdfErr := hkdf.Key(sha256.New, secret, nil, "keelhaul session tickets", 32); err == nil && hkdfErr == nil {
			return [32]byte(key), true
		}
	}
	return [32]byte{}, false
}

// maxTicketBytes leaves a client whose ticket is declined the room for a whole handshake.
const maxTicketBytes = maxHandshakeBytes / 8

// voidTicket resumes nothing. It takes the place of the one that a client has, which then shows its present certificate.
var voidTicket = []byte{0}

func (h *handshake) ticket(config *tls.Config, state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
	if h.verify(state) != nil {
		return voidTicket, nil
	} else if _, refusal := h.listener.controller.Revocations().IdentityOf(h.credential); refusal != nil {
		return voidTicket, nil
	}
	ticket, err := config.EncryptTicket(state, session)
	if len(ticket) > maxTicketBytes {
		return voidTicket, nil
	}
	return ticket, err
}
