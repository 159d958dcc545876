# Overload and the peak against b4ced4d7

2027-01-10

`b4ced4d7` and `6d16fe9c` took turns, three runs each, on a virtual machine with 32 cores (AMD EPYC) and 128 GiB that ran nothing else. There were nine replicas, and both sides got the rig and the load generator of `6d16fe9c`.
No run was dropped. The commands need root, and are run in a checkout of `6d16fe9c`:

    mkdir ../old && git archive b4ced4d7 | tar -x -C ../old
    go -C ../old build -o bin/keelhaul ./cmd/keelhaul
    go build -o bin/keelhaul ./cmd/keelhaul

## Overload and a stall, with hasty clients

    for turn in 1 2 3; do for side in ../old/bin/keelhaul bin/keelhaul; do
        bench/measure --side $side --api etcd --replica-cores 1 --size 50MB --controllers 15000 --disks /dev/shm --warm-up 4s --duration 10s \
            --times-peak 2 --then '--times-peak 3' --then 'stall --times-peak 0.9 --duration 18s' -- --concurrency 8192
    done; done

Each run finds its own peak, under the caps. Cells for an overload are the percentage of that peak that was served within 300 ms, and the percentage of renewals that were. The stall's are seconds from its end; the window ended 10 s after it.

| run | commit | peak, ops/s | twice | three times | stall: first write | four fifths | 99% answered | 99% prompt |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `b4ced4d7` | 49,878 | 98 / 86 | 98 / 80 | 0.4 | 7.0 | 5.0 | >10 |
| 2 | `6d16fe9c` | 76,164 | 71 / 81 | 0 / 0 | 0.3 | 4.0 | >10 | >10 |
| 3 | `b4ced4d7` | 68,152 | 77 / 86 | 25 / 29 | 1.0 | 10.0 | >10 | >10 |
| 4 | `6d16fe9c` | 66,708 | 60 / 70 | 0 / 0 | 0.2 | 7.0 | >10 | >10 |
| 5 | `b4ced4d7` | 61,332 | 85 / 85 | 91 / 77 | 0.1 | 10.0 | >10 | >10 |
| 6 | `6d16fe9c` | 58,972 | 84 / 88 | 9 / 9 | 0.1 | 7.0 | 8.0 | 8.0 |

**The rig ran late in every stall, and in every collapse.** Cells are the p99 of the generator's lateness and of the network's, in ms, and how busy the load's cores were. The network's figure stops at 100.

| run | twice | three times | not sent of those | stall | not sent of those |
| --- | --- | --- | --- | --- | --- |
| 1 | 2 / 0.8 / 50% | 1 / 0.9 / 58% | 0 | 1,393 / 100 / 42% | 36,035 |
| 2 | 1 / 1.0 / 59% | 557 / 100 / 96% | 591,923 | 451 / 100 / 50% | 142,501 |
| 3 | 1 / 0.9 / 58% | 803 / 100 / 84% | 259,682 | 352 / 100 / 49% | 108,919 |
| 4 | 508 / 1.8 / 67% | 786 / 100 / 97% | 840,219 | 414 / 100 / 52% | 100,947 |
| 5 | 1 / 0.8 / 56% | 1 / 1.0 / 66% | 0 | 336 / 100 / 43% | 77,339 |
| 6 | 2 / 1.1 / 55% | 1,016 / 100 / 93% | 278,932 | 393 / 100 / 41% | 65,800 |

Calls were not sent when 100,000 were waiting in one of the generator's two processes. The host took at most 0.3% of the time. No answer was wrong, and no lease was lost.

## The same, with Keelhaul's client

The command had `--api keelhaul`, `--duration 7s`, and `--outstanding 500000` after `--`. No call went unsent for that limit.

**These runs say little about either commit.** They were on another such machine, whose host took up to 44% of the time. The generator ran late in every window, and in the overloads its cores were 86 to 99% busy, also when nothing was stolen.

| run | commit | peak, ops/s | twice | three times | stall: 99% answered | 99% prompt | generator late in each, p99 ms | stolen in each, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `b4ced4d7` | 23,924 | 11 / 13 | 0 / 0 | 8.0 | >10 | 1,442; 3,768; 336 | 44; 35; 15 |
| 2 | `6d16fe9c` | 45,245 | 4 / 4 | 0 / 0 | 10.0 | >10 | 1,393; 7,078; 381 | 24; 29; 25 |
| 3 | `b4ced4d7` | 40,879 | 52 / 50 | 0 / 0 | 8.0 | 9.0 | 414; 1,475; 311 | 0.6; 0; 0 |
| 4 | `6d16fe9c` | 49,872 | 0 / 0 | 0 / 0 | 9.0 | >10 | 1,638; 3,277; 532 | 20; 17; 6 |
| 5 | `b4ced4d7` | 43,618 | 2 / 2 | 0 / 0 | 10.0 | >10 | 795; 3,113; 176 | 17; 24; 8 |
| 6 | `6d16fe9c` | 50,227 | 0 / 0 | 0 / 0 | 10.0 | >10 | 1,884; 3,932; 590 | 16; 16; 4 |

No answer was wrong, and no lease was lost.

## The peak

On a third such machine, with at most 0.3% stolen, two cores a replica and no caps:

    peak() { timeout 42 bench/measure peak --side $1 --mix grid --then '--mix writes' --size 100MB --plain --connections 1000 \
        --disks /dev/shm --warm-up 3s --duration 7s -- --concurrency $2; }
    for turn in 1 2 3; do peak ../old/bin/keelhaul 6144; peak bin/keelhaul 6144; peak etcd 2048; done

| | `b4ced4d7` | `6d16fe9c` | etcd 3.7.4 |
| --- | --- | --- | --- |
| `grid`, ops/s | 165,543; 183,429; 183,424 | 182,696; 186,584; 190,321 | 25,340; 26,401; 25,388 |
| µs an operation | 90; 78; 78 | 77; 77; 77 | 449; 432; 444 |
| p99, ms | 92; 96; 80 | 77; 72; 74 | 233; 240; 248 |
| `writes`, ops/s | 79,540; 97,019, and 0.03% failed; 104,686 | 101,471; 108,456; 112,839 | cut off |
| µs an operation | 191; 160; 148 | 153; 146; 134 | |
| p99, ms | 209; 270; 201 | 135; 119; 111 | |

By medians, `grid` is 7.3 times etcd, and was 7.2; the target is 10. It gained 2%, and `writes` 12%, but the ranges overlap in both. No answer was wrong.
Our limit of 42 s ended all three of etcd's runs during `writes`. Leave `timeout` out to get those figures.

## Not run

- `grid` at 50,000 ops/s and 2 GB under the caps, and the power cut.
- etcd's peak on `writes`, any other `--concurrency`, and the peak with TLS.
- An overload with etcd's real client, or with a generator that keeps up with Keelhaul's.
- Both commits at one fixed overload, which would show whether `6d16fe9c` collapses sooner. At about 180,000 offered it did, in one run, and `b4ced4d7` did not.
- Windows of 60 s, or long enough to see most stalls' recovery.
