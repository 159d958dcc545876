# Tell an edit from damage by its shape, and keep spare copies of the configuration and keys

2027-01-05

**Problem.** A replica trusted its configuration and keys, though they lie on the same cheap disk as its data. A mistake
there could erase the group, and a flipped bit went unseen until the next start, which then needed a person. A replica
may not write these files, and operators edit them with `sed`, so they cannot simply carry a checksum.

**How we knew.** Deleting two of nine `[[replicas]]` blocks made every mark look damaged, and the group opened an empty
epoch. Of the 41,368 single-bit flips in one replica's files, 65% kept it from starting, and 8% loaded but were wrong.
With one wrong digit in `secret`, a replica threw away its sound mark.

**Options.** For the keys, the authority's signature settles it. For the configuration:

1. A checksum line, and a command to renew it after each edit. Exact, but every script that edits the file would have
   its edit ignored until it learned the command.
2. The modification time, which real corruption leaves alone. But a copy or a restore changes it, and so does our
   injector, so we could not test it.
3. Fall back on a copy only if the file does not parse. That misses the 1,790 flips of the configuration that parse and
   are wrong, and hides every typing mistake.
4. Compare the file with the last accepted copy, and judge the shape of the difference. No single flip passes for an
   edit. Of 100,000 files with 2, 3, 5, 10 and 30 random flips each, 73, 87, 99, 21 and 0 did.

**Choice.** The fourth. A change is an edit if it alters the length other than by cutting the end off, changes a line of
settings by more than one bit, or makes the same replacement in two such lines. All else is damage: the replica uses its
copy and raises an alarm. A real edit of one bit, such as `8GiB` to `9GiB`, is therefore taken for damage, and the alarm
says to add an empty line. The peer certificate now carries the group, the seat, the size and the secret's fingerprint,
and an edit that disagrees with it is refused before anything is written.

[A later attack](a-few-changed-bytes-are-damage-unless-they-are-a-number.md) narrowed what counts as an edit.

**Wrong guesses.** That a cut is always damage: removing the last replicas, the very mistake that erased the group,
leaves a prefix of the file. That a few changed bits are always damage: moving ports from 2xxx to 3xxx changes one bit
in each of many lines. That a flipped line has only one original: when r2's port turned into r1's, the first version
repaired r1's line and so exchanged the two. The test of every flip found it.

## Where the copies are

The authority writes one among the keys, so a new machine is covered before its first start. A running replica keeps one
in its data directory and one beside its mark. Each holds the same checksummed line three times, and a serial number.

The configuration names those places, and may be what is damaged. So a replica looks at the paths on its command line,
at those that a regular expression still finds in the text, and at those that `init` chooses. It takes the newest copy
that is its own. One flip can spoil `data_dir` or `mark`, but not both.

Disks move between machines, so a copy cannot vouch for itself. It must bear the configuration's file name, and the
group and seat that the keys directory shows. If no key is left to ask, it must have been made from the same text, or
from the same path on the same host.

## The keys

Every bit is checked: by a signature, by a key matching its certificate, by a fingerprint, or by encoding the file again
and comparing. If the files do not verify together, the replica replaces as few as it can by their copies. So a renewal
takes effect even while another file is corrupt. The size and the secret are signed in the peer certificate and not in
the authority's own, so a later change of either needs only new peer certificates.

## What it costs, and what is left

A running replica repeats the whole load once a second, which took 3.2 ms on a busy shared machine. Once a minute it
drops the files from the page cache first.

An edit that no replica has read yet has no copy. If a flip then makes the file invalid, the replica restores that line
from the older copy, unless it is an edited line. A flip that leaves it valid passes as part of the edit.

`go test -tags heavy ./internal/config` flips every bit of the configuration and of each key file, in three layouts.
Without the tag it flips every 43rd. `keelhaul-lab torture rot-in-config` damages all nine replicas under load.
