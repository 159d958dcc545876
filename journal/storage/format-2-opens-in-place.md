# Format 2 opens in place, and nothing is converted

2027-01-08

**Problem.** Applying an entry changes in this release, and membership, storage and the rounds will each change what is stored or sent. Format 2 had
been stretched for 372 commits without a new number, so programs that replayed differently could connect. Three known issues came from that.
Users must keep their data and certificates, and a power cut in the middle of the upgrade must lose nothing.

**How we knew.** The three issues had expected failures. The only stored disk under test was a group of one in memory, with no keys, certificates,
revocations or earlier epoch.

**Options.**

| option | cost | verdict |
| --- | --- | --- |
| Backup and restore, as from format 1 | a new epoch, no history, and a new certificate for every client | not built |
| A rolling upgrade | each rule twice, and the three issues stay | not built |
| Convert the files at the first start | Entries are chained by hash and signed by majorities, so no replica can rewrite them alone. Converting only the frames rewrites the whole log, for nothing. | not built |
| Raise the numbers, and keep old bytes valid | about 25 lines | **chosen** |

**Choice.** Both formats are 3. Programs of different wire formats do not connect, so users stop all, swap the program and start all. Each frame already bore its
version under a keyed checksum, and a frame of version 2 or 3 is now valid. Old frames go as the log is trimmed. Checkpoints, keys and marks' signatures are untouched.
Every new field of an entry, a batch, a mark or a seal must cost no byte while it is zero, so that old hashes and signatures still verify.
[Another page](../protocol/one-membership-and-twelve-seats.md#how-later-changes-fit-format-3) says where each planned change goes.

**Wrong guesses.** That accepting both versions would be all. Two more rules were needed, and each has a test that fails without it.

- **The mark's slots keep their bytes.** A start rewrites every slot that differs from what the program would write. With a new version all four differ, and they are
  written before one sync. Without the rule, a power cut there left no mark, at seed 327 of `TestPowerCutsDuringAnUpgradeLoseNothing`.
- **New frames begin a new segment.** The earlier program looks for a later format in the mark, and in the first 64 KiB of each file of the log. Had the mark been lost, it would have taken
  frames further on for damage, and overwritten confirmed writes. The cost is the unused rest of one segment, at most 16 MiB, once.

We also meant to delete the mark's counters of waiting. But they are under the mark's signature, and are set exactly when a group is in doubt, which is a likely moment for an upgrade.
Such marks would have counted as lost. So nine bytes are still decoded, and cleared when the mark is next signed.

## The guard

`test/upgrade` has two directories that `ad3443f` really wrote, of 81 and 338 kB, with that program's answers to 178 questions each. Both groups use TLS. Their lives had a restore, a boot, a lossy
epoch, and rounds of every kind of write, refusal and revocation. The group of one replays all of that from the empty state. In the group of three, one replica's disk was full, so it is a checkpoint
behind, and replays the lossy epoch.

The test starts them with and without the run directory, kills them, and starts them again. It also starts each replica alone, which shows that no peer helps. We first counted the bytes of repair
instead, but a replica that starts a moment late fetches new entries, so that bound would have depended on the machine's load.

Two things are altered on unpacking: the ports, by an ordinary edit, and the boot's name in the run directory. The log's tables name their segments by the time of change, so unpacking voids them.
Package `wal` tests tables of format 2 instead.

`TestAPowerCutAtAnyStepOfTheFirstStartOnAnEarlierFormatLosesNothing` cuts the power at each write, sync, creation and removal of the first 2.5 s, in the log, the mark and the checkpoints in turn.
The real `ad3443f` said `outdated` on upgraded files and changed no byte, also with its mark or its log removed. That test needs the earlier program, so it is run by hand.

## What went

The tests and notes about running beside an earlier program, a fallback in an alert, and one in the view of a restore. The client still skips the keys that format 1 left in a lock's queue,
since a backup can carry them into any later group.
