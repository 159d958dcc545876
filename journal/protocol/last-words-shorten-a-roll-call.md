# Last words shorten a roll call

2027-01-08

**Problem.** A blackout that one machine does not survive stops nine until an operator acts. The rest cannot tell "we all lost power" from
"five went on, and those of them that are here have old disks". Most machines have a battery, and know beforehand that they will lose power.

**How we knew.** `internal/lab/sim/years`, with its assumed rough rates, gave 456 minutes of waiting a year. A trial of this rule gave 25 if nine machines in ten are warned.
Those figures are from the design, and were not taken again.

**Options.** For the way back: (1) a precaution that last words also allow, as first designed; (2) a roll call that hears fewer seats. For writing them:
(a) the running node, on a signal; (b) a command that stops the replica and then opens its files. For systemd: (i) a step in the unit that asks whether the system is
stopping; (ii) a second unit, which only a shutdown stops. Only the last of each was built.

**Choice.** (2), since a roll call is won on signed votes that are on disk. A precaution rests on statuses and on promises in memory, and
[a confirmation that is made early](../speed/apply-on-accept.md) can outlive those. Its epoch would also page somebody, and a machine that shut down before the last election would set its whole state aside.
(b), since one path then serves a replica that runs, hangs or has stopped, and the lock on the data directory proves that nothing votes any more. A confirmation needs a vote, and a vote a synced mark, so the
last mark covers early confirmations too. (ii), since it needs no D-Bus late in a shutdown, and covers a replica that was stopped earlier.

**Wrong guesses.** That seven notes are always enough, which holds for five seats and fails for nine. That a precaution could await seven notes whatever `old_disks` is. Both are below.

## The rule

Lemma 4 of [the proof](../../spec/CONVERGENCE.md) has it. For nine: seven answer, five of the best log's roster have ended or still vote, and founders vote only once seven have noted their epoch.
A short roll call waits 10 s for the rest, which safety does not need: a roll call of all nine outlives more old disks.

Nine real processes with two dead served 12.3 s after their start, in one run on four busy cores. Every roll call costs one more synced write and one more round trip, and the votes of a group at work no byte.

The two units were tried once under systemd 252, in a namespace. A restart or a stop of the service left no last words, a shutdown did, and the command left the service inactive.

## What is unsound

| idea | how it loses a write |
| --- | --- |
| A record of a clean shutdown restores the vote | An image of the disk has that record. |
| Four last words | The other five went on. |
| Any incarnation's last words | An old disk has those of an earlier shutdown. |
| Last words from the disk alone, after a boot | The disk may be old. |
| Last words at the warning, and vote on | They become false. So does a run directory that keeps its copy of the mark. |
| Six answer | Two sets of six may share only old disks. |
| Founders vote at once, after any roll call or the precaution of ten | Five go on; later two are dead and three old, with true last words. |
| The promise serves as the note | Safe, but a ballot that was never won would forbid every later short roll call. |
| A voter's note does not bind it in an election | A rival that the short roll call never heard wins without its writes. |
| Seven notes after a short roll call of eight | The same, through the eighth. |
| The candidate fetches a longer log after it stands | That log may admit the successor of a seat that it counts. That seat is healthy, and has forgotten its promise. |

The last two were missed by two models of five seats, and found by hand while writing the proof. Of five only one can be absent, and that is the rival, so all who answer must note.
Nine seats are beyond Spin, so the model lets five seats stand for 2, 1, 3, 2 and 1 machines that act together. Both failures need a ballot that is older and yet higher, so clocks that went back.
The first then failed in Spin and in the simulator. The second needs six kinds of seat, and is only reasoned: its story checks the rule, not the loss.

## What the tests changed

`TestOvertakenFounderDoesNotEndDoubt` failed when a precaution of seven, with `old_disks = 2`, awaited all seven notes: two founders were cut off, and five no longer served.
A precaution now allows for as many old disks afterwards as before, which there means five notes. In return a short roll call counts no blank seat when `old_disks` is lowered.

## What is left

- A founder that dies for good between the first entry and its note, a few milliseconds, leaves the rest in doubt. `go-on` ends that.
- An old disk has no last words that count. So two dead and three old among the other seven wait, even if one of them holds every write.
- With a majority of old disks, a short roll call can lose writes that an absent seat still has. The epoch announces it, and that seat [sets them aside](../bugs/a-replica-that-a-short-roll-call-left-out-set-nothing-aside.md).
- In a container the command ends the first process, and so itself. It must run after the container has stopped.
