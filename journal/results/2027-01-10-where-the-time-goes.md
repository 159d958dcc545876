# Where the time goes

2027-01-10

**The question.** On separate cheap machines, where does the main job's time go: when calm, past its limit, after a power cut, and with 200,000 controllers behind gateways?
One machine of 32 cores cannot say. It gives a replica one core when there are gateways, leaves the clients' links uncapped, shares one disk, and keeps unsynced writes in a power cut.
The least that answers it is nine replicas of three cores, eight machines of four for the load, and, for the fleet only, twelve gateways of three.

**The method.** AMD EPYC virtual machines, with the caps of *cheap*, and each program pinned to two of its machine's three cores. The state has 2 GB, and each controller has TLS and its own rights.
The machines' traffic passes through tunnels, which run on all three cores. Packets may have 60,000 bytes. A power cut lasts 5 s, is silent, and drops the writes that were not synced.
`bench/sample` recorded each machine twice a second, and `bench/where` summed that up. Its own scrapes cost a gateway 5% of its work. Profiles divide up the program's share.
The hosts took up to 1.5 cores from two of the nine replicas, and up to 2.4 from the load's machines. These are single runs of `b2c32617`.

## The table

Seconds count from the machines' start. With nine machines, 90% is the eighth. A machine's use is the median's, while the first 90% were at work.

| job | took | the limit, and how it was counted | half; 90%; the last | computing, cores | sending | disk | waiting, and for what | why the last were last |
|---|---|---|---|---|---|---|---|---|
| `grid`, 50,000 ops/s | p50 98 ms, p99 348; 0.02% refused | 34 ms: three round trips and a sync of 4 | a batch's mean wait, by replica: 78; 90; 97 ms | program 0.97; tunnels and kernel 1.02; host 0.15; idle 0.71 | 40 of 100 Mbit/s | 10% busy; 20 of 40 MiB/s | **for a core:** 1.6 threads were ready and had none. Of a batch's 78 ms, 24 are round trips and the sync | a slower machine, and copies of calls |
| `grid`, 75,000 | 55,400 served | 130,000 or so, when the link is full | 121; 169; 177 ms | 0.97; 1.15; 0.12; 0.69 | 42 | 7% | the same. The program gets no more, since the packets' cost rises | the same |
| a power cut: reading the log, and the roll call | 2.4 s | under 0.1 s: a few round trips | 1.4; 1.7; 2.2 s, and all vote at 2.4 | not sampled | | | all wait for the last, by design | a slower machine |
| replay, to the first write | 8.0 s | 4 s to stream the 150 MB that it reads; 6 s as the 18,000 reads that it makes | 8.9; 11.6; 12.2 s | 1.09; 1.10; 0.29; 0.46 | 48 in, of handshakes and refused calls | **2,570 of 3,000 reads a second** | for the disk, and 2.6 threads for a core | the two slower machines |
| warming, to the whole load | **not in 75 s;** 50 to 70% were served | 60 s to read 2.5 GB of chunks | none had finished | 0.97; 0.98; 0.37; 0.65 | 25 | 25 MiB/s, 1,900 operations; 17% | batches waited 130 to 300 ms for cold chunks, so calls were refused | all were alike |
| 200,000 behind 12 gateways: a request | p50 75 ms, p99 490; 0.1% refused | 44 ms: four round trips and a sync | | a replica 0.91, a gateway 0.55 | 14 and 12 | 13% | for rounds, and behind a dispatch | |
| a dispatch | 1.3 to 2.8 s | 0.3 s: a write, and 16,700 sends of 15 µs | controllers: 0.39; 0.8; 1.3 to 2.8 s | as above | | | for their turn at a gateway's one loop | not isolated: one of the load's machines had lost 2.4 of its 4 cores, and three gateways one of 3 |
| the first one after four replicas were killed, 2.4 s before | 1.4 s, and nobody reconnected | the same | 0.41; 0.70; 1.4 s | | | | | |
| a gateway killed | all back in 11 s | 2 s: 1,500 handshakes of 1.3 ms at each of the rest | | | | | for the next renewal, to find the connection dead | |
| the replicas lose power | 99% back in 51 s; 15 not in 70 | 19 s: the first write, and then 16,700 handshakes on two cores | 26; 39; over 70 s | a gateway 1.45, the load 2.0 | 24 | as in warming | **for handshakes:** all 200,000 reconnect, since renewals have no answer for 5 s | the load's own handshakes ran up to 29 s late; back-off |
| the gateways too | 68 s | the same | 18; 31; 68 s | | | | the same | the same |

