package client

import (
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

func (v *vigil) start(connection *connection) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.connection, v.since = connection, time.Now()
	if v.timer == nil {
		v.timer = time.AfterFunc(v.silence(), v.check)
	} else {
		v.timer.Reset(v.silence())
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
// blame, so the next gets the longest wait. Only that one does: the group may have been down instead,
// and a minority that stays silent must not cost that wait for each of its replicas.
func (v *vigil) silence() time.Duration {
	endpoints := len(v.client.config.Endpoints)
	every := endpoints/2 + 1
	if v.passed > endpoints*every {
		every = 11 // a prime above any group's size, or the turn could always fall on the same replicas
	}
	if v.passed > 0 && v.passed%every == 0 {
		return watchSilence << 2
	}
	return watchSilence << min(v.stalls, 2)
}

func (v *vigil) check() {
	if connection := v.overdue(time.Now()); connection != nil {
		v.client.broke(connection, errSilent)
	}
}

func (v *vigil) overdue(now time.Time) *connection {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.connection == nil {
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
