# A step of another user outlives a lock

2027-01-06

**How it showed.** An independent tester of the operator's tools asked what `keelhaul lock` does with a child that it may not signal. If the lock is lost, or `keelhaul lock` is killed, that child works on.

**Cause.** The system lets no ordinary process signal another user's, such as a command that sudo runs.

**Fix.** None without privileges. `keelhaul lock` does wait for such a step, and holds the lock meanwhile if it can. To forbid a change of user would break every command with sudo in it.
The help now says to put sudo before `keelhaul lock`.

**Test.** `TestKnownBugAStepOfAnotherUserOutlivesALock`, which needs root.
