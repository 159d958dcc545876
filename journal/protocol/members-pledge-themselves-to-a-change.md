# Members pledge themselves to a change

2027-01-09

**Problem.** A change of members was recorded only in the log, and a lossy epoch can lose that record after the manifest has been signed. A second manifest of the same number could then be signed,
and [undo the writes made under the first](the-authority-keeps-only-what-a-member-took.md#what-is-left).

**How we knew.** An expected failure in the simulator showed it, as did `limit-rivals` in `spec/runs.txt`.

**Options.** Only the last was built. The others were reasoned about, or tried in the model earlier.

| idea | what is wrong with it |
| --- | --- |
| After a lossy epoch, refuse a change until each absent member is heard or revoked | Each machine that dies in a blackout must be revoked before it is replaced. That takes files copied to every member, and a group that serves plain text cannot do it at all. Entries need a new field for who has been heard. And a newcomer, or a copy of the authority, may still hold the first manifest. |
| The same, on the operator's word that the absent are dead | The operator in the failing story has said so already, to `go-on`. |
| Members promise to refuse any manifest from before the present epoch | Those that took the first are then shut out, and may be needed for a majority. |
| Full Paxos for each number, with the epoch as the ballot | It never waits for an absent member, but needs the record to be ranked and written anew in each epoch. |
| A majority keeps the record beside its keys before the manifest is signed | See below. |

**Choice.** The last. Each voter pledges itself to one proposal for each number, in `keys/rN.kept`, where the manifests already outlive the data. A manifest is signed only with the pledges of a majority, so it has no rival.
A later command hears a majority, finds a pledge, and completes that change first, as it does for a record in the log. The operator has no new step, and no replica refuses a manifest.
The log's record stays, since it keeps two commands in one epoch from splitting the pledges. Each manifest costs one more call and one synced file on each voter.

**Wrong guesses.** We had thought that nothing within the second command's reach could know of the first, and so looked for ways to hold the first back. Nothing knew only because nothing had been told.

## What is left

- Two commands can each get a minority's pledges, if both are cut short within that one call and a lossy epoch lies between them. Changes then wait until enough members are present. The group serves meanwhile.
- A majority that loses its kept directories too is as it was before. One that cannot write to them [now waits](../bugs/a-pledge-that-was-not-stored-counted.md).
  A tester showed that one lost directory is enough, if only a bare majority was pledged and the rest of it is away.
