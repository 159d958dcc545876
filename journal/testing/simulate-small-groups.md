# Simulate groups of one and three, because they find more bugs

2027-01-05

**Problem.** Seeds of 3, 5 and 9 replicas had nearly stopped failing. Twenty-five thousand more gave one failure, and
that was the simulator's own. A fault that must hit every replica within one second is rare among three replicas, and
common in a group of one.

**How we knew.** We ran 8,000 seeds of one replica, which took 33 s, and two failed. Nothing in those bugs was peculiar
to a group of one.

**Options.** (1) More seeds of every size and class, where some kinds of failure came once in 100,000 to 200,000 seeds.
(2) Small groups in the classes `wreck` and `arbitrary`, which had nearly all of those failures and are also the
cheapest. In `wreck` alone, 11 of 16,000 seeds of one replica failed, and one of 16,000 of three.

**Choice.** The second. The worst bug that it found, an epoch that was used twice, has [its own
page](../protocol/an-era-waits-for-the-clock.md). The others are below. Afterwards a million seeds held: 10100000000 and
on took two and a half hours on 32 cores.

**Wrong guesses.** Two seeds had failed in the 60,000 before that million, so we had expected to start it again. We
nearly called one test wrong when the bug was real (the alarm, below), and once suspected the code when the test was
wrong. And one fix added state with no invariant of its own: **in a system like this, every fix is new state that can be
corrupted.**

## Four small bugs

Each has a scripted test that failed before.

- A corrupt reading of the clock was used before the next tick replaced it, and named an epoch 50 years ahead. An era is
  now named only in a step that has a tick.
- A write whose `ReadOnly` flag had flipped was told that it was malformed. It is now told that it was damaged, and is
  sent again.
- A read that timed out was *refused*, under a ticket (a request's id) that had been corrupted into a write's ticket.
  The write had been applied. The consensus node no longer reports a read as refused, since the batcher knows by itself
  that a read has no effect.
- A replica with no mark, whose memory got back the mark of its earlier incarnation, wrote that mark and was a voter
  again. It now restarts.

**Not fixed.** If that old mark arrives before the new incarnation's mark has reached the disk, nothing is left to
contradict it. The case is then a disk that has gone back in time, and a group of one rolls back without a new epoch: 3
of 32,000 seeds of `wreck`. With three replicas, 12,800 such seeds all held.

**Since then.** [That is mended](../bugs/an-old-mark-passed-for-a-new-incarnations.md).

## Two candidates that could not win took turns for ever

Seed 1618422341059 left three voters of five. The third had the best log. The other two could not adopt that log, since
a forged entry of a later epoch made its checkpoint look useless. A replica that is behind may be a candidate, because
it usually catches up meanwhile, and that makes a failover quicker. These two were candidates in turn, each for 2 s, and
each then rested for 2 s. The third, last in the order of seats, never had a turn.

We could have rotated the order of seats, but that may waste eight candidacies. Instead, once a ballot has come to
nothing, only a replica whose log would win becomes a candidate. That costs nothing, since a replica can catch up
without being a candidate. The rule was there already for forks: we had fixed one case and not seen the rest. The proof
had left the one wasted ballot out of its sum, so Lemma 12 now says 4.5 s instead of 2.5.

## A reset went on from a state that was known to be wrong

In seed 9700187664 every log was deleted, and the only state left in memory had a forged value with all its hashes
right. The consensus node would have seen the root change, but had just restarted. The reset saved that state, and **the
forged value was served**, while the replica's own mark held a majority's seal on the true root. Only a replica with a
log compared state hashes.

A reset now passes over a state that a seal *of the same entry* refutes, even if nothing else is left, unless replays
have split the group. An announced loss is better than a value that nobody wrote. We did not go on to demand a seal
*for* the state. A replica is often an entry ahead of the last seal, so that demand would throw away the last copy of
everything on mere suspicion.

## A write was both refused and applied

In seed 20000076490, corruption in a paused replica's mailbox wrote one request over another. The consensus node took
the first copy and refused the second, and the client heard the refusal. With room for both copies it would have applied
both. The node now remembers the tickets of its last 256 writes. Checking only the outbox would have missed a copy that
comes after a refusal.

A second reader then showed that a node which restarts forgot those tickets, though its mailbox stays. The reader also
saw that a forwarded batch got a new ticket for each copy. We first let such a batch keep its ticket, so that the node
would recognise it. But a batch that finds no room never reaches the node, so the forwarding code now remembers tickets
itself.

## A forgotten log on one disk undid later writes

In seed 22000190404 a disk held certified entries of a far later era. Its consensus node, whose memory had been forged,
knew nothing of them. The group converged and served. At the next power cut that replica read its disk, the forgotten
log outranked all others, and a new epoch undid every write since. The self-check had asked only whether the disk has
everything that memory names, and never the other way round.

Ignoring records above the mark's promise would have been one line. But those records are what saves a replica whose
mark has gone back in time, which is the likelier fault. So the log writer now tells the node of the best entry on disk
whenever a mark falls short of it, and the damage is done while the group is still converging.

That fix added state, and a second reader undid it with one flipped bit. The log writer's record of that entry now has a
checksum, and is rebuilt from the disk.

## An alarm went on and off at every tick

Seed 9900007451 charged a paused replica 4.1 MB of memory, against a bound of 4. Nearly all was 1,890 heartbeats in its
mailbox, and we were about to call the test wrong, as it had been before. But four in five of the heartbeats carried a
status, which is sent only now and then, or on a change. The change was an alarm that went on and off at every tick. An
*old* seal with an index beyond the horizon was replaced in each mark by the replica's own later seal, and then brought
back by a peer. The group went through six leaders in 3.5 s, and never had a steady decision on a reset. Such a seal now
stays until the epoch ends. The bound is as it was.

## Three bugs that only stalled

- Seed 24100077235: missing records are fetched in runs, from the top. Where an old log and a new log forked, the old
  log's run claimed the entries that they shared, and every peer had refused the top of that run. So a founder never
  asked for those entries, and the new epoch never had its majority. Each side of a fork is now fetched separately.
- Seed 24000021761 held, but took 26 s where the usual worst is 18, so we read it too. A checkpoint store with corrupt
  bookkeeping said that it held a checkpoint, and a reset was built on that. It refused its peers the blobs, and saw no
  contradiction until its next walk, 30 s later. Such a refusal now starts a walk at once. It does not make the
  checkpoint store give up its claim, since the requester may be the one that is wrong.
- Seed 9800003326: corruption left a log writing to a file that was not in its own list, and then the directory was
  emptied. The log looked for vanished files only in the list, and wrote to that file for ever. Every number had a
  checksum, but a pointer to a *copy* passes them all.

## Twice the test was wrong

- Seed 8100001567 stopped for good, because no disk would take its mark. An entry of 64 batches makes a mark of up to
  2,220 bytes. The slots that ship hold 3,072, but the simulator's held 1,536. The slots of class `strain` are larger
  now, and the seed runs as it did up to that write, and holds. Until then nothing had tested that the largest mark fits
  the slots that ship.
- A paused replica was charged 4.4 MB for a mailbox that held 1.4. We suspected a flood of heartbeats, but the memory
  meter counted what nil pointers might have pointed to. It no longer does, and the bound was lowered by more than the
  error had been in a replica's own state.
