# A few changed bytes in a configuration are damage, unless they are a number or the files have moved

2027-01-05

**Problem.** A replica [tells an edit from damage by its shape](tell-an-edit-from-damage-by-its-shape.md). That rule was
tuned on flipped bits. A random *byte* changes several bits and is printable 3 times in 8, so it passed for an edit. And
an edit of one bit was ignored even when it said where the data now lay.

**How we knew.** Somebody who had not written the code attacked it. Of 50,000 single random bytes in one configuration,
1,617 were accepted in silence, mostly as a wrong host or path, and 87 kept the replica from starting. On three real
replicas, `mv sdb sdc` and the matching `sed` made each start on an empty directory, and the group opened an empty
epoch.

**Options.** (1) Count every change of under five bytes as damage: that ignores most changes of a port or a size. (2)
Let a character be replaced only by one of its kind: a letter in a host or a path would still pass. (3) Let a short
change pass only if it alters a number or its unit, or comments a line in or out. We measured the third, together with a
check that a host is an IP address or a host name. Of 50,000 runs at random places, for nine replicas on loopback:

| random bytes in the run | 1 | 2 | 3 | 4 | 5 | 8 | 16 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| accepted, before | 1,617 | 725 | 315 | 131 | 74 | 9 | 0 |
| accepted, now | 93 | 8 | 0 | 2 | 9 | 4 | 0 |
| refused, before | 87 | 28 | 12 | 4 | 1 | 0 | 0 |
| refused, now | 1 | 0 | 0 | 0 | 1 | 0 | 0 |

**Choice.** The third. Of 100,000 files with 2, 3, 5, 10 and 30 flipped bits, 20, 23, 24, 3 and 0 now pass for edits.
For the two paths the disk decides: if a copy of the accepted configuration lies at the new path, somebody moved it
there, and the change is an edit.

**Wrong guesses.** That to ignore a doubtful edit is always the safe side. Damage hits replicas one by one, but an
operator makes the same edit on all of them, so an ignored path costs the whole group its data.

*Since then:* [every change that keeps the length is damage](../bugs/one-wrong-digit-in-a-configuration-passed-for-an-edit.md).

## Also fixed

- `--mark r1.toml`, `--mark keys/r1/secret` and `--data-dir keys/r1` overwrote the configuration or the credentials.
  They are refused.
- A spare copy, which holds the secrets, was written through a symbolic link, and into a file that all could read. Such
  a file is now replaced.
- The check for corruption in memory did not cover the paths of the data directory and the mark, to which spare copies
  are written. This was found by reading, and its test changes the strings directly.

## A replica does not run while old files lie at its former paths

Three replicas had `data_dir` and `mark` edited, and no flags. All three configurations were emptied, and the run
directory deleted. Each started at the paths that `init` chose. Where the files had been moved away, the group opened an
empty epoch. Where they had been copied, it served the old state *in epoch 1*: every replica had an old disk.

A replica writes only at its current paths. So what it finds after the loss is the same, byte for byte, as if nobody had
moved anything, and no rule at that moment can tell the two apart. We weighed four rules:

1. Leave a note at the former paths. A replica may not write there.
2. Refuse to start without a configuration. Every lost configuration would then need a person.
3. Distrust the mark when the configuration is lost. Damage to the configurations alone would then cost an epoch.
4. Refuse to start at edited paths while a log, a mark or a spare copy remains where a lost configuration would lead.

We chose the fourth. It only reads, and it needs the operator at the time of the edit, when there is one. After it, a lost
configuration leads either to the current files or to none. The second case remains: it looks like a replacement machine,
so the group opens a new epoch and says so, while the data lies untouched at the edited paths. The price is that damage
which passes for an edit of a path is now refused, where the replica used to start on an empty directory.

## Another group's data is set aside

A new group that was started on an old group's directories erased their data. Now a replica that finds another group's
signed spare copy in its data directory renames the log, the checkpoints and the superseded histories into a
subdirectory, and heals. It keeps two such directories, the newest and the largest other one. With only one, going back
to the old group on the same disks would delete that group's data. The copy beside the mark is not taken as evidence,
since the mark's device can be swapped alone. On three real replicas, the old group got its key back in a new epoch.

## Reproduced, and left

- **An edit of one bit in one line is ignored,** with the alarm, such as a peer's port from 2390 to 3390. No rule on the
  text can tell it from a flip.
- **A file cut just before a `[[replicas]]` line is refused,** since an operator who removes replicas leaves the same
  bytes.

## What held

On three real replicas, with the key intact in epoch 1 each time:

- Before the first start: one configuration random, one replica's key files random and its disks wiped, one keys
  directory gone.
- While running: every file of one replica random, the spare copies included, and then a restart.
- Configuration and keys on a read-only mount, with the paths given by flags; a renewal without a restart; then a new
  host name and all three configurations random.
