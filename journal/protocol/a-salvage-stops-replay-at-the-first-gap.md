# A salvage stops its replay at the first access to lost data

2027-01-05

**Problem.** When a blob of the checkpoint is lost on every replica, a reset salvages the rest and replays the log on
it. That replay produced a history that had never happened. One transaction on a lost key takes its other branch, which
moves every later revision by one. A compare-and-set guards on the revision, so from then on guards fail and succeed at
random, on all keys.

**How we knew.** An outside check compared every transaction with its reply. It spoiled 30 places of a 100 MB checkpoint
on all nine replicas, with none of the checker's keys among them. 404 acknowledged writes were gone, all older than the
loss that the epoch's record announced. And 509 of 653 transactions that had been told "the guard failed" had taken
effect.

**Options.** Only the last was built. (1) Replay everything, and announce more. Nothing is silent and most is kept, but
values would exist that nobody wrote, which is worse than a loss. (2) Replay nothing. That is simple and true, but gives
up the whole log for one cold chunk. (3) Let plain puts through a gap, since a put takes one revision whatever it finds.
But the size of the replaced value feeds the quota, the trimming of history and the limits on work, and each of those
can change a later request's outcome. We could not have called that exact. (4) Stop at the first access to a gap.

**Choice.** The fourth. Until that access the replay is the true one, with no argument needed. The store counts such
accesses, the request in progress is rolled back, and the epoch's record names the index that was reached.

The third was [added later](../bugs/a-put-into-a-lost-chunk-cost-all-later-writes.md), with a rule for each of those quantities.

**Wrong guesses.** We had reasoned that only the lost keys could suffer. The simulator could not show otherwise: its
clients only put and get, and a put is the same at any revision. A test of lost data needs writes that *depend* on data.

**Since then.** Overturned in part: the replay goes on through [blind puts](../bugs/a-put-into-a-lost-chunk-cost-all-later-writes.md), and through
[writes that the surviving chunks decide](../bugs/a-swap-of-a-lost-key-cost-all-later-writes.md). It stops at the first write that may turn on the lost bytes.

## Price

Under load the replay meets a gap in the hot keys at once, so the group goes back about as far as its checkpoint, and
says so. The later writes are intact in the log, so they are set aside for `keelhaul export`. The state machine sets
them aside, since only it knows where the replay stopped. The log writer could have kept all writes since the
checkpoint, but an operator would then apply some writes twice.

At first `export` took its oldest record for the place where the replay stopped. Past 64 MiB that reported lost writes
as safe, so the file's name now has the position.

## Found on the way

If the replayed log held an earlier reset, that reset took the list of lost ranges for its own record, which clients had
read long before. A salvage now stops before an earlier reset. And a checkpoint is ordered straight after a salvage,
since a second such fault went back to the same old checkpoint.

Recovery from a like fault was also slow, which has [its own
page](../healing/fetchers-divide-the-chunks-among-themselves.md).
