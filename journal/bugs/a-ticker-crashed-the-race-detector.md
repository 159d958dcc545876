# A ticker crashed the race detector

2027-01-09

**How it showed.** CI refused a commit that had passed it before: the race build of `client` ended with a segmentation fault inside the detector.
An independent review of that run found the cause, and proposed the fix.

**Cause.** It is [the same fault of Go 1.26](timers-that-were-due-crashed-the-race-detector.md) as before: all timers of a `synctest` bubble share one
race context, and a goroutine that finds a timer due fires it itself. To set no timer that is due was not enough. A `select` on a ticker that something
else wakes at the instant of a tick finds the ticker due the next time round. A program of a few lines, with none of our code, crashed in 66 of 66 runs.

**Fix.** `./check race` builds with an overlay, from `tools/race-overlay`, under which such a timer takes its processor's context, as timers do outside a bubble.
The installed Go, the product and the tests are unchanged. The script fails if those lines of Go change.
Replacing the test backend's ticker by `time.AfterFunc` was tried first, and made a test of locks fail in 34 of 2,896 runs.

**Test.** The `race` step. The small program passed 7 of 7 runs with the overlay.

**Cost.** Go takes no overlay for a toolchain that lies in the module cache, so that step needs an installed Go 1.26.
