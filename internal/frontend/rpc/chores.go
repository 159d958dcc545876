package rpc

import "runtime"

// A broadcast or a look visits every connection, which takes up to a third of a second. So each is done in
// slices, one in each of the loop's rounds, and requests and replies pass between them. See journal/speed/a-broadcast-goes-in-slices.md.
//
// Invariant: a call that has been woken is on a list.
// Restored: a look has every call take a step.
const sliceCalls = 256

// WakeLater is Wake for a step that thousands of calls may want at once. Others' replies go first.
func (c *Call) WakeLater() {
	if l := c.conn.loop; !c.woken.Swap(true) {
		l.mutex.Lock()
		l.patient = append(l.patient, c)
		first := len(l.patient) == 1
		if l.mutex.Unlock(); first {
			l.bell.Wake()
		}
	}
}

// serveChores reports whether more are left.
func (l *loop) serveChores() (more bool) {
	l.mutex.Lock()
	patient := takeSlice(&l.patient)
	more = len(l.patient) > 0
	l.mutex.Unlock()
	l.serve(patient)
	if more = l.lookOn() || more; more {
		runtime.Gosched() // on one processor, nothing else would carry a request or bring its reply
	}
	return more
}

func takeSlice[T any](list *[]T) []T {
	count := min(len(*list), sliceCalls)
	taken := (*list)[:count]
	if *list = (*list)[count:]; len(*list) == 0 {
		*list = nil
	}
	return taken
}
