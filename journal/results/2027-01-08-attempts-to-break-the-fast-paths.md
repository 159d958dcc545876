# Attempts to break the fast paths and cold starts

2027-01-08, from `dee0d8e` on

An independent tester aimed at each large change as it landed: the clients' loop, applying before the commit, savepoints and patches, mending, quiet groups, refills, overloads, changes of members and last words.
**No acknowledged write was lost unannounced. One older fault gave Keelhaul's own client wrong answers, and is mended.** The tester had four cores of a machine with a load of 60 to 200, so the times say little.
States had up to 178 MiB, and the background load was 300 or 500 requests a second.

## Found

| what | how it showed | since |
| --- | --- | --- |
| **A bit that flipped between a chunk's proof and the reply's checksum reached Keelhaul's client.** | Once in 1,598 blind injections at `ad3443f`, as a wrong event. Lists of 4 MB under single flips in the chunks then gave 0 to 20 wrong replies in each 200 flips. | Each read's reply is made twice. Side by side, 400 flips gave 20 wrong replies before, and none after. |
| Large values in JSON had no overlapping checksums. | 18 wrong values in 4,582 blind injections, one of them stored. | They have. |
| **A rotten alphabet in base64's table** made every JSON reply wrong for 0.8 s. | One blind injection. Encoding twice does not help, since both use the table. | The table is compared with a copy, from `e4aaa5e`. |
| A put of 99 KB over plain-text gRPC was stored corrupt. | One blind injection. A request is copied three times before it is summed, but that the flip was there is a guess. | A large read is summed sooner, from `e4aaa5e`. |
| Both gRPC watches of a damaged replica delivered nothing current for 30 s, while its calls and its JSON watch worked. | Once, at `cb132ce`. The tester deleted the logs by mistake, and the cause is unknown. | open; not seen again |
| Each look took all floods out of their line. | Beside 200 flooding connections a controller got 18 reads in 6 s, and 139 without that statement. | Floods stay in line. |
| Leases end late while a group warms on very slow disks. | See the run at `ca7635a`, below. | open |

A wrong guess: leases in a quiet group ended up to 5 s late after one replica's restart. Seventeen replicas and a compiler shared three cores. With nine replicas, 33 such leases all ended on time.

## Under faults

Each run is of `test/witness` on nine replicas. None was repeated to make it pass.

| commit | scenarios | answered | outcome |
| --- | --- | --- | --- |
| `c46dc11` | 5, with `undos` and `sealed_by_one`, on 26 MiB | 72,399 | held |
| `ca7635a` | undos and blackouts while warming, and bad maps; real power cuts on disks of 10 MiB/s | 33,466 | **failed on time only.** Healing took 34 and 38 s, and 14 of 227 leases ended late, by up to 15 s. The cores were starved. The harness also lost each replica's configuration, and put back three whole disks in place of their maps |
| `c7ba671` | bad maps, bad pieces, rot before a blackout, undos while warming; 40 MiB/s, with the harness mended | 40,254 | held |
| `7666125` | 15 of the usual ones | 91,284 | held |
| `cb132ce` | 8 with TLS: undos, warming, doubt, a restore | 71,357 | held |
| before it landed | changes of members: five removed unawares, kills and blackouts during changes, an eviction, a lossy reset | 109,584 | held |
| `4db731b` | faults during refills, bad pieces, a stuttering leader. Its overload starved only the generator | 49,138 | held |
| before it landed | last words with two dead, stale last words, nine old disks | 40,931 | held |
| `3805226` | wide rot, blackouts while warming, an overload; 40 MiB/s | 70,342 | held |
| `ef793ad`'s code | 12: pauses, undos, sole holders, spliced disks, crashes, wide rot, bad maps and pieces, two resets | 102,861 | held |
| `ef793ad` | 3 with TLS: faults during changes of members, an eviction, blackouts while warming | 30,670 | held |
| `1964af8` | last words with two dead, stale last words, undos while warming, a precaution | 16,827 | **failed on healing only,** after the last two. All nine said `serving` within 14 s, and none said anything else afterwards, but some left `/status` unanswered for up to 5 s. Other programs crowded its three cores, which is the likely cause, and is not proved |

