# A lease ends by a majority's vote, and a session refuses what it has forgotten

2027-01-04

**Problem.** The state machine has no clock, yet leases must end on time, and a retried write must not be applied twice.
If the leader alone times leases, an election extends them all, and one bad clock ends them early. If duplicates are
remembered "for a while", a late retry is applied twice.

**How we knew.** Not recorded.

**Options.** For leases: the leader's clock; a median of clocks, but with five replicas up, three fast clocks are the
median; or a vote. For sessions: a row for each response, which costs five accesses to the store for a client with one
write in flight; or buckets of 32 responses, the newest in the session's own row, which costs two.

**Choice.** No clock is believed alone. Each replica times each lease itself. When its timer runs out it puts an expiry
vote in the log, naming the renewal that it timed. A majority of votes ends the lease, and a renewal or a reset cancels
the votes. Sessions use buckets, and refuse any write that they may have forgotten.

**Wrong guesses.** Our first plan for evicting idle sessions was to take the oldest of the next 16. But sessions that
were opened together are stored together, so the sample would often hold only busy sessions. And at first only each
response was bounded, at 2 MiB, and not each bucket (see below).

## Lease timers

Timers are not replicated, so they must repair themselves. Every tick checks 512 leases against their timers, and 64
timers against the store. With 20,000 leases a tick took 0.17 ms on a busy machine. Two details matter:

- A timer ignores its first tick. Otherwise a replica that wakes from a pause and applies a renewal would charge the
  whole pause to that renewal.
- A tick casts at most 512 votes, and goes on from where the last tick stopped. If each tick began at the top, replicas
  with their timers in different orders could repeat different votes for ever. 20,000 leases that run out together end
  within 2.5 s of simulated time, even when most replicas have lost their timers.

The replica that batches an expiry vote flags it outside the request's own bytes, so a client cannot cast a vote even if
an API handler forgets to check.

## Sessions

A write is applied only if its session exists, and its sequence number is at or above the session's floor and not yet
recorded. Every way of forgetting a response raises the floor or ends the session, so a late retry is refused.

With 8 million records on a busy machine, a write of the `grid` mix took 5.0 µs with no session, 5.5 µs with 32
pipelined sessions, and 7.0 µs with a session for each of 20,000 clients.

A dozen large responses in a bucket made a row that was over a message's limit of 16 MiB, so no checkpoint that held the
row could be fetched. Now a bucket takes 4 MiB. Of a response that does not fit, it keeps only the fact that the write
was applied.

Eviction needs the idle sessions, and an exact list by age would cost every write two more rows. So a clock algorithm
goes round the sessions, and evicts those that were last used in the older half of the span of uses.

## A reset does little unless something is lost

With nothing lost, a reset moves the compacted revision up and changes the epoch, which is part of every session's key
and every expiry vote. Later entries clear away what is stale. Such a reset took 10 µs at 2 GB. After a loss the reset
believes only records and leases, and rebuilds the rest in one pass: 1.4 s at 2 GB. A key whose lease is lost is
deleted, since it would be a lock that never expires.

## What testing found

- Random damage to rows left a record with an empty key, which no request could delete. Repair now drops such a record.
- Of seven faults put in by hand, the tests caught six. They missed "count votes for an earlier renewal", because the
  check that a lease lasts did not notice that the lease had already ended. It does now.

**Since then.** A lease's elapsed time [survives a restart](replicate-the-ages-of-leases.md).
