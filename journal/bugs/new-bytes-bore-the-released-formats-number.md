# New bytes bore the released format's number

2027-01-09

**How it showed.** A review of the changes since `776f9d9`, before they shipped. Logs had packed batches, marks had last words, checkpoints had patches,
and heartbeats had a new encoding, all under format 3. The released program would have connected to the new one, and repaired its files as damage.
Backups had gained producers and audited prefixes under format 1, which the released program would have skipped.

**Cause.** The work began while format 3 was unreleased, so its golden files were written anew. Then an earlier commit shipped as format 3.

**Fix.** The disk and wire formats are 4, and the backup's is 2. Formats 2 and 3 open in place, and backups of format 1 are read.

A log of format 3 replays to the same state, because each new effect needs something that such a log cannot have: a packed batch, a label,
a producer, an audit trail or a manifest. The meta row grows only once one of those exists, and an epoch of ten digits is its own era.

**Test.** `test/upgrade` opens groups that `776f9d9` stored, and restores its backup. `TestTheEarlierProgramLeavesUpgradedFilesAlone` fails without the fix.

**Cost.** There is no rolling upgrade from format 3, and no way back but a backup by the earlier program.
