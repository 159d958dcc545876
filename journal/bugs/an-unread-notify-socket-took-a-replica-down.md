# An unread notify socket took a replica down

2027-01-09

**How it showed.** An independent tester of outside interfaces set `NOTIFY_SOCKET`, and stopped reading after `READY=1`, as a container's runtime may. The replica ended, and stayed down.

**Cause.** The supervisor pinged the socket at every tick, unasked, with a call that blocks once the queue is full. The same thread sends the worker its heartbeats, so the worker took it for hung.

**Fix.** `supervisor/notify_linux.go` sends without waiting, and pings only a manager that has set `WATCHDOG_USEC`. `READY=1` is tried again until the socket takes it.

**Test.** `TestAManagerThatAsksForNothingAndStopsReadingHoldsNothingUp`.