`torture` held too: `crashes` on twelve replicas, `chaos` on six and five, and `random` on five. In quiet groups of three and five, none of 57 leases ended early across blackouts, kills, pauses and cuts, and none lost more than 0.75 s to an outage.

## Blind injections

`witness blind` damages one replica of three on one core, and a third of its values have 33 KB or more. It is not the program that counted 7 in 5,929, so compare with its own first row.

| commit | injections | lost writes | injections that misled Keelhaul's client | gRPC | JSON |
| --- | --- | --- | --- | --- | --- |
| `ad3443f` | 1,598 | 0 | 1 | 0 | 6 |
| `ca7635a`, `cb132ce` | 4,582 | 0 | 0 | 0 | 18 |
| with JSON's checksums, to `fc60d17` | 2,486 | 0 | 0 | 1 | 1, with 13 wrong replies and events |
| with `e4aaa5e` | 499 | 0 | 0 | 0 | 0 |

The aim was fewer than 7 in 5,929 to stock clients. The third row meets that by injections, misses it by replies, and is too small to be sure of either.

## The clients' loop

At `dee0d8e`, over TLS, from a client with one prefix:

| sent | outcome |
| --- | --- |
| 162,597 calls in odd but legal HTTP/2: interleaved, chopped, padded, packed, reset, with tiny windows and changing tables | each reply was right, on its own stream and within its windows |
| 62,721 random messages, after `e4aaa5e`, with repeated and nested fields, a quarter from a revoked client | nothing was read or changed outside the prefix. A revoked client's malformed watch is told that it is malformed |
| 4,765 connections of illegal frames | no crash |
| 18 floods: resets, settings, continuations, shut windows, gzip, half messages, 3,000 drips | no crash. The worst three took 428 to 489 MiB in a new group. One after another, on tens of MiB of history, the peak was 733 MiB |

## The changed tests

| change | verdict |
| --- | --- |
| The tests of the deleted meter | **Three had become less strict, and are restored:** a long message that gives way (*ran:* without that rule the package passed), a real socket that nobody reads, and a real Lock that waits past eight looks. The rest are as strict. |
| The check of confirmations; the entry that is not sent again | As strict as applying before the commit allows. Forks are compared at each settled position, and no longer at every one; the hash chain covers those between. |
| The hub's and the loan's tests | Deleted with their code. Nothing now shows a start without a map within 30 s on slow disks, which is a known limit. |
| Every flipped bit; runs; the index | Stricter: one bit must be mended, and two noticed. |
| Thin links measured awake; the view's two tests | As strict, given naps. |
| Counters at their limit | The old cases keep 200 ms, on links that are awake. A dead leader of an idle group may take 400 ms to notice, and only timers are corrupted in that case. |
| The client's patience | As strict or stricter. Patience is restored by a prompt reply, and not by time. |
| A power cut as a restore ends | It no longer cuts before any replica has stored the last request, where a restore may fail. |
| The unreadable map; packed batches in the model; the forged savepoint; the deaf voter; lost parity; the sweep's set-up; the room for each kind of request | As strict. |
| The witness's count of changes that a watch delivers after a roll call | Sound. Those changes must still be explained by a call, and kept. |
| The mutant of a leader that does not admit itself, moved to a unit test | The simulator's check is no weaker: its plot missed the case in 200 runs of 200. A new story catches the mutant in 20 of 20. |
| The mutant of a salvage's choice, moved to a unit test | **Less strict.** Its story no longer reaches the case, so nothing shows the rule from end to end. |
| No damage to a changed group's majority after a clock has jumped | Justified by a known limit, but it skips more than the class `wreck` does. |
| `torture`'s judge of watches | Written by this tester, so **not read by another.** A watch may outlive a roll call on a corrupt majority only if it saw nothing in the gap. |

## Not tried

The full size and load, thin links, producers, the HTTP API, and the new clients.
