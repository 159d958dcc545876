# A replica catches up in only one way: it fetches records by hash

2027-01-04

**Problem.** A replica has to follow a leader, fill holes in its own log, fetch the best log before it leads, start from
an empty disk, and switch to another branch. Written separately these are five protocols, each with its own state that
can be corrupted. Truncation is the worst: cutting the log before moving the mark leaves holes that nobody can fill.

**How we knew.** The options were reasoned about, and only the chosen one was built. Its failures, below, were all found
by the simulator or by real groups, and none by thought.

**Options.** (1) An array of entries with truncation, pushed by the leader, plus a repair protocol. The leader keeps a
cursor for each follower, which is more state that can be wrong, and nothing is repaired while there is no leader. (2)
Pull forward from a common prefix. That streams well, but past a hole a peer cannot tell which branch is wanted. (3)
Name records by hash, never overwrite a record, let the mark name the head of the log, and fetch backwards from any
better head. That costs about 350 bytes an entry.

**Choice.** The third. It rests on one fact: a log that ranks higher than a replica's own has everything that was
committed with that replica's help. So a replica may take such a log from any peer, leader or not, and only its *vote*
depends on its promise.

**Wrong guesses.** We expected the bugs to be in elections and in the admission of voters, where the known traps are.
Few were. Most were where the log meets the checkpoint, which no model had covered.

## Consequences

Votes in an election and acknowledgements of entries turn out to be the same message, sent all the time. A candidate
needs no separate phase in which to fetch the best log. Each entry carries the roster, the base and the last batch
number of each seat, so the head describes its whole log. Those fields are the 350 bytes, and they replace the table of
duplicates with one comparison.

## What failed

- *Fetching holes one at a time.* A real follower that lost 14,000 records refilled them barely faster than the log
  grew, and took 59 s. Holes are now fetched in runs of 256, and a peer answers with whatever part of the run it has.
- *Fetching only down to the highest base of any better log.* A dead branch with a newer base hid the entries that a
  live branch needed (seed 2784 at the time). A replica now fetches down to the lowest base that any better log needs.
- *Believing the checkpointer's last report.* A checkpoint could be reported and then dropped, and the log then trimmed
  to it. That showed in a run with no fault but a power cut (seed 2202). A report now echoes the request that it
  answers.
- *Trimming to a base that an uncommitted entry names.* If that entry lost to another, nothing vouched for the anchor,
  and the self-check restarted the replica for ever: about one seed in 5,000, with no corruption at all. The first fix
  kept the losing branch as evidence (87f1be8), and still failed when two entries named one position. The anchor is now
  in the mark (033f1fb), which was also less code.
- *Keeping only the checkpoints that memory names.* After a start the replica moved to a newer checkpoint and released
  the old one, while the mark on disk still named the old one. A second crash then left a hole: one seed in 100,000.
- *Asking only the peer that claims to have a record.* If that peer could receive but not send, no other peer was ever
  asked.
- *Opening a ballot on a base that only dead replicas had.* Nobody could catch up, so nothing committed. A ballot's
  first entry now falls back to the leader's own anchor.
- *Ending the listening period after a start as soon as a leader is heard.* A replica whose disk had gone back in time
  heard only the leader that it had helped to depose, and the log forked: one seed in 48,000, and the only fork ever
  seen outside the mutants. The fix was to hear from every peer, or wait a second.

**Since then.** Fetching many runs at once filled slow links, both [in a
refill](../healing/one-log-fetch-at-a-time-in-a-refill.md) and [for batches that were only
late](resend-only-when-a-stream-has-stopped.md). In those cases a replica now has one fetch outstanding at a time. The
listening period was replaced by the rule that [a vote does not outlive a boot](a-vote-does-not-outlive-a-boot.md).
