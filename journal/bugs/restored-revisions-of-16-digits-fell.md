# Restored revisions of 16 digits fell when all data was lost

2027-01-09

**How it showed.** It was a listed limit. A group with `short_revisions` took a backup with 16 digits, and lost every disk. Its next epoch had 13.

**Cause.** That setting was all that was left, and it was no longer true. To refuse the restore [stranded sound backups](a-burst-took-the-index-past-its-line.md).

**Fix.** A replica that sees a sealed index of over 14 digits leaves an empty file in `keys/rN.kept`, before it answers its own clients. That overrules the setting from its next start. If it cannot write there, it logs that the setting must go. Only the note of the replica that leads the reset counts, so revisions still fall if that one never saw them.

**Test.** `TestRestoredRevisionsOf16DigitsDoNotFallIfAllDataIsLost`.

**Cost.** One synced write in each process of such a group, for which its replies wait.
