# Members change by manifests that the authority signs

2027-01-08

**Problem.** A group could not grow, shrink or move a seat for good, except by a restore into a new group, with new certificates for 20,000 devices.

**How we knew.** It was a stated limit. The size was in every signing key and every peer certificate.

**Options.** Joint consensus keeps the members in the log, and here a log may be wiped or go back in time: a majority of the first members would then found a second group.
It would also double every count. Matchmaker Paxos needs a further quorum that never forgets. Self-stabilizing reconfiguration needs reliable failure detectors while it recovers, which a partition denies.
MongoDB's protocol, which keeps the members beside the log, is the closest. We have something that it lacks: an authority whose signature no rot can forge.

**Choice.** The authority signs numbered manifests, and a replica obeys the highest that it has seen. A ballot names its manifest, and a change is an election.
[The proof](../../spec/CONVERGENCE.md#when-the-members-change) has the rules. A group that never changes sends and stores no further byte.
Afterwards a heartbeat has one more, and so has each ballot that is spelled out.

| run | the longest write |
| --- | --- |
| simulator, 3 to 9 to 5, the leader removed four times, a put every 10 ms; three seeds | stalls of 59, 71 and 83 ms |
| real processes on four busy cores, 3 to 9 to 5 with the leader removed, four counting clients; two runs | 133 and 175 ms |
| the same under `keelhaul bench --api keelhaul`, 100 MB and 3,000 operations a second, the leader removed four times; one run | 172 ms, and a stall of 80 ms; none of 150,088 failed |
| real processes, three replacements of a killed member, with TLS; two runs | 192 and 238 ms |
| real processes, a kill, partition, wipe or old disk after each of nine manifests, and the command killed too | 212 to 263 ms |

**Wrong guesses.** We began with the assumption that manifests go back on only a minority of each earlier manifest's seats. A first model bore that out, but had never combined it with a precaution.
The Spin model did, and lost a write with one restored machine. Four grow to five, and A, B and E commit under the new manifest while C and D have not heard of it. A is restored from an image.
A, C and D are three of four, which is enough for a precaution. So those that never heard count with those that forgot, and A5 says so.

We also meant a command to wait until every member has the manifest. With two dead machines neither could then be removed. It now names those that did not answer, and only `evict` fails for them.

## Unsound ideas

All but the sixth fail in `spec/members.pml`, and all but the first are mutants of the code.

| idea | what goes wrong |
| --- | --- |
| Add two votes in one manifest | Majorities of three and of five need not meet, and a write is lost. |
| Move a vote in one manifest | The same. |
| Sign before the last manifest has sealed an entry, or without a record | Two single steps become one double step. Two copies of the authority sign different manifests of one number. |
| Give a new member its vote at once | One voter of two can elect nobody, so nobody admits the other. |
| Rank the era above the manifest | A revived founder opens an epoch, and outranks the real group. |
| Ignore an earlier manifest's eras | The real group's next epoch can lie below the revived one's. |
| Allow a precaution at once | A write on two of three is taken to be on three of four. |
| [Keep the manifest with the data](a-replica-keeps-its-manifest-beside-its-keys.md) | Wiped founders revive the first group. |
| Let a replica support ballots of earlier manifests | A wiped founder does, since it has no promise left. |

## Smaller choices

- **One document, and no chain.** Each manifest has a line for every earlier one: its voters and its hash. So one file and one signature verify any old entry. The price is a limit, 4,096 manifests in under 1 MiB.
- **Counts mean voters unless they say otherwise.** `env.all()` still gives the voting seats, and a dozen places ask for `everyone()`. A place that forgets the standbys makes them slow, and no quorum wrong.
  One place took a replica itself to be part of any majority. A standby then held the only voter for a straggler, and its promotion stalled writes for up to 591 ms in 60 seeds, against 169 ms without that.
- **Heartbeats of another manifest are dropped.** Signing votes under each manifest's keys would have cost no byte. But statuses from another set of seats would then have entered decisions, and a peer that is behind would not show as absent.
- **The state machine's voters are in its meta row,** and a ballot's first entry sets them. A seat's claims and votes pass to its next holder, since what was timed stays true.
- **A roll call does not listen for a second first.** That would let a restored founder hear of a later manifest before it serves, but only if it is not cut off, and it would slow every blackout.
- **The command's own code runs in the simulator,** in one seed of 14, with a fault possible before each thing that it does.
