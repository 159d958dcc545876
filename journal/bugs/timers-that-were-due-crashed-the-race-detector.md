# Timers that were already due crashed the race detector

2027-01-06

**How it showed.** A developer's run of `go test -race ./client` once ended with "ThreadSanitizer: CHECK failed". Later the benchmark's tests crashed
once in 20 runs on a starved processor.

**Cause.** In `testing/synctest`, Go 1.26 runs a timer that is already due on the goroutine that sets it or waits for it, under one race context for the
whole bubble. Two at once corrupt that context. Sixteen goroutines that loop on `time.After(0)` give such a message in every run, with none of our
code. With `time.AfterFunc(0, ...)`, or a timer's channel that is first read after its time, they get a segmentation fault. With timers that are still to come
they pass. The client's watches began with a sleep of zero, and gRPC's `bufconn` sets four such timers at every dial.

**Fix.** The sleeps of the client, of `access` and of the benchmark set no timer for zero (the last was missed at first, and crashed one starved run of 11), and a lease's timers are set at least a nanosecond ahead.
Tests connect through `internal/base/memnet`, which sets no timer that is due.

**Test.** `TestManyDialsAtOnceSetNoTimerThatIsDue`, under the race detector. The fault is in Go's runtime, and is not in a program that is built for use.
