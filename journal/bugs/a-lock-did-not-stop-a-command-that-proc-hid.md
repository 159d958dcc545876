# A lock did not stop a command that /proc hid

2027-01-07

**How it showed.** An independent tester of clients ran `keelhaul lock` through an outage longer than its TTL. The command made about 90 writes beside the next holder, in two settings: it was not dumpable and `/proc` had `hidepid=2`;
or both ran in a PID namespace with the outer `/proc`.

**Cause.** The guard found whom to signal only in `/proc`. With nobody there, it waited for the command to end.

**Fix.** The guard knows its own child, and counts it until it has ended. It ignores a `/proc` whose numbers are those of another namespace.

**Test.** `TestLockStopsACommandThatIsNotListed`, in `internal/cli`, where a path that lists nothing stands in for such a `/proc`.

**Later.** That left the steps that the command has started, which have [a page of their own](a-lock-did-not-stop-a-step-that-proc-hid.md).
