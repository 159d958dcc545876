# A reset compares a complete older state with a damaged newer one, and vouches only for what is sealed

2027-01-05

**Problem.** A reset chose badly in one way, and reported badly in another. It went on from any newer checkpoint of
which a blob survived, even if present replicas held a complete older state. And its record gave the last index of the
log that it kept, even if the end of that log had never been committed, and those indexes belonged to confirmed writes
that were lost.

**How we knew.** Both in the simulator, on three seeds of three. In `TestSalvagePrefersAWholeOlderStateToRuins` keys
that nobody had changed were dropped, though four present replicas held them. In
`TestRecordDoesNotHideALossBehindUncommittedEntries` the record said `previous_index` 5, and the write at index 3 was
gone.

**Options.** For the choice of state:

1. *Fill the gaps from the older state.* That makes a state that never existed, so it was not tried.
2. *Estimate.* The damaged checkpoint loses as much as it is smaller than the older state, and the older state loses the
   bytes logged since. In the test that gave 1,441 to 1,963 bytes against 2,284 to 3,012 (the log was 5,364 to 5,790,
   capped by what survived), and chose the damaged checkpoint.
3. *Compare the keys.* The older state holds 1,413 to 1,901 bytes where the damaged checkpoint has gaps, and differs
   from it in 0 to 66 elsewhere.

**Choice.** The third. The candidate's state machine reads the surviving chunks once, and only if it has a complete
state of the same epoch. The state that loses the comparison is [set
aside](../storage/keep-a-superseded-checkpoint-in-place.md). The record of a lossy epoch now gives the index of the
highest seal that is on the same history as its log.

**Wrong guesses.** The estimate was built first, and failed its own test. Most of a log rewrites a few hot keys, and
much of a checkpoint is history that a reset drops anyway, so neither size says what clients would lose.

## Limits

- The comparison ignores the log after the newer checkpoint, part of which could be replayed on the damaged checkpoint.
- `previous_index` is now a lower bound: writes just above it may have been kept. If no known seal can be placed on the
  log, the record says that anything may be lost.
