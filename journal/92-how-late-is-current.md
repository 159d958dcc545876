# How far behind is still `serving`?

**The problem.** In an audit a healthy replica said `catching-up` for 0.2 s, half a minute after the group had healed, and its
log showed nothing. An export had just run on its machine.

**What gives that word.** A replica that is whole and has a leader says it in three cases:

1. its state is not loaded, or is not on its log;
2. it has no majority's seal on its state in the leader's ballot;
3. it is more than 1,024 entries behind, which is as far back as it remembers the others' stamps. It then takes no request itself.

The first two follow a restart, damage or an election, and each of those logs a line. The third logged nothing, because a state was
told only once it had lasted half a second.

**Reproducing it.** Five replicas on five cores of a busy machine, `grid` at 15,000 ops/s, and `SIGSTOP` for one follower's worker:

| paused for | behind on waking | `catching-up` for |
| --- | --- | --- |
| 0.2, 0.5, 1, 1.5 and 2 s | | not at all |
| 3 s | 1,212 entries | 0.10 s |
| 4 s | 1,568 entries | 0.14 s |

We had guessed that the word was wrong, from a seal that was dropped for a moment. It was right: each time it was the third case. So the
audit's replica had probably lost a second or more to the export, though we cannot show that now.

**Options.**
- *Leave it.* True, but it says `serving` at 1,024 entries behind and something else at 1,025, with the same right copy, and its requests
  are answered through its peers either way. The word also made it save at full speed, and count late records as repair.
- *Define "current" by time*, such as all that it knew of a second ago. Better at a low load, where 1,024 entries are a long time. But a
  replica that keeps up two seconds late, on a slow machine, would never serve. Not built.
- *A second's grace, for the third case alone.* Built.

**Now.** The core says when lag is the only reason (`View.Lag`): the replica is a voter, and a majority has sealed its state in this ballot.
If it was serving, the server goes on saying so for one second, and shows that sealed position and digest. It logs and counts
`fell-behind` at once. A replica that starts, replays, is damaged or stays behind gets no grace. The core's own state is as it was, and the
simulator judges by that.

With pauses of 2, 3, 3 and 4 s, a poll of `/status` saw `catching-up` three times before and never after, when the log had three lines,
for 1,206, 1,154 and 1,578 entries. This changes what the word means, and makes no replica faster.

**And no state is silent.** Those that last under half a second are summed up in one line, `brief-states`. If that is over its ration
it comes late, with all that has gathered.
