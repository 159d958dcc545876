# In an overload, admit what the group can serve in 120 ms

2027-01-08

**Problem.** Offered twice its peak, a group should serve 80% of that peak within 300 ms, renewals first, and refuse the rest at once. It served nothing within 300 ms, and 14% of its peak at all.

**How we knew.** `bench/measure overload`, with each replica's limit and waits logged five times a second. At full size the peak is 103,000 ops/s, and the rig cannot offer twice that: its generator ran 5 s late.
So we halved the machines instead: nine replicas with one core and 50 Mbit/s each, 50 MB, and 20,000 stock clients under TLS. The links were full inwards, and dropped 315,000 packets in 9 s.

**Options.** (1) The rule as it was: cut the limit when the *quickest* batch of a period has waited 200 ms, to no less than 640 requests, with twice as many renewals besides.
(2) Scale the limit by 130 ms over the *mean* wait, to no less than 128 ("batcher: try a limit that follows the mean wait").
(3) Once the mean is over 200 ms, and then for as long as any request is refused, admit what the group has lately been able to serve in 120 ms, renewals included, and at least 640.
(4) Refuse while the oldest request is too old. Not built: the signal comes a whole wait late, so waits would swing between nothing and twice the aim.

| single runs | peak ops/s | within 300 ms, of the peak | of renewals | a failure took, p50 and p99 ms | longest with no write |
| --- | --- | --- | --- | --- | --- |
| (1) | 47,000 | 0% | 0% | 1,163; 5,636 | 3,077 ms |
| (2) | 47,500 | 98% | 97% | 28; 120 | 23 ms |
| (3), and 16,384 invitations to retry in place of 4,096 | 45,300 | **0%** | 0% | 2,720; 5,571 | 2,613 ms |
| the same, with the load doubled at once and not over 2 s | 48,700 | **0%** | 0% | 844; 5,571 | 7,862 ms |

**Choice.** The third. The second works, but it trusts that a shorter queue is a quicker one. If a slow disk keeps every wait at 150 ms, it cuts in each period until a fifth of the load is left, and
it refuses a few hundred patient writers for no gain. That is by reasoning, and was not run. The third leaves such a group alone, and its memory of the capacity keeps a passing delay from cutting deep.

**Wrong guesses.** That the third would do as well as the second. We chose it before we had measured it, and **it collapses as the first did.** Once clients send copies, their packets alone fill the links
inwards, and no refusal can help. Also that the quickest batch shows a standing queue, as the quickest packet does in CoDel. Batches are not alike: the quickest is a read that was lucky at each hop, and took 30 to 70 ms while the mean was 130.
So the old rule settled where most calls took over 300 ms, and their clients sent copies.

*Since then* this rule has been [replaced](bear-a-queue-until-it-lasts.md).

## One client's flood

Clients that ask far less than a flood are admitted beyond the limit. A flood used to be one name with seven eighths of all requests, which on a loaded replica is 39,000 a second, and which two clients never are.
It is now the names that ask at least an eighth as much as the busiest, if they make half of all requests.

## Faults at 50,000 ops/s

These are single runs on nine replicas of full size, with 50 MB. A fault lasted 5 s of 15, so it weighs four times what it would in a minute.

| | failed | p99, ms | the worst second's |
| --- | --- | --- | --- |
| one more client keeps 8,192 writes outstanding | none | 180 | 430 |
| 20,000 more clients connect, in a run of 9 s | none | 133 | 164 |
| four replicas are starved; 4,096 invitations to retry | 1.9% | | |
| the same with 16,384, which renewals share | 2 calls | 455 | 1,327 |
| four are paused | 13%, all after they resume | | |

The replicas that resumed fell further behind, from 419 entries to over 1,000, while the others' waits stayed over 100 ms with half of their calls refused. We infer that catching up fills the others' links.
When all 20,000 connections broke at once, under the first rule, 41% and 58% failed, with the generator's cores 85% busy. With five replicas and the same load on each, which leaves the generator room, none failed, and all was well after 2 s.

## The gate of a cold replica

A replica that has yet to read its state has a second rule, which we did not merge with this one. It refuses only the requests whose keys are on disk, by the time that the state machine waits for the disk.
One limit on all requests would refuse the warm ones with them.
