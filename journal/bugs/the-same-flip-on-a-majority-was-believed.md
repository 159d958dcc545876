# The same flip on a majority was believed

2027-01-09

**How it showed.** A review of the admitted limits pointed out that the log is still right in both of its expected failures. In one, a majority has the same flip while it applies an entry. The others replay twice, differ each time, and then fetch the wrong state.
In the other, a group of one has any such flip. Both were silent.

**Cause.** A majority's root was never checked against the log, unless that majority happened to restart.

**Fix.** A replica that is outvoted again after a replay from its anchor says that it *dissents*. The others then replay from their anchors, and if that belies their seal, a reset goes on from the log (`consensus/dissent.go`).
One replica's bad memory should not stall a large group, so from five seats on it takes two dissenters. Each incarnation is heeded once.

A group of one undoes each entry, applies it again, and compares the roots (`replica/execute.go`). It also compares the state before an entry with its own confirmation. If either differs, it loads and replays, and nothing has been answered.

**Test.** `dissent_test.go` in `internal/lab/sim`, and the mutants `v7` and `v8`.

**What is left.** The majority answers from the wrong state until the dissenters have replayed. It is believed for good if too few dissent, or if its state has become the base by then.
A group of one applies only once an entry that opens an epoch, or replaces over 16 MiB.

**Cost.** A flag in each status. A group of one does twice the work to apply a write. In a group of three or four, a replica whose memory stays wrong stalls the others for one replay.
