# The ages of leases are replicated, in cohorts, so that they survive a restart

2027-01-04

**Problem.** Lease timers lived only in memory. After a majority restarted, every lease had its whole TTL again. A group
that restarts more often than a lease lasts would keep a dead holder's lock for ever.

**How we knew.** An independent test found 11 of 360 leases late.

**Options.** Only the last was built. The rest fail on paper.

- *Write each lease's remaining time now and then*, as etcd can. That is 20,000 rows each time, and trusts one clock.
- *Store the wall clock at the renewal.* That would count the downtime too. But a clock that jumps, on all nine alike,
  then ends every lease early.
- *A group clock that a majority advances in rounds.* Each round loses the time that its votes take to commit. At 20 ms
  in 500, an hour's lease is two minutes late.
- *A group clock that is the median of running clocks.* It is only a lower bound on the time, so it cannot date a
  renewal. After an outage it jumps, and a lease renewed just before the jump ends early.
- *Each seat records its own clock.* That is safe, but a seat never learns of the time that it missed, so a rolling
  restart adds its downtime to every lease.
- *Cohorts.* The leases started in the same half second are a cohort. Twice a second each replica puts in the log a
  *claim* of how old each cohort is, and the state keeps the age that a majority has reached.

**Choice.** Cohorts. A claim says "at least this long has passed since that entry", which stays true for ever. So claims
need no rounds and no order, and nothing drifts. A replica that restarts, replays or fetches a checkpoint goes on from
the age in the state.

**Wrong guesses.** Not recorded here. At first we [excused the late leases in the
check](../testing/record-first-and-judge-afterwards.md) instead of fixing them.

## Details

Four bad clocks cannot raise the fifth highest claim, or hold it down while five sound clocks run.
[Votes](leases-end-by-majority-vote.md) still end a lease, and an age only shortens a timer.

A renewal costs one more comparison. A cohort is dropped when its longest TTL has passed. Beyond 128 cohorts, the cohort
that loses least in proportion to its age is merged into the next. In a test with an hour of renewals no age was too
high, and none was a tenth too low. With no leases nobody claims, so an idle group's log does not grow.

## Result

`test/audit` against nine replicas on one busy machine, with 5 s leases, killing five or all nine eight times:

| | late | the longest life while the group served |
| --- | --- | --- |
| before | 13 of 30 | 10.4 s |
| after | 0 of 37 | 7.3 s |

No lease ended early. The test's limit is 8 s.

## What it does not do

The time for which no majority runs is not counted, since only wall clocks know it. That is also fairer to a holder, who
could not have renewed. A new epoch forgets all ages, because it trusts nothing but the leases themselves.
