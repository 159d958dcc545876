# The check of what ships

2027-01-08, from `3b33526` on

An independent tester first tried what no record had covered: replacements and evictions with faults in the middle, `go-on`, thin links, an overload that refuses, counters near 2^64, the audit trail and the full size.
Each run is of `test/witness`, with nine replicas and every kind of client. They shared six to fourteen cores of a machine with a load of up to 260, so the times say little.
Unless a row says otherwise, the state had under 50 MiB and the background load was 1,000 ops/s.

**No acknowledged write was lost unannounced, and no client got a wrong answer. Both runs at full size missed the 30 s, by up to 0.3.** No run was repeated to make it pass.

## On the code that ships

These are of `7e9a72f`, built with the guiding profile. The code that ships differs by one line, `8fe9918`. The scenarios of the starred rows were written for these runs, and are not kept.

| scenarios | answered | outcome |
| --- | --- | --- |
| the 21 usual ones | 384,876 | held; healing took 6.1 s at most |
| 8 with TLS and a trail: changes of members, `go-on`, last words, a lossy reset | 280,476 | held |
| undos and five real power cuts while warming; 125 MiB on disks of 10 MiB/s and 750 reads a second; 500 ops/s | 107,144 | held. All served within 5.1 s, and healed within 27.4. The latest lease ended 1.1 s late |
| with a trail: thin links, an overload with 562,988 refusals, counters near 2^64, undos, stragglers, a prefix's restore | 216,431 | held |
| 6 with an outside authority: partitions, corrupt supervisors, doubt, giving up, a restore | 129,630 | held |
| 2.4 GiB, 20,000 controllers on 180 connections, 50,000 ops/s offered, files in memory: a pause, undos, a blackout, rot on four, bad pieces | 168,248 | **failed on time:** convergence after the rot took 30.3 s, though all served writes within 2.4 s of each fault's end. 19% and 39% of the load failed in its two whole minutes, some of it unsent. Memory reached 3,420 MiB of 4,122. Blind injections shared four of its fourteen cores at first |
| 799 blind injections into one replica of three | 11,763 | no loss, no wrong answer, and all healed |
| * a leader that is heard but deaf, whose heirs are late or alone have the log; a late bare majority; every leader straggles; a pause after lateness | 176,369 | held. Writes stalled for 1.1 s at most |
| * with TLS, 125 MiB: `status` and `/readyz` in partitions; renewed certificates and a rolling restart; five holes of 16 KiB; five full disks | 186,232 | held. The Go client lost none of 17,606 requests. The holes cost 0.86 MB of repair, and a plain restart 0.16. The full disks stalled writes for 3.2 s at most; `/readyz` was asked once, and said `ready` |

`keelhaul bench` calls the announced loss of nine old disks a wrong answer, as the witness's README says.

Not tried: wrong clocks, links that lose or delay packets at random, separate machines, a connection for each controller, a revocation during a run, imports, routing, quotas, installing, alerts, and the libraries' last known values and notices of epochs.

## Before the last change

| commit | scenarios | answered | outcome |
| --- | --- | --- | --- |
| `3b33526` | with TLS: wipes during replacements, interrupted evictions, `go-on` with one holder | 62,989 | held |
| `3b33526` | links of 1 to 20 Mbit/s; an overload with 137,753 refusals; counters near 2^64 | 69,244 | held |
| `3b33526` | undos and five real power cuts while warming; 124 MiB on disks of 10 MiB/s and 750 reads a second; 500 ops/s | 34,752 | held. The latest lease ended 1.1 s late |
| the audit trail and the stragglers' rules, before they landed | 9 with TLS and a trail: a pause, undos, rot, two resets, old disks, a restore | 75,823 | **failed on churn:** the pause cost two elections. The logs show that the second of the pair was elected before the script had paused it. A second group of nine shared the cores. The script signals both at once from `0d2e526` |
| the same | 2.4 GiB, 20,000 controllers, 10,000 ops/s offered: a pause, undos, a blackout, rot, bad pieces | 125,331 | **failed on time:** convergence after the blackout took 30.1 s, though all served writes after 4. The starved cores failed 92% of the background load in its first minute |
| `dc68c66`, with those rules | 9 with a trail: three pauses, odd partitions, thin links, last words | 179,849 | held |
| `95e0ed5`, with those rules and the room for garbage | 6 with TLS and a trail: every change of members, a lossy reset | 302,707 | the record held. **One `member replace` reported a failure,** though its change was complete |
| the same | two replicas in thrift, while the leader was paused nine times | 68,690 | held, with one election for each pause |
| the same | with a trail, 124 MiB: rot on all, bad maps and pieces, refills, the same pieces lost on all | 155,658 | held |
| the same | 2,395 blind injections into one replica of three | 34,748 | no loss, no wrong answer, and all healed |

That command said that two members "cannot write beside the keys". Both had only just restarted, and by the code a replica says that its manifest lasts only after its first review. `8fe9918` mends that. With it, a run of wipes during replacements and an eviction held, with 75,349 calls answered.

## The changed tests

These are the changes since `3b33526`. They were read, and not run without their rules.

| change | verdict |
| --- | --- |
| The two tests of admission's bounds are back | As strict as before they were deleted, and they check the wait more often. |
| Tests of real processes build with the guiding profile | Stricter: they run the program that ships. |
| The simulator looks for a second manifest when one is sent, and not when one is saved | It covers every manifest that a member can get. Two stories exempt the one whose record they lose on purpose; for the older story that is **slightly less strict**. |
| `TestAFaultAtEachStepOfAReplacement` | Its code is the same, but it kills the command after the members are told, and no longer before. The simulator's story still strikes before every call. |
| Every copy of a manifest rots | Stricter: one more copy. |
| The list of requests that a reader may make has `audit` | As the new rule demands. |
| A renamed test of repairs, and three moved helpers | As strict. |
| The witness pauses replicas together, and fails if a change of members does | By this tester, so **not read by another.** The first changes a fault's timing after a failed run. |
