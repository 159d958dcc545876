package goon

import (
	"bytes"
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

const (
	// askInterval is well within the lifetime of an order.
	askInterval = 200 * time.Millisecond
	// roundTime is how long the named seats have to answer, before any order is given.
	roundTime = 2 * time.Second
	// patience is how long a reason to refuse must last. Replicas that have just started or died take a moment to be noticed.
	patience = 5 * time.Second
)

// Replica is the way to one seat's client port.
type Replica struct {
	URL     string
	Client  *http.Client
	Standby bool
}

// Command is one run of `keelhaul go-on`. It keeps nothing, and nor do the replicas for long, so it can be stopped and run again.
type Command struct {
	Authority crypto.Signer
	Group     string
	// Replicas are the voters and the standbys in Dead, by their seats. Any other seat has no URL.
	Replicas []Replica
	Dead     protocol.Seats
	Out      io.Writer

	// approved is set while orders are to be given.
	approved atomic.Bool
	mutex    sync.Mutex
	latest   survey
	// up is the seats that have answered at any time. A replica that keeps crashing is not dead.
	up protocol.Seats
}

// Run returns nil once a majority serves.
func (c *Command) Run(ctx context.Context) error {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	c.latest = make(survey, len(c.Replicas))
	for seat := range protocol.Seat(len(c.Replicas)) {
		c.latest[seat].free = c.Replicas[seat].URL == "" || c.Replicas[seat].Standby
	}
	for seat := range (c.latest.members().Seats() | c.Dead).Each() {
		asking.Go(func() { c.follow(ctx, seat) })
	}

	began, ordered := time.Now(), false
	for content, ticks := began, time.Tick(askInterval); ; {
		select {
		case <-ctx.Done():
			return fmt.Errorf("the group does not serve yet: %w; see `keelhaul status`, and run this again", context.Cause(ctx))
		case <-ticks:
		}
		s, up := c.survey()
		if serving := s.in(consensus.StateServing); s.isMajority(serving) {
			c.tellSuccess(s, serving, ordered)
			return nil
		}
		refusal := s.refusal(c.Dead, up)
		switch {
		case errors.Is(refusal, errForbidden):
			return fmt.Errorf("refused: %w", s.silences(c.Dead))
		case refusal == nil:
			content = time.Now()
		case time.Since(content) > patience && ordered:
			return fmt.Errorf("the order was given, but the group does not serve: %w", refusal)
		case time.Since(content) > patience:
			return fmt.Errorf("refused, and nothing has changed: %w", refusal)
		}
		asked := time.Since(began) > roundTime || s.hasAsked(c.Dead)
		approved := refusal == nil && asked && s.isMajority(s.in(consensus.StateDoubt))
		if approved && !ordered {
			fmt.Fprintln(c.Out, s.risk(c.Dead))
			ordered = true
		}
		// The replicas leave doubt one by one, and the last may be needed too.
		c.approved.Store(ordered && refusal == nil)
	}
}

func (s survey) hasAsked(seats protocol.Seats) bool {
	for seat, a := range s {
		if seats.Has(protocol.Seat(seat)) && a.report == nil && a.err == nil {
			return false
		}
	}
	return true
}

func (c *Command) tellSuccess(s survey, serving protocol.Seats, ordered bool) {
	var epoch uint64
	for seat, a := range s {
		if serving.Has(protocol.Seat(seat)) {
			epoch = max(epoch, a.report.Epoch)
		}
	}
	if ordered {
		fmt.Fprintf(c.Out, "The group serves, in epoch %d. `keelhaul epochs` has its record.\n", epoch)
	} else {
		fmt.Fprintf(c.Out, "The group already serves, in epoch %d. Nothing has changed.\n", epoch)
	}
}

func (c *Command) survey() (s survey, up protocol.Seats) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return append(s, c.latest...), c.up
}

// follow keeps asking one replica, so that none waits for another, and answers each report with an order while that is approved.
func (c *Command) follow(ctx context.Context, seat protocol.Seat) {
	for ticks := time.Tick(askInterval); ; {
		report, err := c.ask(ctx, seat)
		if err == nil && report.State == consensus.StateDoubt && c.approved.Load() {
			if err = c.order(ctx, report); err != nil {
				report = nil
			}
		}
		c.mutex.Lock()
		c.latest[seat].report, c.latest[seat].err = report, err
		c.up |= c.latest.answering() & c.Dead
		c.mutex.Unlock()
		if errors.Is(err, errForbidden) {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

func (c *Command) ask(ctx context.Context, seat protocol.Seat) (*Report, error) {
	body, err := c.call(ctx, seat, http.MethodGet, nil)
	if err != nil {
		return nil, err
	}
	report := new(Report)
	if err := json.Unmarshal(body, report); err != nil {
		return nil, err
	}
	if report.Group != c.Group || report.Seat != seat {
		return nil, fmt.Errorf("its address is answered by %v of group %q, and this directory's group is %q", report.Seat, report.Group, c.Group)
	}
	return report, nil
}

var (
	errOutdated  = errors.New("the order came too late")
	errForbidden = errors.New("it does not take this directory's authority for its group's")
)

func (c *Command) order(ctx context.Context, report *Report) error {
	order, err := NewOrder(c.Authority, report, c.Dead)
	if err != nil {
		return err
	}
	body, _ := json.Marshal(order) // it has only numbers and bytes
	if _, err = c.call(ctx, report.Seat, http.MethodPost, body); errors.Is(err, errOutdated) {
		return nil
	}
	return err
}

func (c *Command) call(ctx context.Context, seat protocol.Seat, method string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, c.Replicas[seat].URL+Path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := c.Replicas[seat].Client.Do(request)
	if err != nil {
		return nil, errors.Unwrap(err) // without the URL
	}
	defer response.Body.Close()
	body, err = io.ReadAll(io.LimitReader(response.Body, maxBytes))
	switch {
	case response.StatusCode == http.StatusConflict:
		return nil, errOutdated
	case response.StatusCode == http.StatusForbidden:
		return nil, errForbidden
	case response.StatusCode >= http.StatusMultipleChoices:
		return nil, fmt.Errorf("it answers %d %q", response.StatusCode, bytes.TrimSpace(body))
	}
	return body, err
}
