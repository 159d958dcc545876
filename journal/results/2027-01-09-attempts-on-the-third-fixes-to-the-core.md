# Attempts on the third fixes to the core

2027-01-09

An independent tester, a model, read the core's changes from 960bbce to 060737c, and proposed ones for savepoints, standbys, removed replicas and many histories.
It ran a merge of both as real processes, mostly once for each case. It found one regression, in the proposed changes, and no new loss or wrong answer.

## The find

**`go-on` could not end the proposed wait for a dead standby.** Wiped voters waited for the standby, and said to run `go-on --dead r4`. That was refused, since the command drops standbys from its order.
The simulator's story does not use the command. It showed in groups of one and three. With no standby, with `give_up_after`, or at 5f26434, the group served.
A fix must also ignore a named standby that is not awaited, since an order counts only if it names exactly the awaited seats.

## What held

| Attempt | Result |
| --- | --- |
| Groups of one and three under kills, pauses, cuts and blackouts; the three also with rot and two replaced members | 57,807 answers matched a model, which caught four planted errors in each run |
| An upgrade in place from 5f26434, with one and four replicas; then blackouts, a restore, growth to three and shrinking to one | No key of over 8,000 was lost |
| A running group of one loses its checkpoint's files, or has flips in memory | Nothing was lost |
| A stopped group of one has a damaged checkpoint or log | It lost about as much as 5f26434 |
| Proposed: no log is left, with and without power cuts during the reset | It went on from the savepoint, and the record named the right index |
| Proposed: the last copy is in the memory of a standby, or of a replica whose writes fail | All 1,300 keys were served within 5 s |
| Proposed: a removed or evicted replica returns with the last copy | It exported all 400 keys; plain removals set nothing aside |

A group of one, which now applies each entry twice, peaked at 33,860 operations a second against 47,452 at 5f26434. That is one 6 s run of each, of the `writes` mix, on busy cores.

## Changed tests

| Change | Verdict |
| --- | --- |
| The last power cut may take up to 15 s instead of 5 s (96e6f6d) | **Looser, and the old limit was not wrong.** It caught the intended wait for clocks. The new one is within the promised 19.5 s. To let the wait pass before the cut would keep 5 s. |
| The judge of roll calls learns recovered entries | Sound: it judges where it gave up. |
| The judge of losses forgets what a sealed epoch gave up | Sound: the old one demanded that such writes come back. It forgets them even where no mark remembers the epoch, and does not check that they stay gone. |
| New setups for a forged majority, an astray leader and a checkpoint that nobody can load | Sound. The old ones were run, and fail now that the forgery is noticed. Every assertion stays. |
| Proposed: a state that cannot leave memory must be served | Sound: the old test demanded an outage. |
| Proposed: the bound on files after histories are deleted | Different, and not provably as strict. A bound on growth is added. |

## Leads

- Only read: waits for clocks, the hold near the index's line, dissent, lost manifests, writes that stay given up, and over seven histories.
- A reset from a savepoint or an offer does not consult `lastKept`, so it may bring back writes that were given up.
- With no log and 60 flips in its checkpoints' files, a group of one passed over its savepoint, and salvaged the older checkpoint twice. The loss was announced.
- An index that is ahead of the line may stall the group for a few seconds when the clock reaches it.
