# An audited write is turned down, and sent again with a name and a time

2027-01-08

**Problem.** Nothing said who changed a setpoint, or who floods the group. The log has a 49-bit hash of each writer's name and no time,
the state machine has no clock, and history lasts minutes.

**How we knew.** An independent tester asked "who wrote this at 03:12?", and sent 17,000 writes a second that no page or log named.

**Options.** (1) A name on every write, and a time on every batch. That adds to the bytes on every link, for all keys. (2) The origin keeps a copy of
the audited prefixes, and labels what may touch them. The copy is late just after `audit enable`, absent on a replica that forwards during a repair, and can be corrupt, and no copy tells which keys a
lease has. So it needs a fallback. (3) Record the hash, and fill in the name later. If the origin dies, the name is lost. (4) The fallback alone: the state machine turns down an
unlabelled write that would change an audited key, and the origin sends it again with a label. Only this was built.

**Choice.** The fourth. The test is in the one function that changes a key, so no API or kind of request can miss it, and a write whose comparison fails is never sent again.
A label precedes the wrapped request, under a tag that no valid request begins with, and has its own checksum. Votes to end leases have one whenever there is a trail, since nobody reads their
response. One optional byte of the meta says that there are trails. Without it the roots and the charges are those of format 2.

**Wrong guesses.** That a refusal costs a salvage nothing. An approximate replay stops at any request that fails, so the first audited write would have cost all later writes. This refusal
is exempt, and so is a record that falls into a lost chunk. Also that the median of the clocks is always right: see below.

## Time

With two of three present, the median is the slower clock. The node already knows how far a minority could have moved it, so a label has those bounds, and a question finds a record anywhere within them.
They are zero unless some clocks are wrong and others are absent. After a pause the peers' readings are as old as the pause, so the server goes on from its last good reading, by the monotonic clock.

If labels drove expiry, one corrupt label would erase a trail. So replicas vote their time when a record is due, and the trail goes by what a majority has reached. A replica takes back a vote that is ahead of its
time, or clocks that were wrong in turn would add up to a majority. Due times are rounded to a sixteenth of `--keep`, so an idle group hardly writes.

A label is still one replica's word: memory that is corrupted within the 25 ms between two readings can misdate a change. A second date by a majority would cost a round of votes for each change.
Wrong clocks were tested in the simulator and in units, and not on real replicas.

## Room and gaps

Each prefix has its own ring, in the order of the log. Prefixes may not nest, so a key has one trail and an answer has one list of gaps. A gap is a record like any other, so the question's time selects it.
`disable` keeps the records, or it would be the easy way to hide a change. Within one trail, a flood does push out other keys' records.
Records go only from the front, so one that may be from the future keeps those behind it until the trail is full. If a salvage loses a trail's limits, its records bring it back, with no limit on their age.
A lease too large to end in one revision names its revoker only on the first slice; the rest are expiries.

There is no index by key, which would cost each change a second, random chunk. A full trail of 64 MiB held 700,000 deletions, and a question about one key scanned it in 0.13 s, in pages of 4 MiB.
Deleting 800,000 audited keys at once took 3.1 s, of which the refusal was 0.15, against 1.8 s without a trail.

## Backups

A backup's last page has the settings of the trails, and `keelhaul restore` starts those that the group lacks. In the summary they would have gone into the epoch's record, which every client may read.
Staging them like keys would close the moment between the epoch and that request, but a reset has no label, and the trail reports that moment as unaudited. The records stay out: a restore into the same group must not replace them.

## Cost

All on a very busy machine. `BenchmarkAudit` applies the main job's writes to two state machines in turn (one run of 3,000 entries):

| audited | of the writes | time to apply | bytes of log |
| --- | --- | --- | --- |
| a prefix that nobody writes | 0 | +1.7% | the same |
| 2% of the setpoints | 0.44% | +3.1% | +1.9% |
| all setpoints | 23% | +41% | +107% |

For the whole path, two groups of three replicas ran at the same time on the same four cores, with their files in memory and in plain text. One had the program from before this change.
Each got `keelhaul bench --size 10MB --rate 15000 --duration 8s`, and no request failed. Two runs each:

| audited | µs of CPU an operation, before → after | median of a compare-and-set, ms |
| --- | --- | --- |
| nothing | 81 → 81, 87 → 86 | 11.5 → 11.7, 8.5 → 9.2 |
| 256 setpoints, with 17 changes a second | 86 → 88, 84 → 81 | 9.3 → 8.8, 9.3 → 10.5 |
| all setpoints, with 2,400 | 84 → 91, 87 → 93 | 11.5 → 19.5, 6.9 → 12.4 |

The first two rows are within the noise, which is about 3%. A connection that has been turned down could label its next few writes unasked, and save most of the last row. We left that out:
at that rate a default trail lasts under a minute.

The commits just before and after the change were paired in the same way, at 10,000 operations a second for 12 s, four times each. With no trail, the µs of CPU an operation were
133 → 134, 135 → 135, 134 → 134 and 132 → 133. With a trail on a prefix that nobody wrote, they were 134 → 135, 135 → 135, 135 → 134 and 138 → 137.

## Top

Counting all the time would decode every request once more. So `top` has each replica count for two seconds, and adds up the answers. Otherwise a request pays four atomic loads.
A tally has at most 4,096 names, and thins itself as Misra and Gries do, so a name misses under 0.1% of all requests. A request that is shed unread counts for its client, but its key is unknown.

## Tests

The model is a machine that audits nothing: the responses must be its responses, and the trail its events. We broke eight rules by hand, one at a time, and a test failed for each.
`TestWhoChangedThisSetpoint` asks five TLS replicas, then without two whose disks are gone, and then after a blackout. The simulator's clients audit nothing.

By hand, nine TLS replicas had every key audited, in a trail of 2 MiB and 5 s, and four were wiped while `bench` granted its leases. None of the 59,956 operations that followed failed or was wrong, and the nine digests agreed.
A compare-and-set took 40 ms at the median, against 17 without the trail.
