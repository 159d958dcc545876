// Package members carries `keelhaul member` to a group's client ports: [Handler] is a replica's end, and [Group] the
// command's. Package change has what the command does.
package members

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/lookup"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/manifest"
	"github.com/keelhaul/keelhaul/internal/config/manifest/change"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

const (
	// TellPath takes a manifest, or a proposal to be pledged to, and answers with a [change.Report].
	TellPath = "/keelhaul/authority/manifest"
	// RecordPath takes a proposal, and answers with a [change.Record].
	RecordPath = "/keelhaul/authority/next-manifest"
)

// call is the body of a POST to either path. It may be empty.
type call struct{ Text, Sealed, Version, Pledge []byte }

// A reply is that at TellPath. The next call may be sealed for its Recipient.
type reply struct {
	change.Report
	Recipient []byte
}

const (
	callTimeout = 2 * time.Second
	pause       = 100 * time.Millisecond
	// The operator is told of a wait that has lasted for patience.
	patience = time.Second
)

// Handler serves both paths for one replica. It obeys only what the authority has signed.
type Handler struct {
	Config  *config.Config
	Backend backend.Backend
	Report  func() change.Report
}

func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(callTimeout)) // any real connection can do that
	var c call
	var answer any
	switch {
	case r.Method != http.MethodPost || decode(r.Body, &c) != nil:
		http.Error(w, "this is for `keelhaul member`", http.StatusBadRequest)
		return
	case r.URL.Path == TellPath:
		h.Config.Adopt(c.Text)
		h.Config.Adopt(h.Config.Unseal(c.Sealed))
		report := h.Report()
		report.Pledge = h.Config.Pledge(c.Pledge)
		answer = reply{report, h.Config.Recipient()}
	case len(c.Text) > 0 && h.Config.Manifest().Proposed(c.Text, h.Config.AuthorityKey) == nil:
		http.Error(w, "the authority has not proposed that as the next manifest", http.StatusForbidden)
		return
	default:
		request := &pb.NextManifestRequest{Seen: c.Version, Replacement: c.Text}
		response, err := backend.Ask(r.Context(), h.Backend, &pb.Request{Op: &pb.Request_NextManifest{NextManifest: request}})
		if err == nil {
			err = response.Err()
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		answer = change.RecordIn(response)
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(answer) // fails only if the client has gone
}

func decode(body io.Reader, into any) error {
	return json.NewDecoder(io.LimitReader(body, 3*manifest.MaxBytes)).Decode(into)
}

// Group implements [change.Group] until its context ends.
type Group struct {
	*config.Authority
	Context context.Context
	Out     io.Writer

	// reason is what the change has been waiting for since a time, and told the last that was printed.
	reason, told string
	since        time.Time
	// silence is why the members did not answer, if none did.
	silence error
}

// Tell implements [change.Group].
func (g *Group) Tell(m *manifest.Manifest, to []manifest.Member) [protocol.MaxSeats]*change.Report {
	return g.tellEach(to, func(member manifest.Member) (*reply, error) {
		text := m.TextFor(member.Seat, member.Tenure)
		if bytes.Equal(text, m.Public()) || strings.HasPrefix(g.Group.URL(g.Group.AddressesOf(member).Client), "https:") {
			return g.tell(member, call{Text: text})
		}
		first, err := g.tell(member, call{})
		if err != nil || len(first.Recipient) == 0 { // An earlier program gets secrets only from its peers.
			return first, err
		}
		sealed, err := g.Seal(text, member, first.Recipient)
		if err != nil {
			return nil, err
		}
		return g.tell(member, call{Sealed: sealed})
	})
}

// Pledge implements [change.Group].
func (g *Group) Pledge(proposal []byte, to []manifest.Member) [protocol.MaxSeats]*change.Report {
	return g.tellEach(to, func(member manifest.Member) (*reply, error) { return g.tell(member, call{Pledge: proposal}) })
}

func (g *Group) tellEach(to []manifest.Member, tell func(manifest.Member) (*reply, error)) (reports [protocol.MaxSeats]*change.Report) {
	var telling sync.WaitGroup
	failures := make([]error, len(to))
	for i, member := range to {
		telling.Go(func() {
			if answer, err := tell(member); err != nil {
				failures[i] = fmt.Errorf("%v: %w", member.Seat, err)
			} else {
				reports[member.Seat] = &answer.Report
			}
		})
	}
	telling.Wait()
	if g.silence = nil; reports == [protocol.MaxSeats]*change.Report{} {
		g.silence = errors.Join(failures...)
	}
	return reports
}

func (g *Group) tell(to manifest.Member, c call) (*reply, error) {
	report := new(reply)
	if err := g.post(to, TellPath, c, report); err != nil {
		return nil, err
	}
	if report.Group != g.Group.SiteName() || report.Seat != to.Seat {
		return nil, fmt.Errorf("%v of group %s answers at its address", report.Seat, report.Group)
	}
	return report, nil
}

// Record implements [change.Group].
func (g *Group) Record(through manifest.Member, version, proposal []byte) (record change.Record, err error) {
	err = g.post(through, RecordPath, call{Text: proposal, Version: version}, &record)
	return record, err
}

func (g *Group) post(to manifest.Member, path string, c call, answer any) error {
	ctx, cancel := lookup.ThenTimeout(g.Context, callTimeout)
	defer cancel()
	body, _ := json.Marshal(c) // bytes cannot fail
	return g.Post(ctx, to, path, body, func(reply io.Reader) error { return decode(reply, answer) })
}

// Wait implements [change.Group].
func (g *Group) Wait(reason string) error {
	if reason != g.reason {
		g.reason, g.since = reason, time.Now()
	}
	if reason != g.told && time.Since(g.since) > patience {
		g.told = reason
		fmt.Fprintf(g.Out, "Waiting for %s.\n", reason)
		if g.silence != nil {
			fmt.Fprintln(g.Out, g.silence)
		}
	}
	select {
	case <-g.Context.Done():
		return fmt.Errorf("stopped waiting for %s; run this again to go on: %w", reason, context.Cause(g.Context))
	case <-time.After(pause):
		return nil
	}
}
