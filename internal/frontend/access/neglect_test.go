package access

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestAPortTurnsClientsAwayOnlyIfItNeglectsManyNamesAtOnce(t *testing.T) {
	for name, c := range map[string]struct {
		names int
		apart time.Duration
		want  bool
	}{
		"a wave":             {1000, time.Millisecond, true},
		"a few clients' own": {neglectedNames - 1, time.Millisecond, false},
		"one now and then":   {1000, 100 * time.Millisecond, false},
		"strangers":          {0, time.Millisecond, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctl := New(Config{})
			for i := range 1000 {
				v := enter(ctl, byte(i))
				if c.names > 0 {
					v.as(fmt.Sprint("rtu-", i%c.names))
				}
				v.NoteNeglected()
				time.Sleep(c.apart)
			}
			if ctl.TurnsAway() != c.want {
				t.Errorf("%s: it says %v", name, !c.want)
			}
			if time.Sleep(neglectSpan + time.Second); ctl.TurnsAway() {
				t.Errorf("%s: it says so for too long", name)
			}
		})
	}
}
