# The log and the mark

## The problem

A usual write-ahead log is a sequence, and recovery stops at the first bad checksum. Here one flipped
bit would then throw away everything after it, and a power cut would look the same as corruption.

The *mark* is a small record, kept apart from the log, of what a replica has promised and how far its log went.
With it, a replica that has lost part of its log knows that it has.

## The log is a set

Records are named by hash and never overwritten; the core picks its chain among them. Each frame
verifies alone, and after damage the reader searches for the next one. A test flips a bit in every
byte of a small log in turn: none costs more than one record.

Searching invites imitation, since a client can store bytes that look like a frame. So the header's
checksum is keyed by the group's secret and by the frame's offset in its file.

Segments are filled with zeros once and then reused. File names say nothing of age, because files
get swapped. Order comes from a generation in each frame, compared on a circle: the newest is the one
before the widest gap, so there is room to count on from any value. A forged generation almost
exactly opposite the real ones can make the wrong copy of the mark look newest until that segment is
reused. The mark's own file does not depend on generations.

## The mark never goes back quietly

| layout | synced writes for an append | what goes wrong |
| --- | --- | --- |
| two slots, both written in turn | 3 | nothing, but every write in the product waits for a third sync |
| two slots, alternating | 2 | lose the newer slot and the older one looks current |
| two *pairs*, alternating (chosen) | 2 | needs the rule below |

One bad sector never takes a whole pair. If a whole pair is unreadable, we cannot tell a torn write
from the loss of the newest mark. The log can: its copy was synced before the pair was touched. If
that copy is exactly one step ahead, it is the mark. Otherwise there is no mark, and the replica is
blank. A gentler rule (trust the surviving pair when the log's copy *equals* it) was dropped on
paper: damage to the newest pair and to the log's last write would step back by one acknowledgement.

It follows that a torn pair must be mended before the log takes another copy, both at start and
after a failed append. We broke six rules by hand to see if the tests noticed. They caught five; the
sixth was the mend after a failed append, which now has a test.

## Direct I/O gained nothing that we could measure

We expected `O_DIRECT|O_DSYNC` to beat `fdatasync`. `BenchmarkAppend` (12 KiB and a mark, so two synced
writes), mean µs in three runs, on a virtual disk shared with other work:

| | direct | buffered |
| --- | --- | --- |
| one writer | 332, 299, 296 | 322, 305, 307 |
| one writer, load average 35 | 1149, 1316, 1327 | 611, 619, 1091 |
| nine writers, load average 35 | 1168, 1110, 1196 | 1194, 1109, 1092 |

Tails were not measured. `disk.Direct` and `disk.OS` are interchangeable, so a whole group on a quiet
machine should decide between them.

**Since then.** The server uses `disk.Direct` for the log and the mark. [One sync in place of two](55-two-syncs.md) was
built, and rejected.
