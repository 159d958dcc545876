# Files out of reach are a machine that is off

2027-01-09

**Problem.** A replica's paths can lead to other files than its own: a volume is late, or is mounted over them. Each answer had been a special case. A replica gave a missing volume up after 20 s and served
from below the mount point, unless that was in memory, and then counted for nobody else's majority. A volume that came under a running replica was an old copy or a late one, as its log suggested.

**How we knew.** Four of eleven pages in bugs/ on volumes came from serving below a missing mount. Testers then found [an overwritten volume](../bugs/a-late-volume-was-overwritten-after-a-roll-call.md),
[a hidden write](../bugs/volumes-that-were-mounted-at-once-hid-a-write.md) and [a guard that switched itself off](../bugs/a-long-table-of-mounts-counted-as-no-volumes.md).

**Options.** For a volume that is mounted over the files of a running replica:

| option | result |
| --- | --- |
| Start again on it at once, as a boot | A tester tried it. It mends the overwriting, but if a majority does so together, their later writes stay below the mounts. |
| Stop storing, and wait for an operator | Not built. It is safe, but one `mount -a` on a majority would stop the group. |
| Go on from memory, and repair the volume as a damaged disk | This was done for old copies. It writes over a last copy if the guess is wrong, and meanwhile only memory has the later writes. |
| Go on with the hidden files, and move alone | Chosen. |

**Choice.** One rule, in three parts.

- **A replica stores nothing without a record,** even one that says that it has no volume. So a later mount is known for what it is, even across a boot.
- **A missing volume is waited for,** however long. To serve below it is withdrawn.
- **A process keeps the directories that it began with, and another volume means a boot.** When a mount hides them, it notes that in the record, and its server starts again on descriptors that it has kept open.
  When a majority could serve without it, it starts again with no files, waits until that majority has stored all that it may have acknowledged, and boots on the volume. Seat *n* waits *n* − 1 seconds for its turn, which only saves collisions.

In the tests, three replicas whose volumes were mounted at once all moved within the epoch, and each set the volume's history aside. Gone are the doors that could be swung shut under open files,
the reading of a new volume's log, the test for file systems that end with a boot, and the rule that a displaced replica counts for no majority.

It costs an operator's visit for a volume that dies with nothing mounted in its place, and a writable `keys/rN.kept` in containers. A mount over a running replica ends its clients' connections up to three times.
If only a directory within the data directory is mounted over, there is no way to the hidden one, so the replica waits for a majority. A stale copy that is mounted while the replica is stopped still passes for moved files.

**Wrong guesses.** We meant to delete every way to hidden files. But a majority that is mounted over at once then has nobody to wait for. The way stayed, as two descriptors, and a restart of the server took the place of switching under open files.
We also first let a record of no volumes outrank `/etc/fstab`. A volume that is late on its first day would then have been passed over.
And we took every lost record for a boot, so that moving the keys of a group with no volumes opened an epoch. A test of stolen keys showed that.
