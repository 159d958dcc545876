# Attempts on the mirror and on revert

2027-01-10

A tester who had not written them tried `mirror`, `restore` and `revert`, on three real replicas on a busy machine. Nothing was timed.

**Every cut against a model.** Six writers kept models of their own keys, counters and leases for 110 s, under a producer each. Two of them filled and then deleted 12,900 keys again and again, by range and by lease.
Meanwhile the mirror was killed 11 times and paused, the group had three blackouts, three compactions and two forged chunks, and two gaps followed.
All 153 cuts that were sampled, 450 ms apart, had the keys, values and keys' leases that the models gave for their producers' sequences.

| tried | seen |
| --- | --- |
| swapped, foreign, missing, truncated and padded files | refused, with the last time if there was one; the group's epoch and index stayed |
| rsync's temporary names, and `lost+found` | ignored |
| a second mirror on the directory | refused |
| a full disk | `held-up`; the last cut stayed, and a base followed once there was room |
| `--keep 10s --max-size 1MiB` after a restore | the last cut before it stayed |
| a search of encrypted files for keys and values | none |
| a certificate for one prefix | no mirror, no restore, and no revert elsewhere |
| `revert` of keys with NUL, 0xff, escapes and line breaks, and of empty and 1.5 MB values | right |
| `revert` of 60,000 keys, interrupted, killed and run again | all came back |
| `revert` of a counter, with full rights and with another client's producer | refused |

**Mended.** [A missing file after a gap](../bugs/a-missing-file-after-a-gap-gave-an-older-cut.md), [a restart in the clear](../bugs/an-encrypted-mirror-went-on-in-the-clear.md),
[the advice of an interrupted revert](../bugs/the-advice-of-an-interrupted-revert-undid-later-writes.md) and [a wrong label](../bugs/a-wrong-label-could-hide-a-large-deletion.md).

**Left, and now in the manual.** `revert` brought back a key that had been written and deleted again after `--until`, since a missing key has no revision.
By the code, bases that are never finished can pass `--max-size`.

**Not tried.** 2 GB, the stall of a cut, gateways, and rsync itself.
