# The log is a set of records, and there is one way to catch up

**Problem.** A replica has to follow a leader, fill holes in its own log, fetch the best log before it leads, start
from an empty disk, and switch to another branch. Written one by one, these are five protocols, each with its own
state to corrupt. Truncation is the worst: cutting the log before moving the mark leaves holes that nobody can fill.

**Options** (reasoned, not built).

1. A slice of entries with truncation, pushed by the leader, plus a repair protocol. The leader keeps a cursor for each
   follower, which is more state that can be wrong, and nothing is repaired while there is no leader.
2. Pull forward from a common prefix. It streams well, but past a hole a peer cannot tell which branch is wanted.
3. Name records by hash, never overwrite one, and let the mark name a head. Fetch backwards from any better head.

**Choice.** The third. It rests on one fact: a log that ranks higher than mine has everything that was committed with
my help. So I may take it from anybody, leader or not, and only my *word* depends on my promise. Votes and
acknowledgements then turn out to be the same message, sent all the time, and a candidate needs no phase in which to
fetch the best log. Each entry carries the roster, the base and the last batch number of each seat, so a head speaks for
its whole log. That costs about 350 bytes an entry, and it replaces the table of duplicates with one comparison.

**What failed.** All of these were found by the simulator or by real groups, not by thought.

- *Fetching holes one at a time.* A real follower that lost 14,000 records refilled them barely faster than the log
  grew, and took 59 s. Holes are now fetched in runs of 256, and a peer answers with whatever it has of the run.
- *Fetching only down to the highest base above.* A dead branch with a newer base hid the entries that a live one
  needed (seed 2784 at the time). The floor is now the lowest that any better log needs.
- *Believing the keeper's last report.* A checkpoint could be reported, dropped, and then trimmed to. It showed in a
  run with no fault but a power cut (seed 2202). Reports now echo the order that they answer.
- *Trimming to a base that an uncommitted entry names.* If that entry lost, nothing vouched for the anchor and the audit
  restarted the replica for ever: about one seed in 5,000, with no corruption at all. The first cure kept the losing
  branch as a witness (87f1be8), and still failed when two entries named one position. The anchor is now in the mark
  (033f1fb), which was also less code.
- *Keeping only the checkpoints that memory names.* After a start the replica moved to a newer one and let the old go,
  while the mark on disk still named it. A second crash then left a hole: one seed in 100,000.
- *Asking only the peer that claims to have a record.* If it heard but could not send, nobody else was ever asked.
- *Opening a ballot on a base that only the dead had.* Nobody could catch up, so nothing committed. An opening entry
  now falls back to the leader's own anchor.
- *Ending the listening after a start as soon as a leader is heard.* A replica whose disk had gone back in time heard
  only the leader that it had helped to depose, and the log forked: one seed in 48,000, and the only fork ever seen
  outside the mutants. It now hears everybody, or waits a second.

**Wrong guess.** I expected the bugs to be in elections and admission, where the known traps are. Few were. Most were
where the log meets the checkpoint, which no model had covered.

**Since then.** Fetching many runs at once filled thin links, both [in a refill](63-refill-on-a-slow-link.md) and
[for batches that were only late](75-late-is-not-lost.md). There a replica now asks one question at a time.
