# One value answers every question of quorum, for up to twelve seats

2027-01-08

**Problem.** Consensus, the state machine and the batcher each counted majorities by themselves, in some fifty places. All took the seats to be 0 to *n* − 1, and every encoding had nine slots.
Changing the membership needs one place to ask, and a format with room. And nine machines cannot come back by themselves from a blackout that kills one, while ten can.

**How we knew.** By reading. Several places also took "no majority" for "a minority", which holds only for odd sizes.

**Options.** Twelve slots in every encoding would have changed each stored hash and signature, and so needed two codecs. A count of seats in each value would have done the same.
We chose a flag that says whether seats 10 to 12 follow. It lies in a byte of flags that was already there, so a group of nine has the same bytes as before.

**Choice.** `protocol.Membership` is a set of seats, which the signer holds. It says what is a majority, what spares one, and what value a majority has reached. Loops go over its seats.
The test that capped `Node` at 70 methods is gone, since `Node` sat at exactly 70 while one of its parts had 85. The test of ownership stays.

Every size from 1 to 12 then needed only the checks in `config`, and a simulator that does not take half for a minority. With ten seats, a blackout that kills one and takes four disks back loses nothing, and the
group serves after 15 s. With two dead it waits. Groups of 4, 6, 10 and 12 each held for 300 seeds, and twelve real processes came back from a blackout without one.
The proof uses only that majorities meet. The Spin model was not run on an even size.

**Wrong guesses.** That the decision would be as sharp for even sizes. If exactly half are voters, every write is on one of them, so a precaution would be safe. The decision does not use that, and waits:
with ten seats, when four are dead and a fifth boots. Nine wait there too. We left it, and the table in `decision_test.go` records it.

**Since then.** [Members change by manifests](members-change-by-signed-manifests.md), which use the first, second and sixth rows below.

## How later changes fit format 3

No field was added that nothing uses. Each of these can come without touching a stored byte.

| change | where it goes | why old data stays valid |
| --- | --- | --- |
| A manifest's number in ballots, and so in entries, votes and seals | above the low eight bits of the ballot's seat, as `Batch.First` is | The founding membership is manifest 0, which costs no byte. The decoder rejects those bits today. |
| Signing keys without the group's size | A later manifest derives its keys from its hash. | Manifest 0 keeps today's keys, which depend on the size at the founding. That never changes. |
| Peer certificates without the size | a second form of URI, which `identityIn` tries too | The size in an old certificate is that at the founding. It must stay until a signed manifest vouches for it, or an edit of `[[replicas]]` would void every signature. |
| A group's id apart from its hash key | a fingerprint of the hash key, in that same new form | Without one, the id is the fingerprint, as today. `ForeignGroup` must then compare both. |
| Last words, and a noted ballot | new flags of the mark, each with its field | Flags are a varint, and a field whose flag is clear costs nothing. The largest mark has 2,577 bytes, and its slot holds 4,040. |
| A change of voters in the state machine | a row that holds the membership, written by the first entry of a manifest | With no row it is the founding one. Cohorts store nine claims, or one for each seat of a larger group, so a change must rewrite or drop them. |
| Compact batches, and each entry's effects | new flags of the batch and the entry | Old batches must still apply, which `test/upgrade` checks. |
| Patches, savepoints and maps | new kinds of blob, and new files | Today's blobs are chains of no patches. Write none before the first mark of format 3, since only the mark and the log tell an earlier program to stay away. |
| One frame for each peer, and one fetcher | any messages | Only records, marks and seals are stored. |
