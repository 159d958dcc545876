# The check of the new clients, and of aged states

2027-01-08, from `77db88b` on

An independent tester added producers, the HTTP API and the Python and C clients to `test/witness`, and aimed at the renewal of old chunks, the log that is kept for the absent, and outside authorities.
**No acknowledged write was lost unannounced, and no client got a wrong answer. Blind injections left a replica partly unhealed, and some runs on starved cores failed on time.**
Nine replicas and their clients shared three to six cores of a busy machine, so the times say little.

## Found

| what | how it showed | since |
| --- | --- | --- |
| **One flip in an unused entry of base64's table ended every call in JSON and of the HTTP API, and did not heal.** The replica said that it was ready. | A blind injection at `3bd0274` had that effect for 30 s, and a flip aimed at that entry did the same. That the blind one hit the table is a guess. The table is compared with a copy at each call, but the worker was replaced only if an answer changed. | The worker is replaced. At `35ef7b3` the aimed flip cost about a second. |
| **A watch of clientv3 stood still for 30 s,** for 24 of them while its replica served. | Once, at `77db88b`, after flips in the heap and a reload. The replica no longer counted that watch, and the other three went on. 150 watches through 25 outages, with no flips in the heap, did not repeat it. | open; `witness blind` keeps the stacks next time |
| `cert revoke --serial` of an intermediate said "Revoked", and its devices wrote on. | At `38d2f44`, without `--issuer`. | Refused at `3bd0274`. For a short serial number the command says that it needs `--issuer`. |
| Two test modules lacked the client's new dependencies. | `test/witness` did not build. | tidied |

A wrong guess: `keelhaul bench` twice reported counters above its own adds. The new scenario had let two of them overlap on one prefix, and only those two complained. It waits for each, and none has since.

## Under faults

None was repeated to make it pass. All but the first have producers and the new clients. *Real* power cuts drop what was not synced, on disks of 40 MiB/s.

| commit | scenarios | answered | outcome |
| --- | --- | --- | --- |
| `77db88b` | real power cuts and undos while warming, bad pieces, rot, refills; 124 MiB | 72,518 | held |
| `77db88b` | 11: pauses, stragglers, undos, rot, two resets, nine old disks, a restore, and a prefix's restore | 231,611 | held |
| `d7e6b6a` | eight real power cuts after 575,000 writes, while the oldest files were being emptied; a long absence; an overload; 136 MiB | 143,835 | held |
| `3565cc2`'s code | an outside authority's clients through a partition, doubt, a blackout and a lossy reset | 14,101 | held |
| `3bd0274` | the same eight cuts, undos while warming, bad maps and pieces, refills, a long absence, an overload; 135 MiB | 116,644 | **failed on healing only.** Before any fault, one replica once left `/status` unanswered for a second. Three groups of blind injections shared its four cores |
| `3bd0274` | 10 with an outside authority: pauses, partitions, undos, a prefix's restore, rot, an old disk, a blackout, a reset | 29,876 | **cut short** during the reset to free the machine, so convergence after that failed. On three cores `/status` often took over a second, and four faults got no verdict on healing. The rest held |
| `35ef7b3` | a pause, an overload, a blackout, two resets, nine old disks, a restore; on six cores | 69,243 | held |

`keelhaul bench` calls the announced loss of nine old disks a stale read, as the witness's README says. Each overload was a closed loop, in which any failure was a timeout.

By hand, at `38d2f44`, outside certificates were refused if they had expired, had no role, lacked an intermediate, were a server's, were signed by a device, or came from another root of the same name. A revocation outlived old disks and a wipe on all replicas.

## Blind injections

One replica of three is damaged while four kinds of client use it. The client of the HTTP API checks its digests, as the libraries do. Groups that were stopped part of the way are not counted, and had shown no fault.

| commit | injections | lost writes | wrong answers to the Go client or over the HTTP API | to gRPC or JSON | not healed in 30 s |
| --- | --- | --- | --- | --- | --- |
| `77db88b` | 240 | 0 | 0 | 0 | 1: the watch |
| `3565cc2`'s code | 399 | 0 | 0 | 0 | 0 |
| `3bd0274` | 6,010 | 0 | 0 | 0 | 1: JSON and the HTTP API |

The last row checked 89,062 writes with their reads, and 362,312 events. It meets the aim of fewer than 7 wrong answers to stock clients in 5,929. Its states are small, and none was made at `35ef7b3`.

## The changed tests

They were read, and not run without their rules.

| change | verdict |
| --- | --- |
| The model of admission | **Less strict on waits:** 85% of what is possible within 300 ms, where each wait had to be under 160. Its scenes are harder. Invitations to retry come back in 20 s, and not 10. |
| Tests of real processes build without the guiding profile | **They do not run the program that is shipped.** The runs above do. |
| A reader may back up; clientv3's recipes wait out a grace; prompt replicas may fetch a straggler's batch; a failed revocation is not recorded | Each demands less, as its new rule does. |
| Stories whose set-up missed its premise; epochs read as eras; wrecks of changed groups; the busy stream's files; the watchdog's variable | As strict or stricter. |
| `torture`'s judge of watches; `inject restore --in` | Sound. |

## Not tried

The full size and load, thin links, an overload that refuses, thousands of Go clients connecting, the libraries' last known values and notices of epochs, changes of members, last words, and the audit trail.
