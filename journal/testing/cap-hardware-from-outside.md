# The lab caps disks and links from outside the server

2027-01-05

**Problem.** Keelhaul is meant for slow flash and 100 Mbit/s links, but every test on one machine ran on a fast disk with a
warm page cache. A new design for storage also has to be compared with older builds and with etcd, by one method.

**How we knew.** After a power cut on separate machines with disks of 40 MiB/s, the group took no write for 84 s. The lab's
own `power-cut` scenario passed.

**Options.** For disks: (1) a throttle inside the server, which older builds lack; (2) a control group on the shared file
system, whose journal and write counters all nine replicas share; (3) a loop device and a control group for each replica, which
needs root. For links: `tc` in network namespaces, which needs root and a kernel with `netem`; or the relays that the lab
already had for partitions, which miss the clients' traffic. We built only what we chose.

**Choice.** Option 3, and the relays. The device's own counter then gives the bytes written, with the file system's journal. One script,
`bench/heal`, takes the measurements on one machine and on several. The machines agree on the time of the fault through a key in
the group under test, so the script needs no remote shell.

**Wrong guesses.** The first run of split digests measured nine restarts instead: forging a chunk stopped each worker for 3 to 6 s at
2 GB, and the supervisors replaced the workers. The script now pauses both processes of every replica, and resumes all at
one moment. The benchmark could not show a lost lease, because by default its leases outlast the run. We also expected `grid` to change
2.4 MB/s. With five client machines, 45% of its compare-and-sets lose, and it changes 1.7 MB/s.

## Limits

- Version 1 of control groups does not throttle the kernel's background writeback, only the writes that a replica syncs.
  The code for version 2 has not been run, because our machine has version 1.
- A power cut on one machine keeps the writes that were not synced. It drops the files' contents from the page cache, but
  not the program or the file system's metadata.
- The lab cannot read the keys of a much older build, so it refuses the faults that forge data there. `bench/heal` uses that
  build's own `keelhaul-lab`.
- Timings on one machine were taken on a busy shared machine, and serve only to compare two builds in turns.
