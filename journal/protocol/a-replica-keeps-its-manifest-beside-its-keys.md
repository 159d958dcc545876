# A replica keeps its manifest beside its keys

2027-01-08

**Problem.** Three grow to five, and two of the three are wiped. That is a minority. But if they forget the change, they are a blank majority of the first group, and open an empty epoch beside the real one.
After an eviction, a wiped replica would also let the thief in again.

**How we knew.** By a model, before any code. `manifest-with-data` in `spec/` is the smallest case.

**Options.**

| where | verdict |
| --- | --- |
| with the data and the mark | Unsound, as above. |
| among the keys, copied by the operator | This is how a replica's revocation lasts. Nine copies for each of a replacement's three steps are too many to expect. |
| among the keys, written by the replica | The credentials would stop being read-only to a process whose memory we assume to be corrupt. |
| in a directory beside the keys | Chosen. |

**Choice.** The authority writes `keys/rN/manifest`, so bundles have it. While that is out of date the replica keeps the latest in `keys/rN.kept`, the one further place that the unit lets it write.
It has two more copies, with the mark and the data. It obeys a manifest only after trying to write them, and verifies all each second. If it cannot write beside its keys, it raises the alarm for damaged files, and the command fails.

A replica that finds only rot where a manifest was does not fall back on the founders. It closes its client port until a peer brings one.
One whose mark or log names a manifest that it lacks waits until it hears a majority, since it would otherwise take its own disk for corrupt.

**Wrong guesses.** That the unit could make one file writable, in place of a directory. It would have had to create that file empty, and an empty file that rots looks like a lost manifest in a group that never had one.
For the same reason the kept file bears the group's id: a machine may be installed anew for another group.
