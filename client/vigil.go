package client

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"
)

const (
	// A replica shows every second that it is alive, even when nothing changes.
	watchSilence = 3 * time.Second
	// largeMessageTime is how long a watch at first waits while a large message is arriving. That
	// may be another's, so it is bounded.
	largeMessageTime = 30 * time.Second
	maxStalls        = 6
)

// vigil breaks a connection on which a watch has waited too long. It runs only while the watch waits
// for the replica: a slow caller is not the replica's fault.
type vigil struct {
	client *Client
	// passive is for a watch that its program has not asked for. It leaves it to the calls to judge a replica.
	passive bool

	mutex      sync.Mutex
	timer      *time.Timer
	connection *connection // Nil unless it runs.
	since      time.Time
	// stalls counts the breaks, since the watch last got anywhere, on which bytes were arriving. Each
	// doubles the patience, so that no link is too slow for good.
	stalls int
	// passed counts the other breaks. Those replicas may be down, which says nothing about the link.
	passed int
}

func (v *vigil) start(connection *connection) { v.startAfter(0, connection) }

// startAfter allows for a silence that the client has asked for.
func (v *vigil) startAfter(hush time.Duration, connection *connection) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.connection, v.since = connection, time.Now().Add(hush)
	if v.timer == nil {
		v.timer = time.AfterFunc(hush+v.silence(), v.check)
	} else {
		v.timer.Reset(hush + v.silence())
	}
}

func (v *vigil) stop(gotAnywhere bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.timer.Stop()
	if v.connection = nil; gotAnywhere {
		v.stalls, v.passed = 0, 0
	}
}

// silence is how long to wait without a byte. After a majority of silent replicas the link may be to
// blame, so the next gets the longest wait.
func (v *vigil) silence() time.Duration {
	if v.passed >= v.majority() {
		return watchSilence << 2
	}
	return watchSilence << min(v.stalls, 2)
}

func (v *vigil) majority() int { return len(v.client.config.Endpoints)/2 + 1 }

// search has a call find a replica that answers, if even the longest wait was in vain. A call waits
// for several replicas at once, so it can be patient with each.
func (v *vigil) search(ctx context.Context) (found bool) {
	v.mutex.Lock()
	lost := v.passed > v.majority()
	if v.mutex.Unlock(); !lost {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, 3*deadAfter)
	defer cancel()
	if _, _, err := v.client.epochsAfter(ctx, math.MaxUint64); errors.Is(err, ErrUnavailable) {
		return false
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.passed = v.majority()
	return true
}

func (v *vigil) check() {
	if connection := v.overdue(time.Now()); connection != nil {
		v.client.broke(connection, errSilent)
	}
}

func (v *vigil) overdue(now time.Time) *connection {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.connection == nil || v.passive {
		return nil
	}
	patience := v.silence()
	if arrivals := &v.connection.arrivals; arrivals.underWay(now) {
		patience = largeMessageTime << v.stalls
	} else if arrivals.within(v.silence()) {
		patience = deadAfter << v.stalls
	}
	if now.Sub(v.since) < patience {
		v.timer.Reset(watchSilence / 6)
		return nil
	}
	if patience == v.silence() {
		v.passed++
	} else {
		v.stalls = min(v.stalls+1, maxStalls)
	}
	return v.connection
}
