# A full log waited for an absent replica

2027-01-09

**How it showed.** In one seed of a story with three blackouts, a put had no answer for a second. The simulator's log has room for 256 entries, and was full.

**Cause.** A new ballot may fall back to its leader's anchor as the base. A later checkpoint was saved in time, but the leader gave an absent replica 5 s before it named that as the base.
That wait ends early only by the log since the checkpoint, and not by the log since the base.

**Fix.** The wait also ends when the log is full.

**Test.** `TestReplicaThatMissedOrdersHelpsToKeepTheHistory` in `internal/lab/sim`, with three orders.
