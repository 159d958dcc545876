# A boot behind a dead link cost a replica its vote

2027-01-09

**How it showed.** An independent tester of the core [rebooted a follower](a-boot-behind-a-dead-link-left-a-replica-in-doubt.md) whose link to the leader was dead. It never got its vote back, so when the leader died the other two of three were in doubt.

**Cause.** Only the leader admits, and only a replica that it hears. And a newcomer must count its own admission as committed, for which it may hear too few voters.

**Fix.** A follower that for 5 s hears a newcomer which is ready to be admitted, and which hears a majority but no leader, takes part in an election (`neglect.go`). Only such followers stand, so the winner hears the newcomer, and admits it.
The leader passes the others' votes on to a replica that it has admitted, until that is a voter.

On three real processes, on one machine, the replica had no vote after 30 s. It now had one after 6.9 s, and the group outlived the old leader (one run of each).

**Test.** `TestReplicaThatBootsBehindADeadLinkToTheLeaderGetsItsVote`, `TestNewcomerThatHearsNoMajorityDeposesNoLeader`, and the mutants `vb` and `vc`.

**Cost.** One election, during which the newcomer refuses requests. A newcomer that hears no majority still gets no vote.
