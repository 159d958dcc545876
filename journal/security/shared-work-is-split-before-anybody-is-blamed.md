# Shared work is split before anybody is blamed, and whoever starts it pays

2027-01-05

**Problem.** The new limits charge each request to its client. But a replica also works for many clients at once: it
reads history for all its watches, votes on all leases, and logs a request before it judges it. There one limited client
could still hurt the others. And some limits refused an honest fleet that shares one certificate.

**How we knew.** Somebody who wrote none of the limits attacked them, by reading and then by running. Each figure is one
run on a busy shared machine. "Real" means three replicas on loopback; the rest ran on the state machine alone.

| found | before | now |
| --- | --- | --- |
| a limited client widens a shared read of history until it is too large (real) | a watch of an unrelated key ended | it gets its event |
| it watches one costly revision again and again: another's writes in 6 s (real) | 42 | 698 |
| in debt, it keeps sending puts of 1.4 MB: another's median write (real; 5 ms alone) | 322 ms | 38 ms |
| its 250,000 leases run out together: another's lease of 2 s ends after | 6.6 s | 2.0 s |
| sessions of 20,000 controllers with one name, while abandoned ones fill the pool | 8,192 | 20,000 |
| that fleet's 50,000 writes a second of 30 bytes | 40,365 served | all |
| its 25,000 writes a second of 256 bytes | 16,734 served | all |

**Options.** For the read that is too large: (1) a read for each client, which multiplies 2,000 names by one scan; (2)
end the watches that overlap the large keys, as before, though a watch without `prev_kv` may need a thousandth of those
bytes; (3) repeat the read for each half of its watchers. For its cost: (a) time it, which also counts round trips and
elections; (b) charge it to the name's budget for reads, so that a fleet's watches would refuse its own reads; (c) a
budget of its own.

**Choice.** (3) and (c). A watch ends only if it asks for all the events that were too large. The state machine reports
what a read cost, and the names whose watchers chose its start share that, at 8 million units a second each. A revision
that costs over 32 million counts as too large; before, it ended every stream in the read with an error. Access control
holds back a name's large writes after one is refused. When more leases are due than a tick takes, 32 of each other
owner go out of turn. A name always has room for a third of the sessions. Work and history each have their whole budget,
where they had shared one.

**Wrong guesses.** We suspected that replicas could disagree on charges, because a chunk that moves in memory is charged
for its hash again. But a second move in one run depends only on the chunk's size. We had believed that history took at
most half of the state machine: a read's effort follows the last read's duration, so costly reads ran back to back. And
our first test of that counted cheap reads as costly ones.

## The two attacks on history

A read names its watchers' ranges in at most 256 KiB, and widens them to fit. One watch with a key of 300 KB widened it
to all keys, and turned on old values for everybody. Its owner then deleted 70 MB of its own. Nobody watched those keys,
so every watch in the read ended.

An event for a key's last change in a page needs a lookup of that key. The client put 2,000 tiny keys in one revision,
put a value of 1.4 MB beside them, and deleted them. Each lookup then hashed that value: 14 million units for one small
revision. A new stream for each try escaped the throttle on streams.

## What held

- **Run.** A limited name that floods renewals left another's calls at about 40 ms, with none refused. 20,000 names with
  a certificate each were never refused, at 25,000 writes a second of 1 KB or 480 of 50 KB. With one limited name, 500
  contenders all got one lock, and 6,000 watches resumed from 300,000 events back in 20 s.
- **Read only.** We found no unkeyed hash that stands for a client's bytes, no state that a read leaves behind for the
  next entry, and no costly step before an unknown caller's certificate or token is checked. We ran no new floods at the
  ports.

## What is left

- **One name cannot be told from one attacker.** A fleet with one limited certificate gets 7,900 of 25,000 writes a
  second of 1 KB, and 170 of 480 of 50 KB. Of 2,000 that queued for one lock at once, 383 were refused until clientv3
  gave up; with all rights none was. A free allowance for each request would fix the first, and would let one name turn
  the history over in seconds. A weight in the certificate would fix both, and is a number for the operator to guess.
- **The queue is first come, first served.** With 18,000 small puts in flight from one name, another's median write took
  235 ms.
- **One costly revision still holds a replica up,** for about 0.3 s in the test above, as often as the budget allows.
- **Long keys.** With 5,000 keys of 128 KiB that share a prefix, deleting 500 at a time took a worker to 3,733 MiB,
  against a bound of 3,704. The likely cause is that the index keeps a copy of each chunk's bound, which the state's
  size does not count.
