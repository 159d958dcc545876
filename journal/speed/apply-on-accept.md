# An entry is applied while it is stored, and undone if it does not commit

2027-01-08

**Problem.** A write took four hops: batch, entry, votes, confirmations. On substation links each is 5 ms, and the last needs a frame of its own from every replica to every other.

**How we knew.** We had [rejected this](apply-after-commit.md) on quick links, where a hop is nothing. A trial on slow links, with no undo, took a write's p50 from 49 ms to 38.

**Options.** The question is how to take an entry back. Only the last was built.

- Load the anchor and replay. That takes seconds at 2 GB, at a change of leader, when writes may stall for 0.3 s.
- Undo by inverse requests. Chunks would split and merge differently, so the root would not return.
- Keep each changed chunk. That copies 4 KiB for a write of 256 bytes. It would also allow reads of the sealed state, but [they need no copy](run-a-read-early.md).
- Keep only the bytes that each edit of a chunk replaced, and play the edits backwards.

**Choice.** The last (`merkle/undo.go`). Nothing in it is verified, since the root must come back, or the replica loads. A step of over 16 MiB is not kept, and costs a load if it is ever undone.
The node parks the state machine's reports until their entries commit, so the rest of the protocol is as it was. By itself that took a write's p50 from 30 ms to 22, or from 38 to 25 on a busy machine,
and a follower's frames from two a round to one ([the table](one-clock-for-the-group.md#each-step-by-itself)).

**Wrong guesses.** The plan was to sign a state once the mark covers its entry, or the entry is committed, and to have the receiver check the roster. Reading the proof against that found the first three
holes below. The receiver need check nothing: the signer checks itself against the entry's own roster, which is the same for all.

## What the early signature broke

1. **One corrupt commit point could complete a seal.** It used to be enough that one signer was healthy, since that signer had counted the votes. Now four healthy signers may only have stored the entry.
   So a replica signs its commit point when it has counted, and confirms on that ground only while the signature verifies.
2. **A precaution could lose an acknowledged write to one old disk.** The model had long shown that an entry can commit after a precaution has opened, and we had argued that it could not be sealed.
   It can now. So the candidate waits for the promise of every present voter, and the model demands that even late commits are kept. The run that was `limit-late-commit` is the mutant `hasty-precaution`.
   For a voter whose disk takes no writes a promise in memory has to do, or a blackout with one full disk would wait for ever. That left [a gap, since closed](../bugs/a-restart-forgot-the-promise-to-a-precaution.md).
3. **A seal on an undone state could release other results.** An entry that is applied again may meet a flipped bit. So an undo withdraws the replica's own confirmations.
4. **Reads would wait for an entry that cannot commit,** as when most disks stall. So entries are undone once the commit point has stood still for 0.3 s, which is longer than an election.

## Leases

The plan was that no tentative entry should reach a timer. But under load the state is tentative nearly all the time, and the timers read it at every tick. So they see it, and three rules keep that harmless.
A claim buys time only when it commits. Votes and claims wait in the state machine until the state from which they were made has committed. And an undo drops the timers of the renewals and cohorts that it takes back,
since others will get their numbers. A timer can start a hop sooner than before, but never before its client sent the renewal.

To drop all timers at an undo would have been shorter. But where a commit takes over 0.3 s every entry is undone once, and no lease would ever have ended.

## What it costs

An entry that orders a checkpoint is never tentative, so it and those behind it take the fourth hop. A reset from memory goes on from the committed state, which may lack the last sealed entry
on a replica that never heard the votes for it. The cost of recording the edits has not been measured by itself.
