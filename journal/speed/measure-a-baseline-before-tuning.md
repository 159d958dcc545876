# Commit `899ed6f`, untuned, is the baseline for speed

2027-01-04

**Problem.** Commit `899ed6fe6b0a` is the first that serves a region's load from start to finish. Nothing in it is
tuned. This page records how fast it was, beside etcd 3.7.4.

**How we knew.** We measured on a quiet 32-core virtual machine (AMD EPYC), which ran all nine replicas and the load
generator. Runs of etcd and of Keelhaul alternated, three of each, with a fresh group and 2 GB of fresh data for each
run.

**Options.** None: this page records a measurement. The peak of `grid` through etcd's API was 63,827 to 66,272 ops/s for
Keelhaul, and 25,021 to 33,647 for etcd. Keelhaul's replicas together used 22 cores at 10,000 ops/s, and 22 to 24 in
every other phase.

**Choice.** These figures are the baseline. etcd's half of the first sitting failed through a mistake in our method. So
**etcd's throughput and waits come from a later sitting that day, on another machine of the same kind**, and a ratio
between the two tables is only approximate.

**Wrong guesses.** We ran our script with 20,000 leases, having tried its time limits with only 50. That mistake lost
etcd's first reports (see below).

## Keelhaul

Each cell has runs 1, 2 and 3. All rows but one go through etcd's API, over 1,000 connections. No request failed, no
answer was wrong and no epoch ended.

| phase | ops/s | p50 ms | p99 ms | server CPU, µs/op | largest RSS, MB |
| --- | --- | --- | --- | --- | --- |
| `grid`, 10,000 offered | 9,995; 9,976; 10,022 | 6.1; 6.4; 6.5 | 15.4; 16.1; 15.0 | 2,194; 2,152; 2,212 | 3,260; 3,236; 3,249 |
| `grid` peak | 66,272; 64,191; 63,827 | 53; 53; 52 | 168; 191; 199 | 358; 368; 374 | 3,277; 3,274; 3,282 |
| `writes` peak | 44,837; 43,752; 44,765 | 78; 77; 80 | 229; 307; 221 | 516; 526; 531 | 3,510; 3,499; 3,508 |
| `reads` peak | 98,046; 100,014; 99,676 | 36; 35; 35 | 126; 124; 127 | 241; 235; 239 | 3,455; 3,467; 3,442 |
| `grid` peak, own API | 87,925; 88,744; 84,392 | 80; 81; 68 | 240; 221; 299 | 260; 256; 267 | 3,393; 3,396; 3,397 |
| `grid`, 50,000 offered | 50,028; 50,010; 49,988 | 28.9; 28.2; 27.1 | 115; 112; 117 | 479; 479; 479 | 3,403; 3,395; 3,389 |

Loading, disk and restart, from the first sitting:

| | Keelhaul | etcd 3.7.4 |
| --- | --- | --- |
| loading 2 GB, s | 53; 56; 52 | 111; 78; 80 |
| disk of all nine at the end, MiB | 34,462; 34,331; 34,543 | 28,009; 28,298; 28,358 (after less work) |
| from `kill -9` of all nine until all say `serving`, s | 13.5; 14.4; 12.8 | not measured |

At a low rate the cost hardly depends on the number of operations. At 50,000 ops/s the machine is nearly full: the
generator itself ran 16 to 18 ms late at p99 (under 2 ms at 10,000), which the waits include.

## etcd, from the later sitting

The machine again had 32 cores (AMD EPYC, family 25, model 1). The phases and flags were the same, but the generator was
that of commit `2ac32582e735` and was given `--lease-ttl 30m`. Each cell has runs 1, 2 and 3. A failed request counts as
infinitely slow.

| phase | ops/s | failed | p50 ms | p99 ms | server CPU, µs/op | largest RSS, MB |
| --- | --- | --- | --- | --- | --- | --- |
| `grid`, 10,000 offered | 10,057; 9,981; 10,014 | 0 | 11.8; 5.7; 6.0 | 57; 401; 434 | 1,357; 1,453; 1,443 | 4,831; 4,410; 4,422 |
| `grid` peak | 25,648; 33,647; 25,021 | 0 | 56; 53; 59 | 252; 223; 406 | 771; 656; 875 | 5,917; 5,550; 5,475 |
| `writes` peak | 12,793; 19,597; 19,698 | 0; 7%; 9% | 96; 79; 72 | 942; ∞; ∞ | 1,462; 1,066; 1,063 | 6,144; 6,076; 6,019 |
| `reads` peak | 51,459; 62,833; 65,779 | 0 | 37; 30; 29 | 133; 100; 84 | 403; 356; 341 | 6,577; 6,485; 6,438 |
| `grid`, 50,000 offered | 17,440; 21,688; 21,822 | 66%; 57%; 56% | ∞ | ∞ | 1,135; 928; 941 | 7,172; 7,115; 7,005 |

Loading took 121, 79 and 85 s, and the nine members ended with 27,578, 28,424 and 27,795 MiB on disk. Other tenants
disturbed run 1: the machine's CPUs waited 402 s in all for the host, against 3 s in each of the other runs. We did not
keep the kinds of failure. At 50,000 ops/s the generator ran 0.8 to 2.5 s late at p99, so those failures may include
requests that it never sent.

## What went wrong with etcd the first time

Each phase had a time limit, so that a collapsed group could not hang the run: 40 s for the first phase and 35 s for a
peak. After measuring, and before it prints its report, `keelhaul bench` revokes its 20,000 leases. etcd was still
revoking when the limit came, in all twelve of these phases, and their reports were lost. That left too little of the
run's 262 s for the phase at 50,000 ops/s. This says nothing about how etcd served the load itself.

The generator now gives up revoking after 4 s. The long time to live keeps the leases that are left from expiring in a
later phase.

## Commands

    go build -o bin/keelhaul ./cmd/keelhaul
    bench/build

    # One of these two groups.
    BASE_PORT=12379 bench/etcd start group; http=12379 outstanding=2048
    bin/keelhaul init --dir group --base-port 12379; http=12381 outstanding=4096
    for n in {1..9}; do setsid bin/keelhaul serve --config group/r$n.toml & done

    seed=$RANDOM
    run() {
        bin/keelhaul bench --json --seed $seed --size 2GB --warm-up 2s \
            --endpoints $(seq -s, -f 127.0.0.1:%g 12379 10 12459) \
            --metrics $(seq -s, -f http://127.0.0.1:%g/metrics $http 10 $((http + 80))) "$@"
    }
    run --load-only
    run --rate 10000 --duration 15s
    for mix in grid writes reads; do run --peak --duration 10s --concurrency $outstanding --mix $mix; done
    run --peak --duration 10s --concurrency 8192 --api keelhaul    # Keelhaul only
    run --rate 50000 --duration 30s

Last, we sent `kill -9` to the nine process groups, started the replicas again once they were gone (0.3 s, which is
counted), and polled every `/status` ten times a second.

## Where this falls short of the full benchmark

- Phases last 10, 15 or 30 s instead of 60 s, after a warm-up of 2 s instead of 5 s. A short phase can miss periodic
  work, such as a checkpoint or a compaction.
- The phases of a run share one group, in the order above, instead of each having a fresh group.
- Each peak was taken at one concurrency, which may not be the best. Its waits are those of a closed loop.
- Nothing was run with a connection for each controller, and only `grid` ran in an open loop.
- The restart had no load on it, and the page cache was warm.
