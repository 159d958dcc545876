# Judging real groups

The simulator cannot show that the running program keeps its promises: it has no Go runtime to corrupt, no
kernel and no gRPC. `keelhaul-lab torture` hurts real processes and judges only what clients saw.

## Recording is kept apart from judging

The judge is a pure function of a record, with one verdict for each promise. That lets a test doctor an honest
record and name exactly the checks that must then fail, and lets `keelhaul-lab judge` reread an old run. A check
that examined nothing, or ran out of time, is *undecided* and fails the run. So does a scenario whose fault
found nothing to damage.

To try the judge before there was a server, we pointed it at three etcd 3.7.4 members:

| what was done to etcd | result |
| --- | --- |
| each member killed, then each paused (22,338 answers, 30 unknown outcomes) | all 11 checks that apply held |
| all three put back to a copy of their disks from 2 s before | 7 broke: linearizable, durable, both stamp checks, adds, leases, watches |

## Keeping the search small

Each write with an unknown outcome can double a linearizability search, and faults make many. We did not try the
plain search. Every value is unique and a failed compare-and-set reports what it found, so an unknown write either
was seen, and took effect before that reply, or was not, and can be left out. Keys are retired every 5 s, which
held a key to about 600 requests in the runs above. Retired keys are still read now and then, and all at the end.
Counters need no search: every add is of one, so a total has a lower bound, an upper bound and no twin.

A new epoch starts each key from any value that somebody wrote. Whether the epoch was allowed is its own check.

## When is corruption still "a minority"?

A replica may not notice damage for a while, so its saying `serving` proves nothing. The judge counts a replica
as corrupt until there have been 30 s without any fault, which is what the promise allows. Random runs keep to
one minority between such calms. Recovery ends at a replica's *last* lapse, not its first `serving`: in one
trial a stand-in server on the real supervisor served on after a memory injection, and lapsed 13 s after the last one.

## Faults without root

- **Partitions** go through a relay for each ordered pair. A cut holds bytes back and closes nothing, as a dead
  wire does. Relays cost time on every hop, so only scenarios that cut use them.
- **A full disk** is a file size limit of zero on the live process. It is harsher than the real thing, since
  overwrites fail too. A small tmpfs would be truer, but takes user namespaces, which many machines forbid.
- **Power loss** is not covered: `kill -9` leaves the page cache. That takes other machines, and `--endpoints`.

## Aiming without symbols

- **Counters** are heap words that rose a little at each of three looks, and are not pointers.
- **A forged record in memory** must fool the hash tree. The injector hashes every length of a slab's first block
  until it finds one of the hashes in the heap, changes the chunk, and climbs to the root the same way. In the test
  the real store then passes its own scrub, with a different root. Only other replicas can tell.
- **Telling chunks from the rest.** Our first guess was that a mapping of whole 2 MiB slabs is the store's. It is
  also the size of a C thread's stack, and slabs merge with the runtime's tables: the forgery missed in 4 of 5
  tries. Going by long runs of resident pages, it hit in 15 of 15.
- **Finding the worker.** We found both processes by their command lines, which lie in their memory. After an
  injection into a supervisor, the next two missed its running worker. Now either process leads to the other.

## The first real runs

With 5 replicas and 83 MiB, on a busy machine, no run gave a wrong answer or lost a write. Two of 18 scenarios failed:

- `minority-everything`: a follower whose log files were cut short while it ran lost about 14,000 records, and took
  59 s to be whole again. In the end a new checkpoint cured it.
- `kill-followers`: writes stalled for 53 ms, against a target of 50 ms.

## Two mistakes of ours

- **Wrong answers from a stranger.** One of twelve torture runs side by side broke ten promises. Ports were only
  probed, so two groups could choose the same ones, and one answered the other's clients. With eight groups and nine
  blocks of ports, 2 runs of 8 failed, both with "address already in use"; with each block held, none of 8. The judge now also checks
  which group gave each answer.
- **A check loosened after it failed.** The audit found 11 of 360 leases late, since a restarted majority gives each
  a whole TTL again. We documented that and excused it in the check (fdb89d6). The strict check is back, and
  [a lease's time now survives a restart](36-lease-time-through-restarts.md).

## Timing the watches

A watch that [lagged by a minute](70-a-watch-that-fell-behind.md) passed, because it then ended with an error, and an
ended watch owed nothing. Now each acknowledged write is timed until the watch delivers it *or ends*. It gets 5 s, or
until 30 s after the last fault if that is later. So within a long storm a watch's lag is still not judged.

## Known gaps

- A seed fixes the faults, not the timing, nor what lies at an address. A failure leaves its record, not a replay.
- The bounds on memory and disk use the size that the group itself reports for its state.
- An old mark and old data are never combined, since together they look like a restart.

**Since then.** The slow refill of a log led to [fetching holes in runs](02-one-way-to-catch-up.md). A later stall with
four followers dead led to [a rule on whom to ask](56-four-followers.md).
