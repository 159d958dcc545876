# Sound replicas that missed an order counted as wiped

2027-01-09

**How it showed.** An independent tester of roll calls switched three of nine replicas off, changed the leader, and ran `go-on` after a blackout.
At the next blackout two disks were empty, the three returned, and three holders of a confirmed write were late. The group opened a reset's epoch after 10 s, without that write.
With no damaged disk at all, a second `go-on` cost a group of three its history, and a group of ten stayed in doubt.

**Cause.** A replica knew a lossy epoch for its own history only if that went on from the very ballot of its head. Otherwise it became blank as it caught up,
and a blank replica counted towards a corrupt majority.

**Fix.** There are two rules.

- A lineage names the origin of the log that it went on from: the last lossy reset that was no precaution. A replica whose head has that origin, and is of no later epoch,
  is no stranger. That holds across any number of elections, roll calls, precautions and orders, and one reset after them. Nor is one whose head is still in the log.
- A replica that is a stranger all the same says so in its mark. It is blank to a roll call, but does not count as corrupt. A majority of strangers is still grounds for a reset,
  since only a majority that forgot an epoch can have had another.

A list of earlier ballots in each entry would have been exact, but bounded, and a machine may miss any number of blackouts.

**Test.** The three in `internal/lab/sim/strangers_test.go`. The mutants `r8` and `r9`, and `stranger-is-corrupt` in `spec/`, put the mistakes back.

**Cost.** A flag in the mark and the status, and up to eight bytes in each entry of a group that has had a lossy epoch. Beside a stranger, a wiped minority and an absent seat, the group now waits in doubt.
A precaution that a majority of old disks took on slow clocks passes for part of a later history, as a short roll call already did. Its log is still set aside.

**Still open.** A stranger cannot tell an older history from a later one with a lower epoch, so it helps in no roll call. With every seat present and a damaged minority,
that opens a reset's epoch on the best log, which loses no write.
