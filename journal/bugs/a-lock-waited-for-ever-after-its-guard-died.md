# A lock waited for ever after its guard had died

2027-01-07

**How it showed.** As a cost of [an earlier fix](a-crash-of-the-guard-released-a-lock.md): `keelhaul lock ... > >(cat)` ran in a PID namespace with the outer `/proc`, and its guard died. It kept the lock until it was killed.
With an ordinary `/proc` it killed the `cat`, which is not the command's.

**Cause.** When it took over from its guard, it waited until it had no children. But the shell had left it the `cat`, which waited for it in turn.

**Fix.** It notes its children before it starts the guard, and later neither signals nor awaits those, or their descendants. It releases the lock once the kernel names no other child.
That list is exact, since nothing is reaped while it is read. Where there is no such list, it stops and awaits all its children, as before.

**Test.** The cases "guard killed" of `TestLockStopsAllItsStepsAndNothingElseWhateverProcShows`, in `internal/cli`.

**Cost.** None that we know of.

**Still open.** An orphan that an inherited child leaves passes to `keelhaul lock` as the command's orphans do, and cannot be told from them. So it is stopped with them, now under an outer `/proc` too:
`TestKnownBugALockWhoseGuardDiesStopsAnOrphanOfAnInheritedChild`. So is any orphan of a namespace in which `keelhaul lock` is the first process.
