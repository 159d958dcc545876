# A replay that made things up

**Problem.** When a piece of the checkpoint is lost on every replica, a reset salvages the rest and replays the log on it. We had
reasoned that only the lost keys could suffer. An outside check, which compared every transaction with its receipt, showed
otherwise. With 30 places of a 100 MB checkpoint spoiled on all nine, and none of the checker's keys among them:

- 404 acknowledged writes were gone, all older than what the epoch's record owned up to;
- 509 of 653 transactions that had been told "the guard failed" had taken effect.

**Cause.** One transaction on a lost key goes the other way. That moves every later revision by one. A compare-and-set
guards on the revision, so from then on guards fail and succeed at random, on all keys. The simulator's clients only put and get,
and a put is the same at any revision.

**Options.** Only the last was built.

- *Replay everything, and announce more.* Nothing silent, and most kept. But values would exist that nobody wrote, which is worse than a loss.
- *Replay nothing.* Simple and true, but it gives up the whole log for one cold chunk.
- *Let plain puts through a gap.* A put takes one revision whatever it meets. But the size of what it replaces feeds the quota, the
  trimming of history and the rationing of work, and each of those can turn a later request. We could not have called it exact.
- *Stop at the first look into a gap.* Until then the replay is the true one, with no argument needed. The store counts such looks, the request
  in hand is rolled back, and the record names the index reached.

**Price.** Under load a gap in the hot keys is met at once, so the group goes back about as far as its checkpoint, and says so. The
writes after that are intact in the log, so they are set aside for `keelhaul export`. The machine does that, since only it knows where the
replay stopped. The scribe could have kept all since the checkpoint, but an operator would then apply some writes twice.
At first `export` took the oldest record that it had for the place where the replay stopped. Past 64 MiB that called lost writes safe, so the file's name now has the position.

**Found on the way.** If the replayed log held an earlier reset, that one took the list of lost ranges for its own record, which clients
had read long before. A salvage now stops short of it. And a checkpoint is ordered at once, since a second such fault went back to the same old one.

**Lesson.** A test of lost data needs writes that *depend* on data.

## And it was slow

On nine 4-core virtual machines at 2 GB, with eight wiped and 300 bits flipped in the ninth's checkpoint, there was no service for 48.5 s. Without
the flips it had been 16.6. We guessed that the survivor was busy walking its tree again after each find. A profile showed that it was busy *serving*.

Eight who refill from one each fetch a different share from it, and the rest from each other. They told the source from their
fellows by whether it had ever lacked a piece. With one rotten piece it had, so all eight asked it for the same share. The other
delay was ours too: refusals counted for one second, a salvage kept its replica silent for several, and so each salvage put the group back to waiting.

| nine replicas on one machine, three cores each, files in memory; one run each | until all serve, s |
| --- | --- |
| as it was | 30.6; 36.4; 33.6 |
| a peer is a fellow only if it has lacked more than it has given, and refusals count for 7 s | 25.4 |
| and the salvage reads the chunks that are still in memory | 23.6 |

We thought that settled it. **On nine machines it then took 54 s.** The next guess was the survivor's cold disk, and we had it read all its files
ahead (750882f, removed in 3048f2f). That was wrong too: the disk was nearly idle, and the refill got worse, which gave the cause away. One late reply from the source sent the
eight to each other too early. A refusal counted for the whole round, so in a second each had been refused everything by all but the source.

| the fault alone, on nine 4-core virtual machines; one run each | until all serve, s | GB that the source sent |
| --- | --- | --- |
| as above | 42 (eight of them in 39) | over 4 |
| reading ahead | 60 | over 8 |
| a fellow's refusal does not count while we are still at our own share, and the scrubber yields to serving | 40, on slower machines | 4.9 |

In a test with a source that stalls, the last took its work from 8.7 copies to 1.8. **But the 30 s was still missed**, and on one machine it was no faster: 27 to 28 s from a
cold disk, against 23 in one run before. Putting the source first whatever its delays made it send over three copies, and was not kept.

### The cause

We then blamed the source's one thread, which walked its whole tree again after each rotten piece. That was our third wrong guess. What helped was
to make the miss cheap to see: with two cores for each replica and a cold disk, one machine took 38 s, much as nine had. Each replica printed its queues once a
second, and those showed four faults in how the eight shared the work.

1. **One late reply cost the source three seconds.** It was taken for silent, and shunned even after it had answered. Now a reply ends that.
2. **Whoever finished its own share first believed every refusal.** One moved 386,000 chunks to "ask the source" within a second. A fellow's refusal
   now does not count for as long as there is a source and pieces keep coming.
3. **The shares were in different orders.** Each replica lists chunks as their nodes arrive. One would wait for what its fellow was to fetch last, and take
   nothing from it meanwhile. They are now sorted.
4. **The source had a share of its own,** which nobody fetched first and all fetched last, from the source. Only the needy have one now.

| on one machine, two cores each; every run | until all serve, s | GB that the source sent, of 2.3 |
| --- | --- | --- |
| before | 37.9 | 9.7 |
| 1 and 2 | 23.2 | 3.9 |
| and the source rests from its walks while it serves (77b17e8, removed in ff43ef2) | 25.4; 21.3 | 4.0; 4.3 |
| 1, 2 and 4 | 25.2; 22.8 | 4.0; 3.9 |
| 1, 2 and 3 | 21.8; 20.7 | 3.8; 3.6 |
| **all four** | 23.3; 20.3 | 3.1; 3.0 |

The time is nearly all owed to the first two. The others spare the source's link, which on one machine costs nothing. Of the 20 s, the refill is now about half;
the rest is starting, finding that pieces are gone, salvaging and loading.

The outside check then ran it on one machine under full load, and it passed with only 2 s to spare: 27.6 s. The fourth cure had a fault of its own. A replica divided the
chunks among the fellows that it knew of *by then*, and with the survivor's files in memory that was three. They are now divided afresh whenever another turns up. In one run
each with the queues printed, that took the source from 6.9 GB to 3.6, and the wait from 24.6 s to 21.5. **None of this has been run on separate machines.**

**Lesson.** A profile shows who is busy. It does not show who is waiting, or why: for that, print the queues.