A calm replica's program, under `grid`: applying 31%, the clients' loop 18 to 25%, the checkpointer 14%, the node 6 to 10%, the scrub 6%, and the log 4%.
With 200,000 leases: the checkpointer 22%, applying 19%, the node 13%, the scrub 12%, and the leases' tick 9%.
A gateway in a wave of reconnects: TLS 33%, of which a third is ML-KEM, the collector 24%, its loop 13%, and the read that each new watch makes 7%.

## What it says

- **Machines are busy, and half of that is not the program.** Packets cost as much as all else. Behind gateways a replica handles 3,900 packets a second and not 25,500. `grid` then has a p50 of 74 ms and a p99 of 162, with none refused.
  Offered 100,000, it serves 84,000, with applying at 41% and the checkpointer at 29%, and the busiest links at 85 Mbit/s.
- **After a power cut, machines mostly wait.** A cold chunk holds up all that is behind it, while the disk is far from full.
- **Pushing found a fault that no smaller run had.** The fleet's run ends by changing all 200,000 setpoints at once. That began a second wave of reconnects, which lost 1,052 leases, and
  [left a gateway collecting garbage without pause](../bugs/a-gateway-collected-garbage-without-pause.md). In a second run two gateways stayed for 12 s with a slow replica, and lost 10,000 clients each. The others were soon full, and 1,599 leases ended.
  The faults themselves cost no lease.

## After the changes

**The questions.** Do the fixes end the fleet's second wave? Does a fleet of 90,000 with no gateway outlive four deaths here, as it does on one machine? And is `grid` any better than at `00e228b`?
The replicas' and the load's machines were the same, and the gateways' were new. The fleet's runs are single ones, built without the compiler's profile.

| job | took | the limit | half; 90%; the last | computing, cores | why the last were last |
|---|---|---|---|---|---|
| 200,000 at `36cd2e43`: a dispatch | 0.9 to 2.0 s | 0.3 s | half at 0.39 s, and 99% at 0.7 to 1.9 | a replica 0.97, a gateway 0.49 | not isolated |
| one made as four replicas died | 2.8 s, and nobody reconnected | the same, and an election | half at 0.8 s, and 99% at 2.6 | | gateways had to move |
| the replicas lose power | all back in 42 s, and **no lease lost,** in the change of all setpoints either | 19 s | 21; 32; 42 s | | the first write took 11 s, and the load's handshakes ran up to 8 s late |
| 90,000, no gateway, four killed, before [the rules for a wave](../clients/a-wave-must-not-feed-itself.md) | **a collapse:** 27,000 were in touch after 40 s | 5 s: 8,000 handshakes for each survivor | | program 1.5; idle 0.45 | refused renewals, and an election |
| with spared renewals alone | 20,000 left at the first election; 61,000 were in touch after 40 s | | | 1.4 | the same election |
| with the grace too | 96% were back after 56 s, and 198 leases ended | | 90% at 43 s; 102 not in two minutes | handshakes 21% and the collector 27%, in the run before | survivors kept 94% of their own. They elected a leader about every 10 s |

`grid` at 50,000 was run for 30 s at a time, a minute after a restart, with no cap on the disks. No answer was wrong.

| state | program | refused | p50, p99, ms | a batch's wait, ms | the host took, cores |
|---|---|---|---|---|---|
| fresh | `00e228b` | none in five | 93, 344; 90, 365; 98, 377; 96, 356; 112, 377 | 74; 76; 76; 83; 98 | 0.22; 0.14; 0.19; 0.25; 0.21 |
| a copy of that, in turns with the last three of those | `e3ba311c` | **11%; 2.7%; 1.6%** | 152; 112; 122 | 136; 103; 101 | 0.26; 0.20; 0.29 |
| after an hour of faults and fleets | `e3ba311c` | **18%; 14%; 17%** | 190; 182; 231 | 143; 141; 172 | 0.26; 0.48; 0.43 |
| the same | `b2c32617` | **8%** | 141 | 125 | 0.21 |

**So at their limit these machines now refuse calls that `00e228b` served.** The program takes the same 1.1 cores. On the fresh state most refusals came in spells of a few seconds, and in the first run one replica was still catching up.
We have not found which change did it. On the older state the checkpointer is 21 to 25% of a replica, and not 14%; `00e228b` was not tried on such a state.

## What stands in the way

- **Calm:** a replica gets about one core, and clients' packets take another. Applying is a third of the first, and [its profile is flat](../speed/trim-a-flat-profile.md). Gateways take the packets away.
- **A power cut under `grid`** was not run again here. The disk allows 99% of the load only after about 40 s.
- **A power cut under a fleet:** a controller leaves after 5 s without an answer, and the group takes longer than that to write. So all shake hands again, at 1.3 ms or more each.
- **A wave at a replica:** the collector scans the connections' memory, and its room for garbage ignores them. We suspect it of the stalls that cause the elections, but did not trace those.
