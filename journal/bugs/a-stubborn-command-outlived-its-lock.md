# A command that ignored SIGTERM outlived its lock

2027-01-06

**How it showed.** Reading the [guard](a-locks-command-outlived-the-lock.md) showed that a command which ignores SIGTERM could work beside the next
holder's for almost 2 s. While `keelhaul lock` was paused, nothing stopped its command at all.

**Cause.** The 2 s between SIGTERM and SIGKILL began when the lock was given up for lost, a twentieth of its TTL before it can run out. Only
`keelhaul lock` knew when that was.

**Fix.** `keelhaul lock` keeps telling the guard how long the lock is sure to last, which the client now shows as `Lock.Until`. The guard kills at that
time, whatever has become of `keelhaul lock`. SIGTERM comes a tenth of the TTL before, or 2 s if that is less. A lease that somebody else revokes is
still noticed only at the next renewal.

**Test.** `TestLockKillsItsCommandInTimeThoughItIsPausedItself` and `TestACommandsTermEndsWithNoticeBeforeItsLock`, in `internal/cli`.

**Cost.** With the default TTL, a command is sure to outlast an outage of 5.2 s, where it was 6.2 s, and then has 1 s to stop, where it had 2 s.
