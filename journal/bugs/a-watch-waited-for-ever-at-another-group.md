# A watch waited for ever at another group

2027-01-07

**How it showed.** An independent tester of watches suspected it. We replaced a group by a new one at the same addresses, and a minute later none of 24 watchers had printed a change or an error.

**Cause.** The client refuses a replica of any group but the first that it met, and tries the next. A call ends at its deadline and says why. A watch has none.

**Fix.** A watch ends with `ErrOtherGroup` once most endpoints have named another group since it began, and none has named its own in between. Fewer may be mistakes in the list.
With nine endpoints that took up to 11 s.

With TLS this holds only if the two sides accept each other's certificates. A replica that fails the handshake has proved nothing, so a watch waits for it as for one that is down.

**Test.** `TestAWatchEndsOnceMostEndpointsAreOfAnotherGroup`, in `client`. `TestKnownBugAWatchWaitsForEverAtAGroupOfAnotherAuthority` shows what is left.
