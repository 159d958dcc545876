# Small groups find more

Twenty-five thousand more seeds of 3, 5 and 9 replicas gave one failure, and that was the simulator's own. Then we ran
8,000 of one replica, which took 33 s, and two failed. A fault that must hit every replica within one second is rare
among three and common in one. But nothing in these bugs was peculiar to a group of one. So we ran only the class
`wreck`: 11 of 16,000 seeds of one replica failed, and one of 16,000 of three.

## An epoch was used twice, with every clock sane

A new era is the last plus one, or the clock's second if that is more. When all trace of the last is gone, only the
clock is left, and two things let it repeat itself. An audit of real processes found the first in the same minutes.

- Resets can come every third of a second, so eras **ran ahead of the clock**. Eight resets and a wipe took the epoch
  down by four. Now an era that would be ahead waits for its second. It waits a second at most, since a dead clock
  never gets there, and that is enough never to gain.
- A replica with nothing on its disk listened for a second before it took part, but one with **old data and no mark** did
  not. Now it does, unless it hears a leader. A voter's mark that is only void, beside the entry that it names, shows
  that nothing has been forgotten, so the reset after an overflow is as quick as it was.

The cost: resets come at most once a second, and a majority that loses only its marks is back a second later. We thought
of two other cures, and built neither. To open an era only when its second has passed would slow every reset. Eras in
milliseconds would need no wait at all, but would change what every epoch means and where the horizon lies.

## Four smaller ones

Each has a story that failed before.

- A rotten reading of the clock was used before the next tick replaced it, and named an epoch 50 years ahead. An era is now
  named only in a step with a tick.
- A write whose `ReadOnly` flag had flipped was told that it was malformed. It is now told that it was damaged, and is sent again.
- A read that timed out was *refused*, under a ticket that had rotted into a write's. The write had been applied. The core
  no longer says so of a read: the front knows for itself that a read has no effect.
- A blank replica whose memory got back the mark of its earlier life wrote it, and was a voter again. It now restarts.

**Not cured.** If that old mark arrives before the blank one has reached the disk, nothing is left to contradict it. It is
then a disk that has gone back in time, and a group of one rolls back without a new epoch: 3 of 32,000 seeds of `wreck`.
Of three replicas, 12,800 such seeds all held.

## Two who could not win took turns for ever

Seed 1618422341059 left three voters of five. The third had the best log, and the other two could not take it, since a forged entry of a later epoch
made its checkpoint look useless. A replica that is behind may stand, because it usually catches up while it does, and that makes a failover quicker.
These two stood in turn, each for 2 s, and each rested for 2 s. The third, last in the order of seats, never had a turn.

We could have let the order of seats go round, but that may waste eight terms. Instead, once a ballot has come to nothing, only a log that would win stands.
That costs nothing, since catching up needs no office. The rule was there already for forks: we had mended one case of it and not seen the rest.
The proof had left the one wasted ballot out of its sum, so Lemma 12 now says 4.5 s instead of 2.5.

## A reset went on from a state that was known to be wrong

In seed 9700187664 every log was deleted, and the only state left in memory had a forged value with all its hashes right. The core would have seen the root change, but
had just restarted. The reset saved that state, and **the forged value was served**, while the replica's own mark held a majority's seal on the true root. Stamps were
compared only by a replica with a log.

A state that a seal *of the same entry* refutes is now passed over, even if nothing else is left, unless replays have split the group: an announced loss is better than a value that nobody wrote. We did not go on to demand
a seal *for* the state. A replica is often an entry ahead of the last seal, and that would throw away the last copy of everything on mere suspicion.

## A write was both refused and applied

Such failures came once in 100,000 to 200,000 seeds, and nearly all in small groups of the classes `wreck` and `arbitrary`, which are also the cheapest. So we ran only
those. In seed 20000076490, rot in a paused replica's mailbox wrote one request over another. The core took the first copy and refused the second, and the client
heard the refusal. With room for both it would have applied both. The core now remembers the tickets of its last 256 writes. Asking only the outbox would have
missed a copy that comes after a refusal. A second reader then showed that a core which restarts forgot them, though its mailbox stays, and saw that a
relayed batch got a new ticket for each copy. For that we first let it keep its ticket, so that the core would know it. But a batch that finds no room never reaches
the core, so the relay now remembers tickets itself.

## A history lay in wait on one disk

In seed 22000190404 a disk held certified entries of a far later era, and its core, whose memory had been forged, knew nothing of them. The group converged and served.
At the next power cut that replica read its disk, the forgotten log outranked all others, and a new epoch undid every write since. The audit had asked only whether
the disk has all that memory names, and never the other way round.

Ignoring records above the mark's promise would have been one line. But those records are what saves a replica whose mark has gone back in time, which is the likelier
fault. So the scribe now tells the core of the best entry on disk whenever a mark falls short of it, and the damage is done while the group is still converging.

That cure added state, and we gave it no invariant of its own: a second reader undid it with one flipped bit. The scribe's note of that entry now has a checksum, and is
made again from the disk. **In a system like this, every fix is new state that can rot.**

## An alarm that blinked

Seed 9900007451 charged a paused replica 4.1 MB, against a bound of 4. Nearly all was 1,890 pulses in its mailbox, and we were about to call the test wrong, as it had
been before. But four in five of them carried a status, which is sent only now and then, or as news. The news was an alarm that went on and off at every tick. An *old* seal with an
index beyond the horizon was replaced in each mark by the replica's own later one, and then brought back by a peer. The group went through six leaders in 3.5 s, and never had a steady
verdict. Such a seal now stays until the epoch ends. The bound is as it was.

## Three that only stalled

- Seed 24100077235: missing records are fetched in runs, from the top. Where an old log and a new one forked, the old one's run claimed the entries that they shared, and
  everybody had refused its top. So a founder never asked for them, and the new epoch never had its majority. Each side of a fork now asks for itself.
- Seed 24000021761 held, but took 26 s where the usual worst is 18, so we read it too. A shelf with rotten bookkeeping said that it held a checkpoint, and a reset was
  built on that. It refused its peers the pieces, and saw no contradiction until its next round, 30 s later. Such a refusal now starts a round at once. It does not make
  the shelf give up its claim, since it may be the asker that is wrong.
- Seed 9800003326: rot left a log writing to a file that its own list did not have, and then the directory was emptied. The log looked for
  vanished files only in the list, and wrote to that one for ever. Every number had a checksum, but a pointer to a *copy* passes them all.

## Twice the test was wrong

- Seed 8100001567 stopped for good, because no disk would take its mark. An entry of 64 batches makes a mark of up to 2,220
  bytes. The slots that ship hold 3,072, but the simulator's held 1,536. Those of class `strain` are larger now, and the seed
  runs as it did up to that write, and holds. Until then nothing had tested that the largest mark fits what ships.
- A paused replica was charged 4.4 MB for a mailbox that held 1.4. We suspected a storm of pulses, but the meter counted
  what nil pointers might have pointed to. It no longer does, and the bound is lower by more than the error was
  in a replica's own state.

## And then a million held

Seeds 10100000000 and on took two and a half hours on 32 cores, and none failed. Two had failed in the 60,000 before, so we had expected to start again.
