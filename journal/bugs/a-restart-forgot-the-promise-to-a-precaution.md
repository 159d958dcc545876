# A restart forgot the promise to a precaution

2027-01-08

**How it showed.** As a gap in the proof of [applying on accept](../speed/apply-on-accept.md), before any release had it. A story then lost an acknowledged write on every seed, with five replicas and `old_disks` 1.

**Cause.** The leader and one more confirm a write. The leader is paused, and the other gets an old disk. A third, whose disk has stalled, promises the precaution's ballot in memory, and the epoch opens without the write.
The third restarts, hears only the leader, stores the entry, and completes its seal.

**Options.**

- Confirm nothing early in a ballot that the process did not see open. That was our plan, and it is unsound: the restarted voter's vote still completes a commit, and it may then confirm on that ground.
- After a start, acknowledge nothing until a majority of voters has been heard. Sound, but where the followers hear only the leader nothing would commit.
- Put the promise in the run directory. The goroutine that writes there is the one that hangs on the disk, so this needs a second path to a file.
- Always count a seat that cannot write as a holder of a hidden write. By default a blackout with one full disk would then wait for an operator.
- Count it so only while some seat is absent or starting. A late seal needs a process that heard the forgotten confirmation and is still in the old ballot, and if all seats have promised there is none.

**Fix.** The last (`consensus/lateseal.go`). The candidate also waits to see whether each promise reaches its disk, and a replica relays only the votes of its own ballot.
Under the default `old_disks` no decision changes, since any absence already means doubt.

**Test.** `TestPromiseThatARestartForgetsCostsNoWrite` in `internal/lab/sim`, the mutants `t8` and `t9`, and `forgetful-precaution` in the model. Three seats are too few to show it.
