package lookup

import (
	"context"
	"errors"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestTimeCountsFromWhenTheAddressIsKnown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for wait, want := range map[time.Duration]time.Duration{0: time.Second, 5 * time.Second: 6 * time.Second, 2 * Longest: Longest} {
			began := time.Now()
			ctx, cancel := ThenTimeout(t.Context(), time.Second)
			select {
			case <-ctx.Done():
			case <-time.After(wait): // as a look-up would take
				dialer := net.Dialer{Control: func(_, _ string, _ syscall.RawConn) error { return errors.New("no packet is sent") }}
				_, _ = dialer.DialContext(ctx, "tcp", "127.0.0.1:1")
				<-ctx.Done()
			}
			if took := time.Since(began); took != want || !errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
				t.Errorf("with a look-up of %v it ends after %v: %v", wait, took, context.Cause(ctx))
			}
			cancel()
		}
	})
}
