package listener

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

func TestASlowClientCanSendItsRequestAndStillLearnWhyItIsRefused(t *testing.T) {
	authority, refused := newIssuer(), make(chan error, 1)
	config := authority.port(t, access.Config{Now: func() time.Time { return time.Now().AddDate(1, 0, 0) }})
	config.Refused = func(_ net.Addr, _ *x509.Certificate, why error) { refused <- why }
	conn := tls.Client(dialFrom(t, 2, serve(t, config)), authority.client("rtu", false))
	defer conn.Close()
	if err := conn.Handshake(); err != nil {
		t.Fatal(err)
	}
	<-refused
	for _, part := range []string{"POST /keelhaul/v1/put HTTP/1.1\r\n", "Host: r1\r\n", "\r\n"} {
		time.Sleep(50 * time.Millisecond)
		if _, err := conn.Write([]byte(part)); err != nil {
			t.Fatal("it was reset before it could read:", err)
		}
	}
	if _, err := conn.Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "certificate") {
		t.Fatal("it was told:", err)
	}
}
