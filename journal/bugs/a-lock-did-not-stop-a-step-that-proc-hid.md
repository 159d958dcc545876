# A lock did not stop a step that /proc hid

2027-01-07

**How it showed.** [An earlier fix](a-lock-did-not-stop-a-command-that-proc-hid.md) reached only the command itself. A step that it had started worked on beside the next holder, if it was not dumpable and `/proc` had `hidepid`,
or if both ran in a PID namespace with the outer `/proc`.

**Cause.** The guard found steps only by listing `/proc`, and gave up on one with another namespace's numbers.

**Fix.** It also reads the `children` of its own threads, which name even those that are hidden. A hidden step is found once its parent has ended, since the guard adopts it.
In an outer `/proc` it traces descent in that one's numbers, and translates only its own descendants, by `NSpid`. So it cannot take a process of a neighbouring namespace for one of them.
We did not signal the guard's process group: at a terminal that is also the caller's, and a step can leave it.

**Test.** `TestLockStopsAllItsStepsAndNothingElseWhateverProcShows`, in `internal/cli`, with real namespaces and a real `hidepid`.

**Cost.** A hidden step may get SIGKILL with no SIGTERM before it, and each such level dies 20 ms or more after the one above. The margin before another can take the lock is a twentieth of the TTL.

**Still open.** In both settings at once, the guard learns a hidden step's outer number and cannot translate it. A kernel without `CONFIG_PROC_CHILDREN` does not name it at all: `TestKnownBugAStepThatIsNotListedOutlivesALock`.
To ask `waitid` about every possible number would find such a child, but there can be four million. That has not been tried.
