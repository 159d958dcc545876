# The log is a set of records, and the mark is kept apart from it in two pairs of slots

2027-01-04

**Problem.** A usual write-ahead log is a sequence, and recovery stops at the first bad checksum. Here one flipped bit
would then throw away everything after it, and a power cut would look the same as corruption.

**How we knew.** Not recorded.

**Options.** The *mark* is a small record of what a replica has promised and how far its log went, like Raft's hard
state. With it, a replica that has lost part of its log knows that it has. We weighed three layouts for its file:

| layout | synced writes for an append | what goes wrong |
| --- | --- | --- |
| two slots, both written in turn | 3 | nothing, but every client write waits for a third sync |
| two slots, alternating | 2 | lose the newer slot and the older one looks current |
| two *pairs*, alternating (chosen) | 2 | needs a rule for a pair that is unreadable (below) |

**Choice.** Two alternating pairs, so the mark never goes back unnoticed. In the log, records are named by hash and
never overwritten, and each frame can be verified alone. After damage the reader searches for the next frame. A test
flips a bit in every byte of a small log in turn, and no flip costs more than one record.

**Wrong guesses.** We expected `O_DIRECT|O_DSYNC` to beat `fdatasync`. It gained nothing that we could measure.

## The log

The consensus node picks its chain among the records. Searching for frames invites imitation, since a client can store
bytes that look like a frame. So the checksum of a frame's header is keyed by the group's secret and by the frame's
offset in its file.

Segments are filled with zeros once and then reused. File names say nothing of age, because files get swapped. Order
comes from a generation number in each frame, compared on a circle: the newest generation is the one before the widest
gap, so there is room to count on from any value. A forged generation almost exactly opposite the real ones can make the
wrong copy of the mark look newest, until that segment is reused. The mark's own file does not depend on generations.

## When a whole pair is unreadable

One bad sector never takes a whole pair. If a whole pair is unreadable, the mark's file cannot tell a torn write from
the loss of the newest mark. The log can, because its copy of the mark was synced before the pair was touched. If that
copy is exactly one step ahead of the surviving pair, it is the mark. Otherwise the replica has no mark.

A gentler rule would trust the surviving pair when the log's copy *equals* it. We dropped that on paper: damage to the
newest pair and to the log's last write would step back by one acknowledgement.

It follows that a torn pair must be repaired before the log takes another copy, both at start and after a failed append.
We broke six rules by hand to see if the tests noticed. They caught five. The sixth was the repair after a failed
append, which now has a test.

## Direct I/O

`BenchmarkAppend` (12 KiB and a mark, so two synced writes), mean µs in three runs, on a virtual disk shared with other
work:

| | direct | buffered |
| --- | --- | --- |
| one writer | 332, 299, 296 | 322, 305, 307 |
| one writer, load average 35 | 1149, 1316, 1327 | 611, 619, 1091 |
| nine writers, load average 35 | 1168, 1110, 1196 | 1194, 1109, 1092 |

Tails were not measured. `disk.Direct` and `disk.OS` are interchangeable, so a whole group on a quiet machine should
decide between them.

**Since then.** The server uses `disk.Direct` for the log and the mark. [One sync in place of
two](../speed/sync-the-log-and-then-the-mark.md) was built, and rejected. The last mark is now also [kept in a run
directory](../protocol/a-vote-does-not-outlive-a-boot.md). A start now [reads tables](a-start-reads-tables-in-place-of-the-log.md) in place of most segments.
