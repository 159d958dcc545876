# The proof keeps only the argument

2027-01-08

**Problem.** [The proof](../../spec/CONVERGENCE.md) had grown to 10,600 words, half of the manual. Each fix had added its exception in brackets, and its tests.

**How we knew.** By counting. Lemma 9 had five afterthoughts, and a reader could not tell the steps of an argument from the tuning beside them.

**Options.** Split it into a page on safety and one on convergence, which would be no shorter. Or keep only the lemmas' statements, which nobody could check. Or keep each assumption, rule, lemma and bound, and move the rest here. We wrote only the last.

**Choice.** The last. Lemmas and limits keep their numbers, and each lemma cites its main code.

**Wrong guesses.** We aimed at 6,000 words. It has about 7,000, since we found no more to cut without losing a rule or a case.

## What was left out

Each of these was true on this day, and no lemma's argument turns on it.

- **Eras ahead of the clock.** If the last era is far ahead, its lead is rounded up, by 18 hours at most and never beyond 68 years, so that the next still moves with the clock. Old disks open a higher epoch than they forgot only if the lead rounds as before.
- **Indexes ahead of the timeline.** A lossy epoch skips as many indexes as it is ahead, up to the line's rise since the last sealed epoch.
- **Salvage.** The replay passes through an earlier epoch's entry, unless that entry salvaged or repaired a state, or ended a restore.
- **Overtaken resets.** Later entries of the epoch are taken as usual, and a founder is not healthy until it has one of those or a seal. A replica takes no entry that follows a lossy reset before it has looked at its own disk.
- **Patches.** One that is wrong in a sound frame is found when its chunk is read or sampled, and an idle group takes about ten samples a second.
- **Cold starts.** A resumption does not count among a divergence's replays. A store that has got nothing in the background for 10 s reads the rest itself.
- **Stragglers** get no pre-votes for the first 0.5 s without a leader, and a false score lasts 1 s.
- **A majority that was forged to agree** gets the right state back when it replays: in a new epoch, unless it passes those entries before it hears of their seals.
- **A counter only just beyond the horizon** becomes valid as that moves. If an absent replica brings it back then, its log wins, and a further epoch announces what was lost.
- **A forged history on one disk** waits for that replica's next start, and undoes later writes only if the node's memory and the log writer's have both gone back to before the forgery.

These times were from one run of an earlier commit at 2 GB, on a busy machine with a warm cache and no network:

| term | seconds |
| --- | --- |
| open the disk, and load the anchor | 1.0 + 2.8 |
| fetch one chunk; all; all on a link of 1 Gbit/s | 0.8; 10.7; 16 |
| find that blobs are gone, and salvage the rest | 2.7 + 2.4 |
| fill a thousand gaps in the log, in the simulator at 25 ms a round trip | 4.3 |

## What the design builds on

We saw most of the self-stabilization papers only in abstract.

- **Dolev, Kat and Schiller** (2006, 2010) give the toolkit, in shared memory: bounded heartbeats,
  counters for which 2^64 steps are for ever, and a wait-free reset.
- **Blanchard, Dolev, Beauquier and Delaët** (arXiv 1305.4263) make Paxos practically self-stabilizing
  over messages, and are the closest design. **Alon and others** (1007.1802) give bounded labels that
  cope with labels nobody made, and **Dolev, Georgiou, Marcoullis and Schiller** (1502.05183) a
  practically unbounded counter and a replicated state machine. Clients compare stamps as numbers, so
  we use plain counters under a moving horizon, and pay with B3.
- **Lundström, Raynal and Schiller** (2010.05489, 2104.03129, 2209.14685) stabilize consensus and
  total-order broadcast in bounded memory. From **Awerbuch, Patt-Shamir, Varghese and Dolev** (1994) we
  take local checks backed by a reset, and our echoed nonces are in the spirit of **Varghese**'s counter flushing.
- **Michael and others** (DISC 2017) show how a replica that forgets breaks a quorum, and cure it with
  vectors of incarnations. Our incarnations are in the log's roster, and are random, so they have no maximum.
- **Protocol-aware recovery** (FAST 2018) and **TigerBeetle** never take a damaged entry for an absent
  entry, and repair block by block from any peer. **Eve** (OSDI 2012) agrees on results as well as on order.

Self-stabilization is safe only eventually, and the practical systems wait for a person when too much is
damaged. Keelhaul joins the two: local repair, and an announced reset where local repair is not enough.
