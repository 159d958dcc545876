# The torture test records first, and judges the record afterwards

2027-01-04

**Problem.** The simulator cannot show that the running program keeps its promises, since it has no Go runtime to
corrupt, no kernel and no gRPC. `keelhaul-lab torture` damages real processes, and must judge them only by what clients
saw.

**How we knew.** To try the judge before there was a server, we pointed it at three etcd 3.7.4 members. With members
killed and paused, all 11 checks that apply held. With all disks rolled back, 7 broke.

**Options.** Not recorded for the design as a whole. The choices for the linearizability search, for a full disk and for
aiming injections are below.

**Choice.** The judge is a pure function of a record, with one result for each promise. So a test can doctor an honest
record and name exactly the checks that must then fail, and `keelhaul-lab judge` can read an old run again. A check that
examined nothing, or ran out of time, is *undecided* and fails the run. So does a scenario whose fault found nothing to
damage.

**Wrong guesses.** That a mapping of whole 2 MiB slabs is the store's memory. We also made two mistakes: two groups
could choose the same ports, and we once loosened a check after it failed. Each is told below.

## The trial on etcd

| what was done to etcd | result |
| --- | --- |
| each member killed, then each paused (22,338 answers, 30 unknown outcomes) | all 11 checks that apply held |
| all three put back to a copy of their disks from 2 s before | 7 broke: linearizable, durable, both checks of epoch and index, adds, leases, watches |

## Keeping the search small

Each write with an unknown outcome can double a linearizability search, and faults make many such writes. We did not try
the plain search. Every value is unique, and a failed compare-and-set reports what it found. So an unknown write either
was seen, and took effect before that reply, or was not seen, and can be left out. Keys are retired every 5 s, which
held a key to about 600 requests in the runs above. Retired keys are still read now and then, and all of them at the
end.

Counters need no search. Every add is of one, so a total has a lower bound and an upper bound, and no two adds may
return the same total.

A new epoch starts each key from any value that somebody wrote. Whether the epoch was allowed is a separate check.

## When is corruption still "a minority"?

A replica may not notice damage for a while, so its saying `serving` proves nothing. The judge counts a replica as
corrupt until there have been 30 s without any fault, which is what the promise allows. Random runs keep to one minority
between such quiet periods. Recovery ends at a replica's *last* lapse from `serving`, and not at its first `serving`. In
one trial a stand-in server on the real supervisor went on serving after a memory injection, and lapsed 13 s after the
last injection.

## Faults without root

- **Partitions** go through a relay for each ordered pair of replicas. A cut holds bytes back and closes nothing, like a
  dead wire. Relays cost time on every hop, so only scenarios that cut use them.
- **A full disk** is a file size limit of zero on the live process. That is harsher than the real thing, since
  overwrites fail too. A small tmpfs would be truer, but takes user namespaces, which many machines forbid.
- **Power loss** is not covered, because `kill -9` leaves the page cache. It takes other machines, and `--endpoints`.

## Aiming injections without symbols

- **Counters** are 8-byte values in the heap that rose a little at each of three looks, and are not pointers.
- **A forged record in memory** must fool the hash tree. The injector hashes every length of a slab's first block until
  it finds one of those hashes in the heap. It then changes the chunk, and climbs to the root the same way. In the test
  the real store then passes its own scrub, with a different root. Only other replicas can tell.
- **Telling chunks from other memory.** 2 MiB is also the size of a C thread's stack, and slabs merge with the runtime's
  tables. So going by the size of a mapping, the forgery missed in 4 of 5 tries. Going by long runs of resident pages,
  it hit in 15 of 15.
- **Finding the worker.** We found both processes by their command lines, which lie in their memory. After an injection
  into a supervisor, the next two injections missed its running worker. Now either process leads to the other.

## The first real runs

With 5 replicas and 83 MiB, on a busy machine, no run gave a wrong answer or lost a write. Two of 18 scenarios failed:

- `minority-everything`: a follower whose log files were cut short while it ran lost about 14,000 records, and took 59 s
  to be complete again. In the end a new checkpoint repaired it.
- `kill-followers`: writes stalled for 53 ms, against a target of 50 ms.

## Two mistakes of ours

- **Wrong answers from another group.** One of twelve torture runs side by side broke ten promises. Ports were only
  probed, so two groups could choose the same ports, and one group answered the other's clients. With eight groups and
  nine blocks of ports, 2 runs of 8 failed, both with "address already in use". With each block held, none of 8 failed.
  The judge now also checks which group gave each answer.
- **A check loosened after it failed.** An independent test found 11 of 360 leases late, since a restarted majority gave
  each lease a whole TTL again. We documented that and excused it in the check (fdb89d6). The strict check is back, and
  [a lease's time now survives a restart](../storage/replicate-the-ages-of-leases.md).

## Timing the watches

A watch that [lagged by a minute](../clients/read-history-once-for-all-lagging-watchers.md) passed, because it then
ended with an error, and an ended watch owed no events. Now each acknowledged write is timed until the watch delivers it
*or ends*. The watch gets 5 s, or until 30 s after the last fault if that is later. So within a long series of faults a
watch's lag is still not judged.

## Known gaps

- A seed fixes the faults, but not the timing, nor what lies at an address. A failure leaves its record, and cannot be
  replayed.
- The bounds on memory and disk use the size that the group itself reports for its state.
- An old mark and old data are never combined, since together they look like a restart.

**Since then.** The slow refill of a log led to [fetching holes in
runs](../protocol/catch-up-by-fetching-records-by-hash.md). A later stall with four followers dead led to [a rule on
whom to ask](../protocol/ask-the-leader-for-a-missing-batch.md). Old disks are now [among the
faults](a-reboot-in-the-lab-deletes-the-run-directory.md).
