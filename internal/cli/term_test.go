package cli

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"
	"time"
)

type heldUntil struct {
	until time.Time
	lost  error
}

func (h heldUntil) Until() time.Time { return h.until }
func (h heldUntil) Err() error       { return h.lost }

func TestACommandsTermEndsWithNoticeBeforeItsLock(t *testing.T) {
	const notice = time.Minute
	for name, lock := range map[string]heldUntil{
		"not renewed": {until: time.Now().Add(notice)},
		"revoked":     {until: time.Now().Add(time.Hour), lost: errors.New("revoked")},
	} {
		var pipe bytes.Buffer
		var deadline time.Duration
		term := term{lock: lock, notice: notice}
		term.tell(&pipe, nil, nil)
		if err := binary.Read(&pipe, binary.BigEndian, &deadline); err != nil || !term.cut || deadline-sharedClock() > notice {
			t.Errorf("%s: the guard was given %v (%v), and cut is %v", name, deadline-sharedClock(), err, term.cut)
		}
	}
}
