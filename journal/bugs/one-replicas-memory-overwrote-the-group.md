# One replica's bad memory overwrote the group's data

2027-01-06

**How it showed.** The review of the admitted limits kept a bare majority up, and flipped one bit again and again in one replica.
After a few flips a reset went on from that replica's memory, and all nine answered with the wrong value.
`TestWrongStateThatClaimsToHaveReplayedOpensNoEpoch` also failed on 9 seeds of 300.

**Cause.** After three replays a difference counted as incurable, however few replicas differed. All were then alarmed, and the
reset took its candidate's memory.

**Fix.** A difference alarms a replica only if a majority of all seats differs from it, which a minority can never do to a healthy
replica. Otherwise it replays again.

**Test.** `TestStateThatIsWrongAfterEveryReplayNeverBecomesTheGroups` in `internal/lab/sim`.

**Cost.** A bare majority with such a replica does not serve until the flips stop or another replica returns.
