# A directory records a client's revocation only once the group has stored it

2027-01-08

**Problem.** A revocation begins a new era of a name's generations. A copy of the authority's directory recorded it before telling the group, so after a failure it could issue certificates of an
era that no other copy knew of, or could revoke. The cure had grown to a mark for each unsent name, rules to set and clear those, and refusals to issue whose advice took three sentences. And the list held only 20,000 names.

**How we knew.** From the pages on [a revocation that failed and took effect](../bugs/revoked-was-false-after-a-failed-revocation.md) and on [a full list](../bugs/renewals-filled-the-list-of-revocations.md), which each left a fault open.

**Options.** Neither of the first two was built.

| option | against it |
| --- | --- |
| one signed record for each name, with generations from the group | a signature makes a name about 80 bytes, so 100,000 need 8 MB and a new way to travel. Nothing could be issued before the group first runs. Lists and certificates of format 2 would still need the eras. |
| sign nothing unless the group answers | a thief whose flood keeps the group from answering could not be shut out |
| tell the replicas first, and record afterwards | in an outage there is no file to copy by hand |

**Choice.** The last. The marks and the refusals are gone, and a revocation that reached no replica has no effect later. Any command that learns of two lists too large to store together signs them as one.
A replica's own revocation is still written first, since it must be copied while the thief stops the group.

A client's line is a hash of its name and the number of an era: 10 bytes, where a UUID took 44. The list may fill a whole write of 1.5 MiB. The first gives 100,000 names, and both 150,000.
`revoke --old` still takes two lines with whole generations, 59 bytes for a UUID, so 26,000 fit. A fleet whose certificates expire has no need of it.

**Wrong guesses.** That merging and eras could go too. They are what lets a stale copy revoke, and [trust and roles](trust-and-roles-are-lines-of-the-signed-list.md) came almost free because lists merge.
