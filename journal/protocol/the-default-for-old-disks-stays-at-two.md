# The default for `old_disks` stays at 2 of nine

2027-01-05

**Problem.** After a blackout, the machines that are back cannot know whether their disks have gone back in time. If
some machines stay away, the group can wait for them, or open a new epoch and risk a write. `old_disks` is how many such
disks must never cost a write, and so it also says how many machines may stay dead: four minus the setting. We had
chosen 2 because it is the middle, and had no figure for what it costs.

**How we knew.** We did not know the cost, so we built a model that jumps from fault to fault and asks the real
`core.Decide` for each reset decision. It ran 10,000 years of nine machines for each of three sets of fault rates. **The
rates are our assumptions. None was measured in the field.**

**Options.** With the middle set of rates, the settings 0 to 4 leave a majority waiting for 0.8, 5, 24, 91 and 432
minutes a year, and lose a write 3, 3, 1, 1 and 0 times in 10,000 years. With the harshest, they wait for 25, 164, 594,
1,675 and 5,300 minutes a year, and lose a write 71, 41, 25, 17 and 13 times in 1,000 years. `give_up_after = "15s"`
leaves about a minute of waiting or less, and loses as much as 0 does, whatever `old_disks` is.

**Choice.** Keep 2. The model rules out 3 and 4 as defaults: each step multiplies the waiting by three or more, and
prevents few further losses. It does not single out 2 among the rest. By expected cost alone, 0 is as good unless one
lost write is worse than days without service. We keep 2 for its guarantee, which holds whatever the true rates are: one
or two old disks never cost a write.

**Wrong guesses.** That 4 loses nothing. If disks fail together, all five holders of a write can drop it, and the roll
call then passes in silence. A lower setting loses those writes too, but has mostly opened an epoch. Also that dead
machines cause most epochs. Most come from machines that are only late.

**Since then.** [The default became the largest minority](the-default-for-old-disks-is-the-largest-minority.md).
The model was then deleted: it had settled its question, and knew nothing of [last words](last-words-shorten-a-roll-call.md). `583867ad` has it, in `internal/lab/sim/years`.

## Results

    go run ./internal/sim/years

That takes about 90 s of processor time on a busy shared machine, and always prints the same numbers. Every setting
meets the same faults. *Waiting* is time out of service although a majority is present. Time without a majority comes on
top, and is the same for every setting: 4, 17 and 90 minutes a year. A loss is *announced* if it comes with a new epoch.
Counts are for 1,000 years, so 0.1 is a single case in the whole run, and differences of that size mean nothing.

| rates | `old_disks` | `give_up_after` | minutes waiting a year | waits over an hour | epochs | announced losses | silent losses | writes lost |
| --- | ---: | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| mild | 0 | never | 0.0 | 0.0 | 86 | 0.0 | 0.0 | 0.0 |
| mild | 1 | never | 0.1 | 0.0 | 86 | 0.0 | 0.0 | 0.0 |
| mild | **2** | **never** | **0.1** | **0.0** | **86** | **0.0** | **0.0** | **0.0** |
| mild | 3 | never | 0.6 | 1.0 | 85 | 0.0 | 0.0 | 0.0 |
| mild | 4 | never | 16.8 | 30.0 | 0 | 0.0 | 0.0 | 0.0 |
| mild | any | 15 s | 0.0 | 0.0 | 86 | 0.0 | 0.0 | 0.0 |
| rough | 0 | never | 0.8 | 0.4 | 1002 | 0.3 | 0.0 | 0.3 |
| rough | 1 | never | 4.8 | 4.7 | 998 | 0.3 | 0.0 | 0.3 |
| rough | **2** | **never** | **23.7** | **17.4** | **993** | **0.1** | **0.0** | **0.1** |
| rough | 3 | never | 91.0 | 57.3 | 965 | 0.1 | 0.0 | 0.1 |
| rough | 4 | never | 432.4 | 285.2 | 0 | 0.0 | 0.0 | 0.0 |
| rough | any | 15 s | 0.3 | 0.0 | 1002 | 0.3 | 0.0 | 0.3 |
| harsh | 0 | never | 24.8 | 9.7 | 4733 | 70.9 | 0.0 | 81.7 |
| harsh | 1 | never | 163.9 | 60.2 | 4701 | 41.4 | 0.0 | 45.4 |
| harsh | **2** | **never** | **594.4** | **164.3** | **4643** | **24.5** | **0.8** | **26.4** |
| harsh | 3 | never | 1675.1 | 423.2 | 4432 | 16.1 | 1.0 | 17.5 |
| harsh | 4 | never | 5300.2 | 1421.9 | 1 | 0.0 | 12.7 | 12.9 |
| harsh | any | 15 s | 1.2 | 0.0 | 4735 | 71.5 | 0.0 | 83.0 |

- **What a step buys.** With the harsh rates, each loss that is prevented costs about 80 hours of waiting from 0 to 1,
  450 from 1 to 2, 2,200 from 2 to 3, and 14,000 from 3 to 4. With the mild rates, 0, 1 and 2 cannot be told apart.
- **`give_up_after = "15s"` cancels `old_disks`.** The five rows were equal, since a precaution waits for 15 s too. It
  is the right setting for a site that values service above the last writes before a blackout.
- **Expect an epoch after most blackouts** if machines often boot late, or get their power back at different times. With
  the rough rates, 993 epochs open, but only 285 outages would have lasted an hour at a setting of 4. Nearly all of
  those epochs lose nothing.

## Assumptions

| | mild | rough | harsh |
| --- | ---: | ---: | ---: |
| deaths of a machine, a year | 0.05 | 0.2 | 0.5 |
| time to repair | 2 h to 1 day | 4 h to 3 days | 8 h to 7 days |
| reboots, wipes and restored images of a machine, a year | 4, 0.05, 0.02 | 12, 0.2, 0.1 | 12, 0.5, 0.2 |
| partitions, a year | 4 | 12 | 50 |
| blackouts, a year | 0.5 | 2 | 6 |
| power returns to all machines | at once | at once | within 10 minutes |
| boots that take 15 s to 5 minutes longer | 2% | 10% | 10% |
| machines that a blackout kills | 1% | 2%, but 20% in one blackout of 20 | 3%, but 25% in one of 10 |
| disks that drop their last writes in a blackout | 1% | 5%, but 30% in one blackout of 50 | 10%, but 50% in one of 10 |

Half of the blackouts strike all nine machines, and the rest two to eight, for 10 s to an hour. A partition cuts off one
to four machines for 1 s to an hour. A boot takes 20 to 30 s. Half of the dead machines come back with an empty disk. A
disk drops 0.1 to 5 s of writes, and a restored image is an hour to a week old. Durations are uniform in their
logarithm. Clients write ten times a second.

## What the model leaves out

- Nobody hurries. A real operator would repair a machine sooner once the group has stopped, or set `give_up_after`. That
  shortens the waits, so use the count of long waits with your own response time.
- Elections, roll calls and catching up take no time. The waits of 10 and 15 s are copied from the consensus package,
  and only the reset decision is that package's own code.
- The last write is always on exactly five machines, which makes a loss more likely than it is. The other machines that
  are present lack only that write, which makes a loss small. Followers that lag further would lose more writes each
  time.
- There is no damage but wipes and old disks, and no client shows a seal. A seal would turn a silent loss into an
  announced one.
