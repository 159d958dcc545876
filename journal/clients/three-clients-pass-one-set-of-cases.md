# The clients for Python and C are thin, pass Go's cases, and date a value only by a read

2027-01-08

**Problem.** Field controllers run C and Python. Each author had to write failover, lease deadlines and the resuming of watches, and a controller that booted while cut off had no setpoint.

**How we knew.** An independent tester's controllers over etcd's JSON took 169 lines of Python and 221 of C. While a replica hung, their setpoints came up to 15 and 19 s late.

**Options.** For the clients: bindings to one C library, gRPC in each language, or two small clients of the HTTP API. The first needs a compiler at `pip install`, and the second is large on a
32-bit device. For the age of a last known value: (1) the time since a watch's last event or heartbeat; (2) the time since the last answered read was sent. Only the last of each was built.

**Choice.** Two clients with the same rules: stay with one replica, leave it after 1 s of silence (1.2 s in a watch), and double that after each round. A follower uses its watch only as a bell, and then reads.
A heartbeat can lie in a socket's buffer while its process is paused, so (1) can call an old value fresh. A watch that resumes would also replay every setpoint of the outage. Reading avoids both, and costs
a read for each change and one in 10 s: 2,000 a second for a region.

**Wrong guesses.** We thought that a save of the setpoint was too small to matter in C, and that a loop to the end of a file ends. See "What failed".

## Details

- **libcurl sends a POST again by itself** if a connection that it has reused closes without a reply. Its callback before each request (`CURLOPT_PREREQFUNCTION`) refuses the second. That also tells exactly
  whether a write has left, and so "unavailable" from "unknown".
- **A write without a sequence waits out its whole timeout** on one replica. The design gave it 1 s, but it can go nowhere else, and an election would make its outcome unknown for nothing.
- **A renewal that set out before a lock was won does not count** for that lock, since it had no fence.
- **In C a callback may wait for the group.** The loop is entered again, and renews leases but calls nothing back. What a callback closes is freed after it.
- **The file has a CRC over the key and the record,** in one form for all three. An unchanged value is saved every ten minutes, so after a restart its age errs upwards.
- **The ARM build is run,** under qemu, on Debian's armhf packages unpacked into a folder. Tokens and epochs need more than 32 bits, which a compiler alone would not show.

## The cases

A driver in each language reads commands, and the cases are written once, in Go. Each has a real replica of its own behind three relays, which drop, cut and flip. We broke the clients in 23 ways, in two
batches (no guard against libcurl's repeat, no digest, no seal, no fence in a renewal, no resuming, no failover, a wrong age and so on). The case meant for each failed.

## The examples through faults

`clients/check -v -run Examples`: four controllers (Go, Python, C with sanitizers, C on emulated ARM) and three TLS replicas, on two to four cores of a busy machine. Each replica hangs in turn, the leader is killed, each
controller is paused with the lock and killed twice, and all replicas reboot. In four runs all 7,448 readings counted once, and none of 563 holds overlapped.

| while a replica hung | Go | Python | C | C on ARM |
| --- | --- | --- | --- | --- |
| a setpoint's median delay | 3 to 5 ms | 4 to 9 ms | 4 to 10 ms | 5 to 12 ms |
| its worst | 0.98 s | 1.14 s | 1.18 s | 1.21 s |
| its worst with nine replicas on four cores (`-replicas 9`) | 0.06 s | 1.22 s | 1.11 s | 1.35 s |
| and on two cores, with `-rounds 3` | 0.23 s | 1.31 s | 1.74 s | 2.17 s |

The delay is from a write's confirmation until the controller has that value or a later one. The aim is 2 s. The emulated controller missed it in the last run, where thirteen programs shared two cores;
we did not trace that. In those two runs all 15,620 readings counted once, and none of 1,040 holds overlapped.

## What failed

- The sanitizer found that a lock's fence was never freed.
- With nine replicas on two cores, the ARM controller twice stopped taking the lock. A trace showed it adding ten readings a second, which was the meter's rate, so it never reached the end of the log.
  The examples now send a hundred at a time. The C follower had also synced its file at each of ten changes a second, in the program's only thread. It now rests for a second between saves.
