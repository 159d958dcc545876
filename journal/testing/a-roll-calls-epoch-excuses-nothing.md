# To the judges, a roll call's epoch excuses nothing unless most disks were damaged

2027-01-08

**Problem.** [Every roll call opens an epoch](../protocol/every-roll-call-opens-an-epoch.md), and its record says that writes may be
lost. Torture, the witness and the bench all began their checks afresh at each epoch. So the change would have made them blind at a
blackout, which is where a log is most likely to lose its tail.

**How we knew.** By reading: every check was keyed by epoch. The witness's record of two blackouts shows what was at stake. The second,
on old disks, lost 71 acknowledged receipts, and the record of its epoch has the same flags as that of the first, which lost none.

**Options.** None was measured, since each is a matter of what can be seen.

| option | what it misses |
| --- | --- |
| Believe the record, as for a reset | Any loss above the highest seal. In one run the record vouched for index 862, and the state was that of 864. |
| Rename each roll call's epoch to the one before, as the record is read | A stamp that falls, and a roll call where none was due. |
| Let a roll call never excuse anything | Nothing, but it fails a correct group on old disks, so that case could not be tested. |
| Group epochs into *histories* | Loss that a damaged majority excuses, though it need not have happened. |

**Choice.** Histories. A reset begins one. So does a roll call, but only if the judge's own list of faults says that a majority was
damaged. Registers, counters, leases, locks and watches are judged over a whole history, and stamps over the true epochs. Roll calls
are counted apart from resets: a blackout must open one, and a kill must not. The bench has no list of faults, so it takes the third
option. It asks for the group's records once for each new epoch.

**Wrong guesses.** We expected the replicas' count of resets to leave roll calls out. It counts every epoch, so torture allows one more
for each roll call on record. We also doctored the witness's record by denying that the disks were old, and expected every check to
object. Five did. The check of counters did not, so it has a forgery of its own. And the check that no compaction is undone had never needed
an excuse, since every epoch discarded all history. Old disks lose a compaction like any other write, and the first run under load
showed it.

## The Spin model

A majority of old disks that passed a roll call was a limit of the model, kept as a run that must fail. It is a property now: whatever
the disks, a commit is in every later leader's log, or a higher epoch lies between. The runs with a damaged minority give that epoch no
credit, and assume nothing about clocks. [spec/README.md](../../spec/README.md) has the counts.

- **The property needs the clock.** Without it, a roll call can win in an era below one that the old disks have forgotten, and the
  forgotten log then outranks it. `limit-slow-clocks` keeps that counter-example.
- **An epoch only where damage shows is not enough** (`epoch-if-damaged`), even if a replica that is merely behind counts as damaged.
- **One mutant did not fail.** A roll call that may win in an era whose epoch is already open passed, in 31.1 million states, with three
  ballots, three old disks and a boot. The second winner's log has the first one's entries. The code keeps the rule, since an epoch
  has one record, and the model has no records.
- **Ballots needed no third kind.** Voters can win a roll call's ballot, so it covers an election's. And a reset's ballot can no longer
  be won by a roll call, which made the runs with resets slightly smaller.
