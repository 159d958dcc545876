package goon

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// test/boots has the refusals that are easy to bring about on real replicas.
func TestRefusals(t *testing.T) {
	const r3 = 0b100
	doubt := func(impasse consensus.Impasse) answer {
		return answer{report: &Report{State: consensus.StateDoubt, Awaited: r3, Impasse: impasse}}
	}
	plain := doubt(consensus.Impasse{Heard: 0b011})
	for name, c := range map[string]struct {
		second answer
		up     protocol.Seats
		want   string
	}{
		"none":                    {plain, 0, "<nil>"},
		"it answered a while ago": {plain, r3, "r3 is up but still awaited"},
		"only a peer hears it":    {doubt(consensus.Impasse{Heard: 0b111}), 0, "r3 is up but still awaited"},
		"it is up without a disk": {doubt(consensus.Impasse{Heard: 0b011, Diskless: r3}), r3, "<nil>"},
		"the clocks disagree":     {doubt(consensus.Impasse{Heard: 0b011, ClocksDisputed: true}), 0, "set the clocks"},
		"one is out of reach":     {answer{err: http.ErrHandlerTimeout}, 0, "r2: " + http.ErrHandlerTimeout.Error()},
	} {
		if got := fmt.Sprint(survey{plain, c.second, {}}.refusal(r3, c.up)); !strings.Contains(got, c.want) {
			t.Errorf("%s: %s", name, got)
		}
	}
}

func FuzzHandlerObeysNothingUnsigned(f *testing.F) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		f.Fatal(err)
	}
	f.Add([]byte(`{"Dead":4,"Moment":{"Incarnation":0,"Beat":0},"Signature":"MAYCAQECAQE="}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		h := Handler{
			Authority: &key.PublicKey, Report: func() Report { return Report{State: consensus.StateDoubt} },
			Obey: func(protocol.Seats, protocol.Moment) { t.Error("it obeys") },
		}
		h.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, Path, bytes.NewReader(body)))
	})
}
