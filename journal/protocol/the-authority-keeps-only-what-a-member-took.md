# The authority keeps only a manifest that a member has taken

2027-01-08

**Problem.** A command signed a manifest, saved it, and was interrupted. A majority of old disks lost its record. Another copy of the authority signed a rival, and was interrupted too.
Any command in the first copy, even `member list`, then gave the group the first. Any in the second, perhaps months later, gave it the rival, which wins. All writes between the two were lost.

**How we knew.** It was left open by [an earlier fix](../bugs/a-forgotten-manifest-undid-the-writes-since.md). `keep-at-once` in `spec/runs.txt` and `TestTwoInterruptedChangesLoseNoWrite` show it.

**Options.** Only the last was built. The others were reasoned about.

| idea | what is wrong with it |
| --- | --- |
| Refuse the second change until the first is settled | After the loss, nothing that the second command can reach knows of the first. |
| After any epoch, demand an answer from every member | Each blackout opens an epoch, so two machines that died in it could never be removed. It also misses a manifest that only a copy has. |
| End each change with a further, empty manifest, which outranks any rival | It costs an election, and does nothing for a manifest that `member list` or a replica delivers. |
| A replica keeps whichever its log has used | Replicas that differ never agree. |
| A replica refuses a manifest if its state records a rival | If the holder of the first is needed for a majority, and the rival was never signed, the group stops for good. And after a blackout manifests arrive before the state is loaded. |
| Ask the group before giving out a saved manifest | The saved one is also in each `keys/rN`, from where bundles and local replicas take it. |
| Save a manifest only once a member reports it | See below. |

**Choice.** The last. A signed manifest was never needed for going on, since any copy can sign the record again. So one that nobody has taken ends with its process, and a command that is cut off reads the record again before each try.
Manifests then exist only among replicas, which pass them on at once. It costs no message. A copy whose command is killed at the wrong moment is one manifest behind, as any other copy is.

**Wrong guesses.** We had saved first and told afterwards out of habit, as a log is written before a reply. Here the group's log is that record already.

## What is left

`spec/rivals.pml` calls a manifest *stranded* if it reaches some members but no majority. On three seats, with three ballots:

| damage | stranded | result |
| --- | --- | --- |
| one old disk | both | no commit is displaced (`rivals`) |
| two wipes | one | the same (`rivals-forgotten`) |
| two wipes | both | writes are lost (`limit-rivals`) |

So a loss takes all of these, in order. The first manifest reaches only members that are cut off before they pass it on. A majority of the others loses the record. An operator begins another change while those members are away.
Its manifest is stranded likewise, on other members or in a command that is paused as it sends it. The first's holders come back before the second's.
The model assumes that epochs rise. If the epoch fell, the first manifest wins, and its stranding is enough.

On 2027-01-09 we tried one more rule in the model: a change is recorded only if no member has a rival, which takes an answer from every member. `limit-rivals` then passed, in 768,623 states.
But the silent member may be the very one that is to be removed, and a loss to old disks looks like any blackout. So after a blackout no dead machine could be replaced, and the rule was not built.

We then tried to hold the first manifest back: no ballot of it is won on a log that records the second.

| the hold lasts | result in the model |
| --- | --- |
| until every member of the first is present | Writes are lost. The second is stranded on the very member that the first removes. |
| until the second arrives | It passes, in 770,586 states. But with one old disk more, which loses the second record too, writes are lost. |

The longer hold also never ends if the second was recorded and never signed. The group then needs an operator although all its members are present, so this rule was not built either.
Still untried: replicas could take up the second from its record, or prefer the rival under which an entry has been sealed. With four seats the two rivals' majorities need share no seat, so both can have one.
An expected failure showed the loss in the simulator.

**Since then.** [Pledges](members-pledge-themselves-to-a-change.md) keep the second manifest from being signed.

## Cost

A replica on the authority's own host now writes its own copy, as any other does. `TestThreeToFiveToNineAndBackToFive`, in turns on two cores of a crowded machine, had longest writes of 305, 243 and 215 ms before, and 225, 308 and 288 ms after.
Two earlier runs of the new code, when the machine was more crowded still, had 1.1 and 1.2 s. We have no runs of the old code from then.
