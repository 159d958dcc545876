# A malformed chunk counts as corrupt, and no copy of the configuration goes unchecked

2027-01-04

**Problem.** There were two kinds of state from which a replica never came back. First, a bit that flips while a chunk
is being changed goes into the chunk's hash. If that chunk reached the agreed checkpoint, every replica loaded it,
failed at the same entry and loaded it again, five times a second. Second, the log and the state machine worked from
copies of the configuration that nothing checked. With one wrong number in the log's copy, a replica said that it was
serving and acknowledged nothing.

**How we knew.** By reading the proof beside the code. The server hashes its own configuration each second, but the
simulator spared the copies because of their type.

**Options.** For the chunk: (1) a new alarm, after three failures at one position, and a new kind of salvage; or (2)
check each chunk's structure, which takes 152 ns for a chunk of 3 KB, where the hash takes 83: a tenth of a second for
2 GB. For the copies: (a) end the process when reloading or writing keeps failing; or (b) remove the unchecked state.
With (a), a disk that really fails would restart the process for ever, and rationed reads give no failure to count.

**Choice.** (2) and (b). The checkpoint store treats a malformed chunk as corrupt and never saves it, so the store's
scrub finds the chunk and a replay repairs it, with no reset. If the chunk is already on disk, no replica serves it, and
the ordinary reset announces its keys as lost.

**Wrong guesses.** We first reckoned on the new alarm and the new kind of salvage. Neither was needed.

## The malformed chunk

The scrub has to check the structure too. Otherwise only a replica that read the key would drop the chunk, and that
replica could never fetch it again.

With the check switched off until the chunk was in the base, 24 simulated groups of 1, 3 and 9 all came back. Groups
that were left running lost 2 to 4 of 36 keys in one announced reset, within 2.5 s. Groups that were restarted still had
the checkpoint before, and lost none, within 7.5 s.

A flip in the range of keys that a chunk names was still beyond repair, because no one chunk is then wrong by itself.

## The copies of the configuration

A few global variables were as bad as the copies, since no reload renews them. Three are now constants, and one is
cleared at each use. The state machine takes its limits afresh in each call. The log's limits are under its checksum,
where the simulator now scrambles them.

**Since then.** A checkpoint with a wrong range of keys [counts as lost](a-checkpoint-that-nobody-can-load-is-lost.md).
