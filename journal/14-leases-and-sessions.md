# Leases, sessions and resets in a machine with no clock

## Leases end by vote

If the leader alone times leases, an election extends them all, and one bad clock
ends them early. A median of clocks is no cure: with five replicas up, three fast
clocks are the median. So no clock is believed alone. Each replica
times each lease for itself, and when its timer runs out it puts a vote in the
log, naming the renewal that it timed. A majority of votes ends the lease; a
renewal or a reset voids them. [Later](36-lease-time-through-restarts.md) we made that time outlive a restart.

Timers are not replicated, so they must heal by themselves. Every tick checks 512
leases against their timers and 64 timers against the store. With 20,000 leases a
tick took 0.17 ms on a busy machine. Two details matter:

- A timer ignores its first tick. Otherwise a replica that wakes from a pause and
  applies a renewal would charge the whole pause to it.
- A tick casts at most 512 votes, and goes on from where the last one stopped.
  Starting from the top, replicas with their timers in different orders could
  repeat different votes for ever. 20,000 leases that run out together end within
  2.5 s of simulated time, even when most replicas have lost their timers.

Votes are marked as such by the replica that batches them, outside the request's own
bytes, so a client cannot cast one even if an edge forgets to check.

## A session never forgets quietly

Remembering duplicates "for a while" applies a late retry twice. Here a write is
applied only if its session exists and its sequence number is at or above the
session's floor and not yet recorded. Every way of forgetting raises the floor or
ends the session, so a late retry is refused.

A row for each response would cost five accesses to the store for a client with
one write in flight. Responses are kept in buckets of 32 instead, the newest in
the session's own row, which makes it two. With 8 million records on a busy
machine a write of the `grid` mix took 5.0 µs with no session, 5.5 µs with 32
pipelined sessions, and 7.0 µs with a session for each of 20,000 clients.

At first only each response was bounded, at 2 MiB. A dozen large ones in a bucket made a row
that was over the 16 MiB of a message, so no checkpoint that held it could be fetched. Now a
bucket takes 4 MiB, and of a response that does not fit it keeps only the fact.

Eviction needs the idle sessions, and an exact list by age would cost every write
two more rows. My first plan was to evict the oldest of the next 16. But sessions
opened together sit together, so the sample would often hold only busy ones. Now a
hand goes round and takes those last used in the older half of the span of uses.

## A reset is lazy unless something is lost

With nothing lost, a reset moves the compacted revision up and changes the epoch,
which is part of every session's key and every vote; later entries clear away what
is stale. It took 10 µs at 2 GB. After a loss it believes only records and leases,
and works out the rest again in one pass: 1.4 s at 2 GB. A key whose lease is lost
is deleted, since it would be a lock that nobody can ever lose.

## What testing found

- Random damage to rows left a record with an empty key that no request could
  delete. Mending now drops it.
- Of seven faults put in by hand, the tests caught six. They missed "count votes
  for an earlier renewal", because the check that a lease lasts did not notice
  that it had ended already. It does now.
