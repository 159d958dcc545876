# A replica that only lags says `serving` for one more second

2027-01-05

**Problem.** A healthy replica said `catching-up` for 0.2 s, half a minute after the group had healed, and its log
showed nothing. An export had just run on its machine.

**How we knew.** An independent test saw it. We reproduced it by pausing a follower: after 3 s the follower was 1,212
entries behind, and said `catching-up` for 0.10 s. The limit is 1,024 entries.

**Options.** (1) Leave it. The state is true, but a replica says `serving` at 1,024 entries behind and something else at
1,025, with the same correct copy, and its requests are answered through its peers either way. That state also made the
replica save at full speed, and count late records as repair. (2) Define "current" by time, such as having all that the
replica knew of a second ago. That is better at a low load, where 1,024 entries are a long time. But a replica that
keeps up two seconds late, on a slow machine, would never serve. Not built. (3) A second's grace, for lag alone.

**Choice.** The third. A replica that was serving goes on saying so for one second, and logs and counts `fell-behind` at
once. A replica that starts, replays, is damaged or stays behind gets no grace. This changes what `serving` means, and
makes no replica faster.

**Wrong guesses.** We had guessed that the state was reported wrongly, because a seal was dropped for a moment. It was
right: each time the replica was too far behind. So the replica in the independent test had probably lost a second or
more to the export, though we cannot show that now.

## When a replica says `catching-up`

A replica that has complete data and a leader says it in three cases:

1. its state is not loaded, or is not on its log;
2. it has no majority's seal on its state in the leader's ballot;
3. it is more than 1,024 entries behind, which is as far back as it remembers the other replicas' state hashes. It then
   takes no request itself.

The first two follow a restart, damage or an election, and each of those logs a line. The third logged nothing, because
a state was logged only once it had lasted half a second.

Five replicas on five cores of a busy machine, `grid` at 15,000 ops/s, and `SIGSTOP` for one follower's worker:

| paused for | behind on waking | `catching-up` for |
| --- | --- | --- |
| 0.2, 0.5, 1, 1.5 and 2 s | | not at all |
| 3 s | 1,212 entries | 0.10 s |
| 4 s | 1,568 entries | 0.14 s |

## How the grace works

The consensus node says when lag is the only reason (`View.Lag`): the replica is a voter, and a majority has sealed its
state in this ballot. During the grace the server shows that sealed position and digest. The consensus node's own state
is as it was, and the simulator checks that state.

With pauses of 2, 3, 3 and 4 s, a poll of `/status` saw `catching-up` three times before the change and never after.
After it the log had three lines, for 1,206, 1,154 and 1,578 entries.

## Every state is logged

States that last under half a second are summed up in one line, `brief-states`. If that line is over its rate limit it
comes late, with everything that has gathered.
