# A vote does not outlive a boot

2027-01-05

**Problem.** A write is on A to E of nine. E comes back with its data and its mark from before the write, and joins F to
I while A to D are silent. They served without the write. If the log was trimmed before A to D returned, no epoch ever
announced the loss. No partition is needed: a power cut, one disk that drops its last writes, and four machines that
boot 2 s late are enough.

**How we knew.** The outside check's scenario `one_old_disk` lost 111 keys. We had listed the case as a limit, on the
ground that an old disk looks like a restart. A review showed that the two differ: a disk goes back only across a boot,
and a restart of a process does not need one.

**Options.** The review searched the options below in a model, and tried the chosen rule in the consensus code, where
15,000 seeds held and 107 of 600 failed with the rule switched off.

| option | outcome |
| --- | --- |
| Listen to everybody for a second before voting (as it was) | loses the write if the holders are silent for a second |
| Every start is a new incarnation | safe, but a rolling upgrade or five crashes would need all nine |
| Keep the incarnation, and vote again once level with a majority | wrong: replicas that do not have the write yet vouch for the old disk |
| After a boot, a new incarnation; a roll call of all but one | wrong: the absent seat and the old disks may be the holders |
| The same, and after a wait go on in the same epoch | wrong: a silent loss |
| **After a boot, a new incarnation; a roll call of all; after 15 s a new epoch, if few are absent** | chosen |

**Choice.** The last mark is also kept in a run directory in memory. A replica that starts without that copy has
*returned*: it keeps its log, but has no vote until the leader admits it. When most have returned, a *roll call*, which
is an election that needs every seat, keeps the epoch. If a few stay away, a reset called a *precaution* opens a new
epoch on the best log, provided that hiding a write would take more than `old_disks` old disks. The price: a group waits
where it used to serve, if three or four of nine stay dead after a blackout, or if four are dead and a fifth boots.
[CONVERGENCE.md](../../spec/CONVERGENCE.md) has the proof, in Lemmas 2, 4 and 8.

**Wrong guesses.** That refusing an old disk must stop service after any restart with four down. That the copy in memory
could simply be taken as the mark (below). That any replica with a complete log may be a candidate in a roll call: with
forked logs two replicas on the smaller side took turns for ever, in 1 seed of 40,000. That a roll call with everybody present
always succeeds: in 3 seeds of 58,800, forged logs kept a majority from taking the best log. A roll call now ends in a
reset when 15 s have passed with nothing left to fetch. Our first version of that rule looked only at the replica's own fetching. A second
reader showed that it opened a needless epoch in 12 of 12 runs in which four replicas fetched slowly and a fifth was empty.
That 10 s of silence were enough for a replica whose disk had stalled before: in 1 seed of 200,000 the precaution then came 12 s after a death.

**Since then.** [Every roll call opens an epoch](every-roll-call-opens-an-epoch.md).

## Details that we decided

- **Which mark counts.** Always taking the copy in memory is simplest, and is safe after a kill between the two writes,
  since no vote has left yet. But a copy that is itself one write old would then take a vote back. Always taking the
  disk's successor is wrong too: sequence numbers repeat after a disk has gone back, so another history's mark can pass
  for the successor. So the log only rejects a copy that is more than one write behind, and the consensus node takes the
  disk's mark only if it is of the same incarnation and says no less.
- **A good copy does not replace a missing mark on disk.** The copy could save the vote, but nothing would be left to
  check the copy against.
- **A full run directory costs the copy, not the write.** The first design failed the write, which would have stopped a
  replica for a full `/run`. Removing the file is as safe: the next start counts as a boot. The write fails only if an
  old copy can be neither replaced nor removed.
- **The copy names the boot,** by the kernel's boot ID, in case the run directory is on a disk. In the simulator the
  directory survives every other boot.
- **A replica whose disk takes no writes** cannot promise, so a roll call treats it as absent. Without that, one full
  disk after a blackout was "everybody is here and it is not enough", which resets at once.
- **Deleted:** the wait to hear everybody before voting, the check that a vote had caught up with what was heard, and
  the log's copy of the promise.

## Tests that changed

The rule makes the group wait, or open an epoch, where it used to serve. These expectations changed with it.

| test | before | now |
| --- | --- | --- |
| seeds without faults | one election | the same, and each replica returns and is admitted once: a first start is a roll call |
| seeds with at most a minority corrupted | no epoch | an epoch only if a replica has returned and a seat has been away for 12 s, and it must keep every acknowledged write unless more than `old_disks` went back |
| the same | doubt only if a corrupt replica is present | also if a returned one is, and too many are away for a precaution |
| the last power cut of a run | every replica that is up loses power | the same if nobody is away. Otherwise their disks lose power but the run directories stay |
| two scripted tests of a rollback that only a seal shows | one old disk | one machine restored with its memory, since one old disk no longer causes it |
| `TestFlipInStoredSkipsNoWrite` | the last put is answered, and survives | every put that was answered survives. The old demand failed on 4 of 30 seeds before this change too, since a full outbox refuses a put. [A second reader](../testing/a-second-reader-checks-every-changed-test.md) tightened this test, and the two rows on epochs and doubt |
| the scenario `trimmedLeader` | struck at the first checkpoint after a roll call | strikes at the first one after every founder is a voter. In 2 seeds of 58,800 the others were no majority of voters, which its demand assumes |
| mutants `x4`, `x8`, `xc` | patched the deleted code | replaced by mutants of the new rule |

Our first version of the last power cut brought the absent replicas back. Seven of 40,000 seeds then failed, because an
absent replica's forged history ended the epoch, as it may.

The change also moved the random numbers of `TestLinksThatWereFullClearAtOnce`, and one of its three seeds changed
leader. That was an old weakness: 11 of 250 seeds did so before the change and 15 after. A follower now waits longer for
a leader whose echoes are already later than the leader timeout. That left 1 of 120.
