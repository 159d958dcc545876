# A lease's time, through restarts

## The problem

Lease timers lived only in memory. After a majority restarted, every lease had its whole TTL again, and the audit found
11 of 360 late. A group that restarts more often than a lease lasts would keep a dead holder's lock for ever.

## What we thought of

Only the last was built; the rest fail on paper.

- **Write each lease's remaining time now and then**, as etcd can. That is 20,000 rows each time, and one clock's word.
- **Store the wall clock at the renewal.** It would count the downtime too. But a clock that jumps, on all nine alike,
  then ends every lease early.
- **A group clock that a majority advances in rounds.** Each round loses the time that its votes take to commit. At
  20 ms in 500, an hour's lease is two minutes late.
- **A group clock that is the median of running clocks.** It is only a lower bound on the time, so it cannot date a
  renewal: after an outage it jumps, and a lease renewed just before the jump ends early.
- **Each seat records its own clock.** Sound, but a seat never learns of the time that it missed, so a rolling restart
  adds its downtime to every lease.
- **Cohorts.** The leases started in the same half second are a cohort. Twice a second each replica puts in the log how
  old it has timed each cohort to be, and the state keeps the age that a majority has reached.

## Why cohorts

A claim is "at least this long has passed since that entry", which stays true for ever. So claims need no rounds and no
order, and nothing drifts. A replica that restarts, replays or fetches a checkpoint goes on from the age in the state.
Four bad clocks cannot raise the fifth highest claim, or hold it down while five sound ones run. Votes still end a lease;
an age only shortens a timer.

A renewal costs one more comparison. A cohort is dropped when its longest TTL has passed. Beyond 128, the one whose loss
is least for its age merges into the next; in a test with an hour of renewals no age was too high, or a tenth too low.
With no leases nobody claims, and an idle group's position stands still.

## What it gave

`test/audit` against nine replicas on one busy machine, with 5 s leases, killing five or all nine eight times:

| | late | the longest life while the group served |
| --- | --- | --- |
| before | 13 of 30 | 10.4 s |
| after | 0 of 37 | 7.3 s |

None ended early. The limit is 8 s.

## What it does not do

The time for which no majority runs is not counted, since only wall clocks know it. That is also kinder: a holder
could not have renewed. A new epoch forgets all ages, because it trusts nothing but the leases themselves.
