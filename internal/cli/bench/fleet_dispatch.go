package bench

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"time"
)

// signalValue says when its dispatch fell due, so that a controller in any process can tell which it has heard.
func signalValue(key []byte, due time.Time) []byte {
	value := newValue(key, smallestValue)
	binary.LittleEndian.PutUint64(value[checksumBytes:], uint64(due.UnixNano()))
	return sealed(key, value)
}

// dispatchIn takes a value that has passed its checksum, or an absent one.
func dispatchIn(value []byte) (due time.Time) {
	if len(value) < smallestValue {
		return time.Time{}
	}
	return time.Unix(0, int64(binary.LittleEndian.Uint64(value[checksumBytes:])))
}

// dispatchDue counts from the start of the window. The warm-up's dispatches have negative numbers.
func dispatchDue(number int) time.Duration {
	return time.Duration(number)*dispatchEvery + dispatchOffset
}

// dispatch writes each dispatch once, in order, however long that takes. One that waits for another is late.
func (f *fleet) dispatch(ctx context.Context) {
	for number := -int(f.WarmUp / dispatchEvery); dispatchDue(number) < f.Duration; number++ {
		due := dispatchDue(number)
		if !sleep(ctx, due-f.tally.now()) {
			return
		}
		if !f.setSignal(ctx, signalValue(f.signal, f.tally.start.Add(due))) {
			return
		}
		f.census.Load().written(number, f.tally.now()-due)
	}
}

// setSignal repeats one compare-and-set, so that only one copy can take effect. It fails only if the context ends.
func (f *fleet) setSignal(ctx context.Context, value []byte) bool {
	for since := f.ledger.lastKnown(signalNumber); ; {
		attempt, cancel := context.WithTimeout(ctx, f.GiveUpAfter)
		got, err := f.swapKey(attempt, 0, signalNumber, f.signal, value, since)
		switch cancel(); {
		case errors.Is(err, errWrong):
			f.abort(err)
		case err != nil:
		case got.applied || bytes.Equal(got.value, value):
			return true
		default:
			since = got.modified
		}
		if !sleep(ctx, retryPause) {
			return false
		}
	}
}
